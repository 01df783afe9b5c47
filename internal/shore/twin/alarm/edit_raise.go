package alarm

import (
	"math"
	"slices"
)

// An edit raises the fresh live value at once, although readings from before the edit can still be in transit. Those
// belong to the former rule. If they continue the excursion into one of that rule, and end it before the edit, the
// live value was not the edit's to judge. The journal's raise then becomes that of the former rule's excursion.

// editRaise is a raise by an edit that no excursion of the edited rule has confirmed.
type editRaise struct {
	// revision is that of the edit, and timeMs the time of the raise.
	revision uint32
	timeMs   int64
	// endMs is the time of the first later reading that is clear under revision, or math.MaxInt64.
	endMs int64
	// clearMs is the time of the latest clear by a former revision since the raise, or 0.
	clearMs int64
	// confirmedMs is the time of the live value if that is a later one from before the edit, and is not clear, or 0.
	confirmedMs int64
}

// isAt reports whether d is the decision of r, which can be nil.
func (r *editRaise) isAt(d *decision) bool {
	return r != nil && d.isEdit && d.isActive && d.key.revision == r.revision && d.timeMs == r.timeMs
}

// followDecision starts or updates e.editRaise for added, before it is inserted.
func (e *evaluation) followDecision(added *decision) {
	switch raise := e.editRaise; {
	case added.isEdit && added.isActive && !e.status.IsActive && e.recorder.engine.HasVersion(6):
		e.editRaise = &editRaise{revision: added.key.revision, timeMs: added.timeMs, endMs: math.MaxInt64}
	case raise != nil && !added.isActive && added.key.revision < raise.revision:
		raise.clearMs = max(raise.clearMs, added.timeMs)
	}
}

// noteLiveValue follows a fresh live value from before the edit, in zone z of the present rule. r can be nil.
func (r *editRaise) noteLiveValue(timeMs int64, z zone) {
	if r == nil {
		return
	}
	if r.confirmedMs = timeMs; z == zoneClear {
		r.confirmedMs = 0
	}
}

// noteFormerReading follows a sample that a revision before e.editRaise evaluates.
func (e *evaluation) noteFormerReading(sample *Sample) {
	raise := e.editRaise
	if edited := e.findRule(raise.revision); sample.TimeMs > raise.timeMs &&
		(edited == nil || e.classifyByRule(edited, sample).zone == zoneClear) {
		raise.endMs = min(raise.endMs, sample.TimeMs)
	}
}

// raiseExcursion raises the excursion of the decisions from index up to end, late, unless it takes over e.editRaise.
// It can delete a later decision.
func (e *evaluation) raiseExcursion(index, end int, unknown unknownOrder) {
	first, eventCount := &e.timeline.decisions[index], len(e.recorder.pending)
	first.isRaised = true
	canContinue := e.canContinueEditRaise(index)
	if canContinue && e.canTransferEditRaise(index) {
		e.transferEditRaise(first)
		return
	}
	e.raiseLate(first)
	e.describeRaise(eventCount, first)
	// Only an unknown order separates an excursion from an active decision.
	isSeparated := end < len(e.timeline.decisions) && e.timeline.decisions[end].isActive
	if canContinue || isSeparated && e.recorder.engine.HasVersion(6) || e.followsEditClear(index) {
		e.markPossibleRepeat(first.timeMs, eventCount)
	} else {
		e.checkOrder(unknown, index, eventCount)
	}
}

// followsEditClear reports whether only an edit's clear separates the decision at index from an earlier excursion. If
// the live value that the edit has judged was not the last reading before it, the two can be one.
func (e *evaluation) followsEditClear(index int) bool {
	decisions := e.timeline.decisions
	return index >= 2 && !decisions[index].isEdit && decisions[index-1].isEdit && !decisions[index-1].isActive &&
		decisions[index-2].isActive && e.recorder.engine.HasVersion(6)
}

// findEditRaise returns the index of the decision of e.editRaise. It is -1 if compactDecisions has dropped that as an
// excursion that has ended.
func (e *evaluation) findEditRaise() int {
	return slices.IndexFunc(e.timeline.decisions, func(d decision) bool { return e.editRaise.isAt(&d) })
}

// canContinueEditRaise reports whether no reading so far separates e.editRaise from the active decision at index.
func (e *evaluation) canContinueEditRaise(index int) bool {
	raise, first := e.editRaise, &e.timeline.decisions[index]
	return raise != nil && first.key.revision < raise.revision && raise.timeMs < first.timeMs &&
		first.timeMs < raise.endMs && raise.clearMs != 0
}

// canTransferEditRaise reports whether no reading can still separate the two, and the alarm's state does not need the
// edit's raise for a later live value.
func (e *evaluation) canTransferEditRaise(index int) bool {
	raise, t, editIndex := e.editRaise, e.timeline, e.findEditRaise()
	isNeeded := editIndex >= 0 &&
		(editIndex < index || raise.confirmedMs > t.decisions[index].timeMs && t.hasOnlyExclusionsFrom(editIndex+1))
	return !isNeeded && t.coversReadings(raise.timeMs, &t.decisions[index].key)
}

// coversReadings reports whether one span has all readings after fromMs and through key.
func (t *timeline) coversReadings(fromMs int64, key *sortKey) bool {
	index := slices.IndexFunc(t.spans, func(s span) bool { return !s.last.precedes(key) })
	return index == 0 || index > 0 && t.spans[index].first.timeMs <= fromMs
}

// transferEditRaise corrects e.editRaise to first, and withdraws the edit's decision.
func (e *evaluation) transferEditRaise(first *decision) {
	t, raise, index := e.timeline, e.editRaise, e.findEditRaise()
	e.editRaise, first.reportedSeverity = nil, e.findOrigin(first, true).severity
	for held := range e.iterateRaises {
		// The raise has notified, so its severity does not fall.
		if held.TimeMs == raise.timeMs && first.reportedSeverity >= held.getSeverity(e.rule) {
			held.setDescription(e.findOrigin(first, true).description, e.rule)
		}
	}
	eventCount := len(e.recorder.pending)
	e.correctRaise(e.recorder, raise.timeMs, first.transition)
	e.describeRaise(eventCount, first)
	if index < 0 {
		return
	}
	// The active decisions next to it now need a raise of their own.
	t.decisions, e.laterDecisionCount = slices.Delete(t.decisions, index, index+1), 0
	if t.hasOnlyExclusionsFrom(index) && !t.decisions[index-1].isActive {
		e.applyTransition(e.recorder, transition{timeMs: raise.clearMs}, true, raiseOrigin{})
	}
}
