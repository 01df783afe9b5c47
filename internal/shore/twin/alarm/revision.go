package alarm

import (
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// A reading is evaluated by the rule that was in force when it was written. So a point numbers the edits of its rule,
// and keeps each former revision until the readings from before that edit have arrived.

const (
	// maxFormerRuleCount limits the former revisions of a point or a rule. The oldest then stands for several, and has
	// no rule.
	maxFormerRuleCount = 32
	// maxLiveDelayMs, beyond its channels' stale limit, exceeds the time for which a live frame can be in transit.
	maxLiveDelayMs = 60_000
)

// formerRule is a revision that an edit has ended.
type formerRule struct {
	// rule is nil if it did not select the stream, or was discarded.
	rule *rule
	// fromMs and untilMs are the first and the last timestamp that the revision covers. fromMs is mostly 0.
	fromMs, untilMs int64
	// end, unless it is zero, precedes only rows that were written after the edit, whatever their timestamps.
	end position.Position
	// descriptions is empty for a revision that has ended before episodesVersion. It is immutable.
	descriptions []datedDescription
}

func (f *formerRule) hasEnd() bool { return f.end != position.Position{} }

// hasOpenRevision reports whether a former revision of p's rule has no end.
func (p *point) hasOpenRevision() bool {
	for index := range p.formerRules {
		if !p.formerRules[index].hasEnd() {
			return true
		}
	}
	return false
}

// endRevision starts the point's next revision after cluster time editMs. former was the rule until then.
func (e *evaluation) endRevision(former *rule, editMs int64) {
	e.revision, e.editedRun, e.contradictedMs = e.revision+1, nil, 0
	if !e.recorder.engine.HasVersion(5) {
		return
	}
	for raise := range e.iterateRaises {
		if former != nil && raise.FormerCondition == "" && e.recorder.engine.HasVersion(6) {
			raise.FormerCondition = former.Condition
		}
	}
	if editMs > 0 {
		// The live value precedes the edit, even if its clock is ahead.
		editMs = max(editMs, e.asOfMs)
	}
	e.formerRules = appendFormerRule(e.formerRules, e.recorder.engine.newFormerRule(former, editMs))
}

// appendFormerRule appends added to formerRules, within maxFormerRuleCount.
func appendFormerRule(formerRules []formerRule, added formerRule) []formerRule {
	if formerRules = append(formerRules, added); len(formerRules) > maxFormerRuleCount {
		formerRules = slices.Delete(formerRules, 0, 1)
		formerRules[0].rule = nil
	}
	return formerRules
}

// startRevisions keeps the rule of a new point from the readings up to cluster time editMs, the time of the edit that
// has created the point. It is 0 if a channel list has.
func (e *evaluation) startRevisions(editMs int64) {
	switch engine := e.recorder.engine; {
	case editMs == 0:
		e.adoptHistory(e.recorder.deviceName)
	case e.rule.createdMs < editMs || engine.HasVersion(5) && e.asOfMs > 0:
		e.endRevision(nil, editMs)
	case engine.HasVersion(5):
		// The stream was never live. If its first sample is older than a frame can be in transit, its clock is behind.
		e.endRevision(nil, editMs)
		e.formerRules[0].fromMs = editMs - e.staleAfterMs - maxLiveDelayMs
	}
}

// setRule reports whether r can evaluate a reading differently than the point's rule, which it replaces.
func (e *evaluation) setRule(r *rule, editMs int64) (isEdited bool) {
	old := e.findRule(e.revision)
	e.keepDescriptions(r)
	e.rule, e.isExcluded = r, false
	isEdited = old == nil || !old.evaluatesLike(r) || old != r && !e.recorder.engine.HasVersion(5)
	if isEdited {
		e.endRevision(old, editMs)
	}
	return isEdited
}

// findRule returns the rule of revision, or nil.
func (p *point) findRule(revision uint32) *rule {
	switch age := int(p.revision - revision); {
	case age == 0 && p.isExcluded:
	case age == 0:
		return p.rule
	case age <= len(p.formerRules):
		return p.formerRules[len(p.formerRules)-age].rule
	}
	return nil
}

// canBeDiscarded reports whether maxFormerRuleCount can have taken the rule from revision.
func (p *point) canBeDiscarded(revision uint32) bool {
	return p.revision-revision >= maxFormerRuleCount
}

// hasFormerRule reports whether a former revision applies to readings in unit.
func (p *point) hasFormerRule(unit string) bool {
	return slices.ContainsFunc(p.formerRules, func(f formerRule) bool {
		return f.rule != nil && f.rule.appliesTo(unit)
	})
}

// findRevision returns the revision that was in force at timeMs, for a reading of the present frame.
func (e *evaluation) findRevision(timeMs int64) uint32 {
	for index, former := range e.formerRules {
		if former.fromMs <= timeMs && timeMs <= former.untilMs &&
			(!former.hasEnd() || e.frameStart.IsBefore(former.end)) {
			return e.revision - uint32(len(e.formerRules)-index)
		}
	}
	return e.revision
}

// inheritsRevision reports whether the reading at key has at least the revision of previous. An accepted timestamp
// overrules a revision that only a refused one has shown, because that can be in the future.
func (e *evaluation) inheritsRevision(key *sortKey, previous *reading) bool {
	return !previous.isRefused || key.isRefused ||
		e.findRevision(previous.timeMs) <= e.findRevision(previous.acceptedMs)
}

// applyPresentRule evaluates sample, the fresh live value, again if it precedes an edit and the present rule gives
// another state.
func (e *evaluation) applyPresentRule(sample *Sample) {
	// A later reading, whose timestamp was refused, would decide the state instead.
	if e.last.revision == e.revision || e.last.timeMs != sample.TimeMs || e.last.isRefused {
		return
	}
	z := e.classify(sample).zone
	e.editRaise.noteLiveValue(sample.TimeMs, z)
	isChange := (z == zoneAlarm) != e.status.IsActive || z == zoneAlarm && e.wasExcluded
	if z < zoneClear || !isChange || !e.recorder.engine.HasVersion(5) {
		return
	}
	e.updateLastSpan()
	var live summary
	key := e.last.sortKey
	key.revision, e.isLate, e.isRepeated, e.isEdit = e.revision, false, false, true
	e.addSample(&live, &key, sample, z)
	if e.isEdit = false; live.tail.isDecided {
		// Readings in transit reverse the state only by a transition of their own; see timeline.postponeEdits.
		return
	}
	// The delay runs from sample on, unless another reading from before the edit follows it.
	e.editedRun = &live.tail
}

// findEditsBefore returns the index of the first of the consecutive decisions before endIndex that edits after revision
// have made, or endIndex. The first decision is never one.
func (t *timeline) findEditsBefore(endIndex int, revision uint32) int {
	for endIndex > 1 && t.decisions[endIndex-1].isEdit && t.decisions[endIndex-1].key.revision > revision {
		endIndex--
	}
	return endIndex
}

// postponeEdits returns the index for added. An edit's decision has the key of the live value, but the readings that
// were in transit precede the edit. So it moves after added, if that is of those and either continues the state before
// the edit, or is no part of the excursion that the edit has raised.
func (t *timeline) postponeEdits(added *decision, engine *Engine) int {
	end := max(t.findDecisionAfter(&added.key), 1)
	start := t.findEditsBefore(end, added.key.revision)
	if start == end {
		return end
	}
	last := &t.decisions[end-1]
	if !last.isActive && start < end-1 && t.decisions[end-2].isActive && engine.HasVersion(episodesVersion) {
		// A second edit has cleared the raise of the first, which is ordered as if it were the only one.
		last.postponeTo(added)
		return t.postponeEdits(added, engine)
	}
	// A raise that such a decision already follows stays, so that a clear between the two separates them.
	isFollowed := last.isActive && end < len(t.decisions) && t.decisions[end].key.revision < last.key.revision
	if isFollowed || t.decisions[start-1].isActive != added.isActive && (!last.isActive || !last.followsFormerClear) {
		return end
	}
	last.followsFormerClear = last.followsFormerClear || !added.isActive
	for index := start; index < end; index++ {
		t.decisions[index].postponeTo(added)
	}
	return start
}

// postponeTo gives d, the decision of an edit, the reading of added.
func (d *decision) postponeTo(added *decision) {
	key := added.key
	key.revision = d.key.revision
	d.key = key
}

// hasOpenEdit reports whether the state is that of an edit's decision, which postponeEdits can still move.
func (p *point) hasOpenEdit() bool {
	count := len(p.timeline.decisions)
	return p.timeline.findEditsBefore(count, p.last.revision) < count
}

// locateEdits gives an end to the former revisions that frame, a live one, follows.
func (p *point) locateEdits(frame *Frame) {
	writtenMs := frame.TimeMs - p.staleAfterMs - maxLiveDelayMs
	for row, timeMs := range frame.Rows.Times {
		// A source can deliver the channel later than the others of its lane.
		isOwn := frame.getSample(row, p.column).Quality != schema.Absent
		if isOwn && !clock.IsFuture(timeMs, frame.TimeMs) {
			writtenMs = max(writtenMs, timeMs)
		}
	}
	p.endFormerRules(frame.Positions.End, writtenMs)
}

// AddSpoolEnd gives an end to former revisions. The rows from end on were written after cluster time writtenMs.
func (d *Device) AddSpoolEnd(end position.Position, writtenMs int64) {
	d.locateCreation(end, writtenMs)
	for _, p := range d.points {
		// A source can deliver a reading after its timestamp.
		p.endFormerRules(end, writtenMs-p.staleAfterMs-maxLiveDelayMs)
	}
}

// locateCreation follows the news that the rows from end on were written after cluster time writtenMs.
func (d *Device) locateCreation(end position.Position, writtenMs int64) {
	if d.coveredFrom.Lineage == 0 && writtenMs > d.createdMs {
		d.coveredFrom = end
	}
}

// followsCreation reports whether a reading of the present frame, at timeMs, was written after its rule's creation.
func (e *evaluation) followsCreation(timeMs int64) bool {
	return timeMs > e.rule.createdMs || e.coveredFrom.Lineage > 0 && !e.frameStart.IsBefore(*e.coveredFrom)
}

func (p *point) endFormerRules(end position.Position, writtenMs int64) {
	p.endDescriptions(end, writtenMs)
	for index := range p.formerRules {
		if former := &p.formerRules[index]; !former.hasEnd() && former.untilMs < writtenMs {
			former.end = end
		}
	}
}

// releaseFormerRules frees the former revisions of p whose readings are all evaluated.
func (d *Device) releaseFormerRules(p *point) {
	for len(p.formerRules) > 0 && p.formerRules[0].hasEnd() {
		end := p.formerRules[0].end
		if (p.timeline != nil || p.end.IsBefore(end)) && d.settled.IsBefore(end) {
			return
		}
		// A revision without a rule has no guards. The request also removes an excluded point.
		d.needsDirective = d.needsDirective || p.formerRules[0].rule != nil || p.isExcluded
		p.formerRules = slices.Delete(p.formerRules, 0, 1)
	}
}
