package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// PossibleRepeatComment marks a raise that can belong to the excursion of another. If the raise is summarized, an
// EventCommented with its time has the comment.
const PossibleRepeatComment = "possible repeat: the order of the readings is unknown"

// unknownOrder selects the decisions from fromMs on that precede endIndex. The zero value selects none.
//
// Positions order two copies of a disk as they reached shore. If timestamps contradict that order, either the copies
// ran in turn or a clock was wrong. Each start of that time then raises its own excursions.
type unknownOrder struct {
	fromMs   int64
	endIndex int
	// firstSender is that of the Device from episodesVersion on, and zero before.
	firstSender position.Position
}

func (u unknownOrder) contains(decisions []decision, index int) bool {
	return index < u.endIndex && decisions[index].timeMs >= u.fromMs
}

// separates reports whether the decision at index, which is positive, need not follow the one before it.
func (u unknownOrder) separates(decisions []decision, index int) bool {
	previous, key := &decisions[index-1].key, &decisions[index].key
	// A key without a time is the other copy's state, which repeatState has given the position of a start.
	return u.contains(decisions, index) &&
		(!previous.end.SharesBoot(key.end) || previous.acceptedMs == 0 && key.end.IsBefore(u.firstSender))
}

// findCompactionStart returns start, or the index of the last excursion before end if only u separates it from the
// previous one and its raise is a later decision. Merging the two would lose it if a clear precedes that raise.
func (u unknownOrder) findCompactionStart(decisions []decision, start, end int) int {
	for index := end - 1; u.firstSender.Lineage > 0 && index > start; index-- {
		if !decisions[index].isActive || decisions[index].isRaised {
			break
		} else if u.separates(decisions, index) {
			return index
		}
	}
	return start
}

// findUnknownOrder selects the decisions that are out of order, and those that can follow one of them.
func (e *evaluation) findUnknownOrder() unknownOrder {
	result := unknownOrder{fromMs: math.MaxInt64}
	for index := 0; e.firstSender.Lineage > 1 && index < len(e.timeline.decisions); index++ {
		if key := &e.timeline.decisions[index].key; key.acceptedMs > 0 && e.isOutOfOrder(key.end, key.acceptedMs) {
			result = unknownOrder{fromMs: min(result.fromMs, key.acceptedMs), endIndex: index + 2}
		} else if key.acceptedMs == 0 && index+1 == result.endIndex && e.recorder.engine.HasVersion(6) {
			result.endIndex++ // repeatState has added it.
		}
	}
	if result.endIndex > 0 && e.recorder.engine.HasVersion(episodesVersion) {
		result.firstSender = e.firstSender
	}
	return result
}

// isOutOfOrder reports whether the reading before end, at timeMs, is of a start that never reached shore, and can
// precede one of an earlier lineage.
func (e *evaluation) isOutOfOrder(end position.Position, timeMs int64) bool {
	if end.Lineage != e.firstSender.Lineage || !end.IsBefore(e.firstSender) {
		return false
	}
	if timeMs <= e.otherCopyMs {
		// No span need have that row, since the other copy can have left it to backfill.
		return true
	}
	for index := 0; index < len(e.timeline.spans) && e.timeline.spans[index].Start.Lineage < end.Lineage; index++ {
		last := &e.timeline.spans[index].last
		isOfEarlierLineage := 0 < last.end.Lineage && last.end.Lineage < end.Lineage
		if isOfEarlierLineage && timeMs <= last.timeMs && !clock.IsFuture(last.timeMs, e.frameTimeMs) {
			return true
		}
	}
	return false
}

// checkOrder follows the raise of the decision at index. Its events start at the pending one at startIndex.
func (e *evaluation) checkOrder(unknown unknownOrder, index, startIndex int) {
	previous := &e.timeline.decisions[max(index-1, 0)]
	followsOtherCopy := previous.isExclusion && previous.key == sortKey{end: e.firstSender} &&
		e.firstSender.Lineage > 1 && e.recorder.engine.HasVersion(episodesVersion)
	if e.hasUnorderedSample || followsOtherCopy || unknown.contains(e.timeline.decisions, index) {
		e.markPossibleRepeat(e.timeline.decisions[index].timeMs, startIndex)
	}
}

func (e *evaluation) markPossibleRepeat(timeMs int64, startIndex int) {
	events := e.recorder.pending[startIndex:]
	if offset := slices.IndexFunc(events, func(p pendingEvent) bool { return p.Kind == EventRaised }); offset >= 0 {
		events[offset].Comment = PossibleRepeatComment
		return
	}
	e.recorder.record(e.point, EventCommented, timeMs, Author{Comment: PossibleRepeatComment})
}

// repeatUnorderedClear follows a refused sample, with the key next, that its frame has ordered after further live
// readings. The refused ones up to previous can follow those too, so their clear must end the live excursion.
func (e *evaluation) repeatUnorderedClear(previous, next *sortKey) {
	if !previous.isRefused || previous.scope != next.scope || previous.acceptedMs >= next.acceptedMs {
		return
	}
	last := e.timeline.decisions[max(e.timeline.findDecisionAfter(previous)-1, 0)]
	if !last.isActive && last.key.isRefused && last.key.scope == next.scope &&
		last.key.acceptedMs == previous.acceptedMs {
		last.key.acceptedMs, e.hasUnorderedSample = next.acceptedMs, true
		e.addDecision(&last.key, last.transition)
	}
}

// checkFirstRun makes the alarm undetermined if frame has begun s, out of order, with a run in the alarm zone that is
// too short by itself. It can continue readings that are no longer at the end of a span.
func (e *evaluation) checkFirstRun(s *span, frame *Frame) {
	if head := s.getHead(); head.zone == zoneAlarm && !head.isDecided && frame.Positions.Start.IsBefore(s.first.end) &&
		e.undeterminedMs == 0 && e.isOutOfOrder(s.first.end, s.first.timeMs) {
		e.undeterminedMs = s.first.timeMs
	}
}

// lostRows is a Ledger in which every row is lost.
type lostRows struct{}

func (lostRows) GetEnd() position.Position { return position.Position{} }

func (lostRows) IsSaved(position.Range) bool { return false }

func (lostRows) HasLost(rows position.Range) bool { return !rows.IsEmpty() }

func (lostRows) HasOneList(position.Range) bool { return true }

// repeatState repeats the last decision at next, unless it is there or later. Its key has no time. An inactive
// decision precedes it, because a summary can hide the clear between it and an excursion that is inserted before next.
func (t *timeline) repeatState(next position.Position) {
	if last := t.decisions[len(t.decisions)-1]; last.key.end.IsBefore(next) {
		t.decisions = append(t.decisions, decision{key: sortKey{end: next}},
			decision{key: sortKey{end: next}, transition: last.transition, isRaised: true})
	}
}

// keepStateOfOtherCopy precedes the insertion of added. If that is out of order, it ends no excursion of the other
// copy, and leaves a later clear of that copy in force.
func (e *evaluation) keepStateOfOtherCopy(added *decision) {
	t := e.timeline
	if t == nil || e.firstSender.Lineage <= 1 || !e.recorder.engine.HasVersion(6) {
		return
	}
	if !e.isOutOfOrder(added.key.end, added.key.acceptedMs) {
		if end := added.key.end; end.Lineage == e.firstSender.Lineage && end.IsBefore(e.firstSender) &&
			!e.hasUnorderedSample {
			e.releaseStateOfOtherCopy()
		}
		return
	}
	if !added.isActive {
		e.splitExcursionAt(added.timeMs)
	}
	last := t.decisions[len(t.decisions)-1]
	isOfOtherCopy := last.key.end.Lineage < e.firstSender.Lineage || last.key.acceptedMs == 0
	if !isOfOtherCopy || last.isExclusion || last.key.compare(&added.key) > 0 ||
		!last.isActive && last.timeMs <= added.timeMs {
		return
	}
	if t.repeatState(e.firstSender); last.isActive {
		// In the other order that excursion can have ended, so the next one is raised as a possible repeat.
		t.decisions = append(t.decisions, decision{key: sortKey{end: e.firstSender}, isExclusion: true})
		e.wasExcluded = true
	}
}

// releaseStateOfOtherCopy undoes keepStateOfOtherCopy, since the start has outlasted that copy by its timestamps too.
func (e *evaluation) releaseStateOfOtherCopy() {
	t, count := e.timeline, len(e.timeline.decisions)
	for count > 1 && t.decisions[count-1].key == (sortKey{end: e.firstSender}) {
		count--
	}
	if count == len(t.decisions) {
		return
	}
	t.decisions, e.laterDecisionCount, e.wasExcluded = t.decisions[:count], 0, false
	if last, eventCount := &t.decisions[count-1], len(e.recorder.pending); last.isActive != e.status.IsActive {
		if e.applyTransition(e.recorder, last.transition, true, e.findOrigin(last, true)); last.isActive {
			last.isRaised = true
			e.markPossibleRepeat(last.timeMs, eventCount)
		}
	}
}

// addRowsOfClosedGap evaluates the readings in column that frame has for a gap which a span has closed. A summary
// cannot be split, so they get the same boot count and indexes in the sender's lineage, where no row has those.
func (e *evaluation) addRowsOfClosedGap(frame *Frame, column int) {
	t := e.timeline
	index := slices.IndexFunc(t.spans, func(s span) bool {
		return s.Overlaps(frame.UnexpectedRows) && !s.last.end.IsBefore(frame.UnexpectedRows.End)
	})
	if index < 0 {
		return
	}
	rows, moved := t.spans[index].Intersect(frame.UnexpectedRows), *frame
	moved.Rows = frame.selectSamples(rows, column, e.rule.createdMs)
	delay := e.takeOpenDelay(rows.Start, frame.Ledger)
	rows.Start.Lineage, rows.End.Lineage = frame.SenderStart.Lineage, frame.SenderStart.Lineage
	if delay != nil {
		t.resumeDelay(delay, rows.Start)
	}
	// No reading holds across the rows between two such frames.
	moved.Positions.Range, moved.Ledger = rows, lostRows{}
	// Later readings have decided the alarm's state, so that decision stays the last.
	t.repeatState(position.Position{Lineage: rows.End.Lineage, BootCount: rows.End.BootCount + 1})
	e.end, e.hasUnorderedSample = position.Max(e.end, rows.End), true
	e.finishSpan(e.addSavedFrame(&moved, 0))
	hasClear := slices.ContainsFunc(t.decisions, func(d decision) bool {
		return !d.isActive && d.key.end.SharesBoot(rows.End)
	})
	if gap := e.findClosedGap(frame.UnexpectedRows); hasClear && gap != nil && gap.followsActive {
		e.raiseAfterClosedGap(frame.UnexpectedRows)
		return
	}
	// The first decision of a timeline has no key.
	joined, runStart := e.joined, frame.Positions.End.WithIndex(0)
	if !hasClear || joined == nil || joined.key.end.Lineage != 0 && joined.key.end.IsBefore(runStart) {
		return
	}
	// A later restart can have replaced what joined knew of this one. Without the gap, its raise stands for both.
	if joined.key.end.SharesBoot(frame.Positions.End) || !e.raiseAfterClosedGap(frame.UnexpectedRows) {
		eventCount := len(e.recorder.pending)
		e.raiseLate(joined)
		e.markPossibleRepeat(joined.timeMs, eventCount)
		e.joined = nil
	}
}

// resumeDelay lets the readings from start on continue delay, unless a span has that position.
func (t *timeline) resumeDelay(delay *openDelay, start position.Position) {
	if index, isFound := t.findSpan(start); !isFound {
		last := delay.last
		last.end = start
		t.spans = slices.Insert(t.spans, index,
			span{position.Range{Start: start, End: start}, summary{first: last, last: last, tail: delay.tail}})
	}
}

// recordJoin follows the continuation of the active decisions in earlier by the first of later, of another start.
func (e *evaluation) recordJoin(earlier, later []decision) {
	if e.recorder.engine.HasVersion(episodesVersion) {
		return // closedGap.followsActive records it.
	}
	e.joined = &decision{key: earlier[len(earlier)-1].key, transition: later[0].transition}
	index := slices.IndexFunc(later, func(d decision) bool { return d.isRaised || !d.isActive })
	if index >= 0 && later[index].isActive && !earlier[0].isRaised {
		e.joined.transition = earlier[0].transition
	}
}

// selectSamples returns a table of one column with the samples of column after afterMs that can lie in rows.
func (f *Frame) selectSamples(rows position.Range, column int, afterMs int64) *schema.RowTable {
	count := len(f.Rows.Times)
	selected := &schema.RowTable{
		Width: 1, Times: f.Rows.Times, Qualities: make([]schema.Quality, count), Values: make([]schema.Value, count),
		Bounds: make([]float64, count),
	}
	first, end := f.findRowIndexes(rows)
	for row := max(first, 0); row < min(end, count); row++ {
		if sample := f.getSample(row, column); sample.TimeMs > afterMs {
			selected.Qualities[row], selected.Values[row] = sample.Quality, sample.Value
			selected.Bounds[row] = sample.Bound
		}
	}
	return selected
}
