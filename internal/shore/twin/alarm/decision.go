package alarm

import (
	"slices"
	"sort"
)

// transition is the state that a run gives an alarm at timeMs, when its delay ends.
type transition struct {
	isActive     bool
	timeMs       int64
	value, bound float64
}

// decision is a transition at its position. It stays true whichever readings arrive later, since those can only
// lengthen its run. Consecutive active decisions are one excursion. A later decision can extend or split an
// excursion, but never joins two, so an excursion can be raised as soon as it is known.
type decision struct {
	key sortKey
	transition
	// isRaised means that the journal has this decision as the raise of its excursion.
	isRaised bool
	// isRepeated means that backfill will derive the decision again, so appendDecision can drop it.
	isRepeated bool
	// followsOmissions means that a state of version 1 has omitted the journaled decisions since the previous one.
	followsOmissions bool
}

// addDecision records the decision of the run that has a reading at key. The newest decision is the alarm's state.
func (e *evaluation) addDecision(key *sortKey, change transition) {
	added, t := decision{key: *key, transition: change, isRepeated: e.isRepeated}, e.timeline
	if t != nil {
		if index := t.findDecisionAfter(key); index < len(t.decisions) {
			if !t.decisions[index].followsOmissions {
				t.decisions = slices.Insert(t.decisions, index, added)
				e.noteInsertion(index)
			}
			return
		}
	}
	if change.isActive != e.status.IsActive {
		e.applyTransition(e.recorder, change, e.isLate)
		added.isRaised = change.isActive
	}
	if t != nil {
		t.appendDecision(&added)
	}
}

func (t *timeline) findDecisionAfter(key *sortKey) int {
	return sort.Search(len(t.decisions), func(index int) bool { return t.decisions[index].key.compare(key) > 0 })
}

// appendDecision keeps only the first and each start's last of equal decisions that backfill repeats. Otherwise
// shedding in rotation would add one per turn, while backfill is stopped.
func (t *timeline) appendDecision(added *decision) {
	if count := len(t.decisions); count >= 2 {
		before, last := &t.decisions[count-2], &t.decisions[count-1]
		if last.isRepeated && !last.isRaised && before.isActive == last.isActive && last.isActive == added.isActive &&
			last.key.end.SharesBoot(added.key.end) {
			t.decisions = t.decisions[:count-1]
		}
	}
	t.decisions = append(t.decisions, *added)
}

// noteLiveReading keeps the newest decision from being dropped if z is the opposite zone. Backfill can find an opposite
// decision there, and spool damage can destroy the row that separates it from an earlier one. t can be nil.
func (t *timeline) noteLiveReading(z zone) {
	if t == nil || z < zoneClear {
		return
	}
	if last := &t.decisions[len(t.decisions)-1]; last.isActive != (z == zoneAlarm) {
		last.isRepeated = false
	}
}

// noteInsertion widens the part of the decisions that raiseLateAlarms visits.
func (e *evaluation) noteInsertion(index int) {
	laterCount := len(e.timeline.decisions) - 1 - index
	if !e.hasInsertion {
		e.hasInsertion, e.firstInsertion, e.laterDecisionCount = true, index, laterCount
	}
	e.firstInsertion, e.laterDecisionCount = min(e.firstInsertion, index), min(e.laterDecisionCount, laterCount)
}

// raiseLateAlarms raises each excursion that an insertion has created or split off, at its first decision.
func (e *evaluation) raiseLateAlarms() {
	if !e.hasInsertion {
		return
	}
	e.hasInsertion = false
	decisions, start := e.timeline.decisions, e.firstInsertion
	for start > 0 && decisions[start-1].isActive {
		start--
	}
	for start < len(decisions) && start <= len(decisions)-e.laterDecisionCount {
		end, isRaised := start, false
		for ; end < len(decisions) && decisions[end].isActive; end++ {
			isRaised = isRaised || decisions[end].isRaised
		}
		if end > start && !isRaised {
			decisions[start].isRaised = true
			e.raise(e.recorder, decisions[start].transition, true)
		}
		start = end + 1
	}
}

// compactDecisions keeps at most three of the decisions within s, between which no other can arrive: the excursions
// at its two ends, and one inactive decision. It follows raiseLateAlarms.
func (t *timeline) compactDecisions(s *summary) {
	start := sort.Search(len(t.decisions), func(index int) bool {
		return index > 0 && t.decisions[index].key.compare(&s.first.sortKey) >= 0
	})
	end := t.findDecisionAfter(&s.last.sortKey)
	if !s.last.exists() || start >= end {
		return
	}
	kept := t.decisions[start:start]
	for _, next := range t.decisions[start:end] {
		switch last := len(kept) - 1; {
		case last >= 0 && kept[last].isActive == next.isActive:
			kept[last].isRaised = kept[last].isRaised || next.isRaised
		case last >= 1 && !next.isActive:
			kept = kept[:last]
		default:
			next.isRepeated = false
			kept = append(kept, next)
		}
	}
	t.decisions = slices.Delete(t.decisions, start+len(kept), end)
}
