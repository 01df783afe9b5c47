package alarm

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// transition is the state that a run gives an alarm at timeMs, when its delay ends.
type transition struct {
	isActive     bool
	timeMs       int64
	value, bound float64
}

// lacksValueOf reports whether t, whose delay has ended between two decimated samples, needs the value of other.
func (t *transition) lacksValueOf(other *transition) bool {
	return t.bound == unknownBound || math.Abs(t.value-other.value) > t.bound+other.bound
}

// decision is a transition at its position. It stays true whichever readings arrive later, since those can only
// lengthen its run. Consecutive active decisions are one excursion. A later decision can extend or split an
// excursion, but never joins two, so an excursion can be raised as soon as it is known.
type decision struct {
	key sortKey
	transition
	// isRaised means that the journal has this decision as the raise of its excursion.
	isRaised bool
	// writtenMs, if it is later than timeMs, selects the description instead; see descriptionEnd.
	writtenMs int64
	// reportedSeverity is the highest that operators have seen of its excursion through this decision, or 0.
	reportedSeverity alarmrule.Severity
	// isRepeated means that backfill will derive the decision again, so appendDecision can drop it.
	isRepeated bool
	// followsOmissions means that a state of version 1 has omitted the journaled decisions since the previous one.
	followsOmissions bool
	// isEdit means that an edit has decided at a reading from before it. followsFormerClear means that the former rule
	// was clear at that reading or a later one.
	isEdit, followsFormerClear bool
	// isExclusion ends an excursion, but leaves the alarm's state. The rule did not select the stream, or the order of
	// two copies of a disk is unknown.
	isExclusion bool
}

// addDecision records the decision of the run that has a reading at key. The newest decision is the alarm's state.
func (e *evaluation) addDecision(key *sortKey, change transition) {
	added := decision{key: *key, transition: change, isRepeated: e.isRepeated, writtenMs: e.findFrameWrittenMs()}
	if e.isEdit {
		e.ensureTimeline()
		added.isEdit, added.followsFormerClear = true, e.tail.zone == zoneClear
	}
	e.followDecision(&added)
	e.updateClosedGaps(&added)
	e.keepStateOfOtherCopy(&added)
	t, index, followsExclusion := e.timeline, 0, e.wasExcluded
	if t != nil {
		if index = t.postponeEdits(&added, e.recorder.engine); !t.hasOnlyExclusionsFrom(index) {
			if !t.decisions[index].followsOmissions {
				t.decisions = slices.Insert(t.decisions, index, added)
				e.noteInsertion(index)
			}
			return
		}
		followsExclusion = index > 0 && t.decisions[index-1].isExclusion
	}
	if !change.isActive && e.recorder.engine.HasVersion(episodesVersion) {
		e.clearedMs = change.timeMs
	}
	eventCount := len(e.recorder.pending)
	// Such an exclusion can be that of keepStateOfOtherCopy.
	mayRepeat := change.isActive && e.status.IsActive && followsExclusion && e.firstSender.Lineage > 1 &&
		e.recorder.engine.HasVersion(6)
	switch {
	case change.isActive != e.status.IsActive || change.isActive && followsExclusion:
		origin := e.findOrigin(&added, e.isLate)
		e.applyTransition(e.recorder, change, e.isLate, origin)
		added.isRaised = change.isActive
		if added.isRaised {
			added.reportedSeverity = origin.severity
			e.describeRaise(eventCount, &added)
		} else if key.revision == e.revision && e.status.Raise.FormerCondition != "" {
			e.recorder.commentClear(eventCount, editedComment)
		}
	case change.isActive && e.isLate:
		e.raiseIfMoreSevere(&added, new(e.getNewestRaise()).getSeverity(e.rule))
	case change.isActive && key.revision == e.revision && e.canAdoptDescription():
		e.takePresentDescription(change.timeMs)
	}
	if mayRepeat {
		e.markPossibleRepeat(added.timeMs, eventCount)
	}
	if e.wasExcluded = t != nil && index < len(t.decisions); t == nil {
		return
	}
	if e.wasExcluded {
		t.decisions = slices.Insert(t.decisions, index, added)
	} else {
		t.appendDecision(&added, e.recorder.engine)
		index = len(t.decisions) - 1
	}
	if mayRepeat {
		return
	}
	followsGap := e.isLate || len(t.spans) > 1 || t.spans[0].End.IsBefore(e.frameStart)
	if added.isRaised && followsGap && e.followsEditClear(index) {
		e.markPossibleRepeat(added.timeMs, eventCount)
	} else if added.isRaised {
		e.checkOrder(e.findUnknownOrder(), index, eventCount)
	}
	if key.end.Lineage > 0 && !key.end.SharesBoot(t.decisions[index-1].key.end) {
		e.noteInsertion(index) // raiseLateAlarms decides whether an excursion spans two starts.
	}
}

// raiseLate reports the excursion of d, which does not change the alarm's state.
func (e *evaluation) raiseLate(d *decision) {
	origin := e.findOrigin(d, true)
	d.reportedSeverity = origin.severity
	e.raise(e.recorder, d.transition, true, origin)
}

// describeRaise gives the condition of its revision to the raise of d, whose events are the pending ones from
// startIndex on.
func (e *evaluation) describeRaise(startIndex int, d *decision) {
	r := e.findRule(d.key.revision)
	if r == nil {
		return
	}
	for index := startIndex; index < len(e.recorder.pending); index++ {
		if event := &e.recorder.pending[index]; event.Kind == EventRaised {
			event.Alarm.Condition = r.Condition
		} else if event.Kind == EventCorrected && event.Alarm.Raise.TimeMs == d.timeMs {
			event.Alarm.Raise.FormerCondition = r.Condition
		}
	}
	for raise := range e.iterateRaises {
		if raise.TimeMs == d.timeMs && d.key.revision != e.revision && e.recorder.engine.HasVersion(6) {
			raise.FormerCondition = r.Condition
		}
	}
}

func (t *timeline) findDecisionAfter(key *sortKey) int {
	return sort.Search(len(t.decisions), func(index int) bool {
		other := &t.decisions[index].key
		return cmp.Or(other.compare(key), cmp.Compare(other.revision, key.revision)) > 0
	})
}

// appendDecision keeps only the first and each start's last of equal decisions that backfill repeats. Otherwise
// shedding in rotation would add one per turn, while backfill is stopped.
func (t *timeline) appendDecision(added *decision, engine *Engine) {
	if count := len(t.decisions); count >= 2 {
		before, last := &t.decisions[count-2], &t.decisions[count-1]
		if last.isRepeated && !last.isRaised && before.isActive == last.isActive && last.isActive == added.isActive &&
			last.key.end.SharesBoot(added.key.end) && (before.isRepeated || !engine.HasVersion(6)) {
			added.reportedSeverity = max(added.reportedSeverity, last.reportedSeverity)
			t.decisions = t.decisions[:count-1]
		}
	}
	t.decisions = append(t.decisions, *added)
}

// noteLiveReading keeps the newest decision and the next from being dropped if z is the opposite zone. Backfill can
// find an opposite decision there, and spool damage can destroy the rows that separate it from others. t can be nil.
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
	decisions, start, unknown := e.timeline.decisions, e.firstInsertion, e.findUnknownOrder()
	if start < unknown.endIndex {
		start = 0
	}
	for start > 0 && decisions[start-1].isActive {
		start--
	}
	for start < len(decisions) && start <= len(decisions)-e.laterDecisionCount {
		end, isRaised := start, false
		for ; end < len(decisions) && decisions[end].isActive; end++ {
			if end > start && unknown.separates(decisions, end) {
				break
			} else if end > start && !decisions[end-1].key.end.SharesBoot(decisions[end].key.end) {
				e.recordJoin(decisions[start:end], decisions[end:])
			}
			isOver := e.editRaise.isAt(&decisions[end]) && e.editRaise.endMs <= decisions[start].timeMs
			// An edit's raise is no raise of an excursion that begins after its own has ended.
			isRaised = isRaised || decisions[end].isRaised && !isOver
		}
		if end > start && !isRaised {
			e.raiseExcursion(start, end, unknown)
			decisions = e.timeline.decisions
		}
		e.raiseMoreSevereParts(decisions[min(start, len(decisions)):min(end, len(decisions))])
		start = max(end, start+1)
	}
}

// compactDecisions keeps at most three of the decisions within s, between which no other can arrive: the excursions
// at its two ends, and one inactive decision. It follows raiseLateAlarms.
func (e *evaluation) compactDecisions(s *summary) {
	t := e.timeline
	start := sort.Search(len(t.decisions), func(index int) bool {
		return index > 0 && t.decisions[index].key.compare(&s.first.sortKey) >= 0
	})
	end := t.findEditsBefore(t.findDecisionAfter(&s.last.sortKey), s.last.revision)
	for end > start && t.hasOnlyExclusionsFrom(end-1) {
		end--
	}
	if !s.last.exists() || start >= end {
		return
	}
	start = e.findUnknownOrder().findCompactionStart(t.decisions, start, end)
	kept := t.decisions[start:start]
	for _, next := range t.decisions[start:end] {
		switch last := len(kept) - 1; {
		case last >= 0 && kept[last].isActive == next.isActive:
			e.mergeDecisions(&kept[last], &next, t.decisions[start+last-1].isActive)
		case last >= 1 && !next.isActive:
			kept = kept[:last]
		default:
			next.isRepeated = false
			kept = append(kept, next)
		}
		if last := &kept[len(kept)-1]; !next.isActive {
			// The latest one tells whether the order of the next excursion is known.
			last.key, last.transition = next.key, next.transition
			last.isEdit, last.isExclusion = next.isEdit, next.isExclusion
		}
	}
	t.decisions = slices.Delete(t.decisions, start+len(kept), end)
}

// mergeDecisions makes first stand for next too, which continues its state. If the journal has their excursion with a
// later time than its true one, it gets a correction. followsActive means that the excursion began before first.
func (e *evaluation) mergeDecisions(first, next *decision, followsActive bool) {
	if e.editRaise.isAt(first) || e.editRaise.isAt(next) {
		e.editRaise = nil
	}
	earlier, later := *first, *next
	if next.timeMs < first.timeMs && next.key.compare(&first.key) == 0 {
		earlier, later = later, earlier
	}
	first.transition, first.isRaised = earlier.transition, first.isRaised || next.isRaised
	first.isEdit, first.reportedSeverity = false, max(first.reportedSeverity, next.reportedSeverity)
	switch {
	case first.isActive && earlier.isRaised && !later.isRaised && !later.isRepeated && earlier.timeMs == later.timeMs &&
		earlier.lacksValueOf(&later.transition) && e.recorder.engine.HasVersion(5):
		first.transition = later.transition
		e.correctRaise(e.recorder, earlier.timeMs, later.transition)
	case !first.isActive || earlier.isRaised || !later.isRaised:
	case followsActive && e.recorder.engine.HasVersion(episodesVersion) &&
		e.findOrigin(&earlier, true).severity < later.reportedSeverity:
		// earlier starts neither the excursion nor the more severe part that later has raised.
		first.transition = later.transition
	case earlier.timeMs < later.timeMs && earlier.key.end.Lineage != 0 && e.recorder.engine.HasVersion(5):
		e.correctRaise(e.recorder, later.timeMs, earlier.transition)
		if e.joined != nil && e.joined.timeMs == earlier.timeMs && e.recorder.engine.HasVersion(6) {
			// The part without a raise is now the later one.
			e.joined.transition = later.transition
		}
	default:
		first.transition = later.transition
	}
}
