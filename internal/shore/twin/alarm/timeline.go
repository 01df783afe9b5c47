package alarm

import (
	"cmp"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// maxFormerSpanCount limits the spans of replaced and rolled-back spools, whose gaps stay open in case one returns.
const maxFormerSpanCount = 16

// timeline is what a point remembers while rows before its newest one can still arrive.
type timeline struct {
	// spans ascends. The first starts at the zero position, and the rows between two are a gap.
	spans []span
	// decisions ascends by key. The last that is no exclusion is the alarm's state, and the first stands for all
	// before the timeline.
	decisions []decision
}

// span is a range of rows whose readings are all evaluated.
type span struct {
	position.Range
	summary
}

func (e *evaluation) newTimeline() *timeline {
	state := decision{isRaised: true, isExclusion: e.wasExcluded}
	if state.isActive = e.status.IsActive && !e.wasExcluded; e.recorder.engine.HasVersion(episodesVersion) {
		state.reportedSeverity = new(e.getNewestRaise()).getSeverity(e.rule)
		if !state.isActive {
			state.timeMs = e.clearedMs
		}
	}
	return &timeline{
		spans:     []span{{position.Range{End: e.end}, summary{last: e.last, tail: e.tail}}},
		decisions: []decision{state},
	}
}

func (e *evaluation) ensureTimeline() {
	if e.timeline == nil {
		e.timeline = e.newTimeline()
	}
}

// findSpan returns the index of the span that has start or ends there, or else the index for such a span.
func (t *timeline) findSpan(start position.Position) (index int, isFound bool) {
	index = sort.Search(len(t.spans), func(index int) bool { return !t.spans[index].End.IsBefore(start) })
	return index, index < len(t.spans) && !start.IsBefore(t.spans[index].Start)
}

// addSavedFrame evaluates the readings in column that no span has. It returns the index of the span with the frame.
func (e *evaluation) addSavedFrame(frame *Frame, column int) int {
	t, rows := e.timeline, frame.Positions.Range
	index, isFound := t.findSpan(rows.Start)
	if !isFound {
		t.spans = slices.Insert(t.spans, index, span{Range: position.Range{Start: rows.Start, End: rows.Start}})
	}
	for row := range frame.Rows.Times {
		if sample := frame.getSample(row, column); sample.Quality != schema.Absent {
			e.addSavedSample(index, frame, &sample, row, column)
		}
	}
	t.spans[index].End = position.Max(t.spans[index].End, rows.End)
	e.closeGapsAfter(index, frame, frame.Ledger.HasLost)
	for index > 0 && e.closeGap(index-1, frame, frame.Ledger.HasLost) {
		index--
	}
	e.checkFirstRun(&t.spans[index], frame)
	return index
}

// addSavedSample appends the sample of row to the span at index, unless it is a repetition. It first merges the spans
// that the frame has reached.
func (e *evaluation) addSavedSample(index int, frame *Frame, sample *Sample, row, column int) {
	t, tag := e.timeline, frame.findTag(row)
	key := sortKey{end: frame.Positions.End, acceptedMs: sample.TimeMs, scope: frame.TimestampScope}
	isRefused := tag != nil && !tag.IsTimeEstimated
	if frame.Positions.IsInferred && (isRefused || clock.IsFuture(sample.TimeMs, frame.TimeMs)) {
		// Only its timestamp could order the reading.
		return
	}
	hasPosition := tag != nil && !frame.Positions.IsInferred
	if hasPosition {
		key.end.Index, key.isEstimated = tag.Index+1, tag.IsTimeEstimated
	}
	for later := index + 1; later < len(t.spans) && t.spans[later].Start.IsBefore(key.end); later++ {
		if first := &t.spans[later].first; hasPosition || first.exists() && first.compare(&key) <= 0 {
			for ; later > index; later-- {
				e.mergeSpans(index)
			}
		}
	}
	previous := t.findLastReading(index)
	// The last reading of an earlier release has no position. The next accepted timestamp, or else its own, tells
	// whether a refused sample precedes that reading.
	if isRefused && previous.end.Lineage == 0 &&
		cmp.Or(frame.findAcceptedMs(row, column), sample.TimeMs+1) <= previous.acceptedMs {
		return
	}
	if hasPosition && (isRefused || !previous.precedes(&key)) {
		key.isRefused, key.acceptedMs = true, tag.AcceptedMs
		if previous.scope == key.scope || previous.end.Lineage == 0 {
			key.acceptedMs = max(key.acceptedMs, previous.acceptedMs)
		}
	}
	isNew := hasPosition && t.spans[index].End.IsBefore(key.end) || !hasPosition && previous.precedes(&key)
	// The first span of a new point includes rows that were pending then, and so has not evaluated their samples.
	if index == 0 && isRefused && hasPosition && frame.PendingRows.Start.IsBefore(key.end) &&
		!frame.PendingRows.End.IsBefore(key.end) && !frame.Positions.End.IsBefore(previous.end) &&
		e.recorder.engine.HasVersion(5) {
		isNew = isNew || previous.precedes(&key)
	}
	if !previous.exists() && e.repeatsSettledRows(frame) {
		return
	}
	// Until the stream has a reading, one can be from before the rule or the point.
	isPrior := sample.TimeMs <= e.priorMs && frame.Positions.Start.IsBefore(t.spans[0].End)
	if isPrior && !frame.PendingRows.IsEmpty() && frame.PendingRows.Start.IsBefore(t.spans[0].End) {
		first, end := frame.findRowIndexes(frame.PendingRows)
		isPrior = row < first || row >= end
	}
	// Saved rows can also follow pending ones.
	if isPrior && !t.spans[0].End.IsBefore(key.end) {
		return
	}
	if isNew && (previous.exists() || frame.IsLive || e.followsCreation(sample.TimeMs) && !isPrior) {
		// Only the frame's first sample can follow a gap.
		if key.isRefused && !frame.Positions.Start.IsBefore(t.spans[index].last.end) {
			e.hasUnorderedSample = e.hasUnorderedSample || e.followsLossInLiveFrame(&key, frame.Ledger)
			e.followLiveReadings(&key, frame.findAcceptedMs(row, column))
			e.repeatUnorderedClear(&t.spans[index].last.sortKey, &key)
		}
		if e.inheritsRevision(&key, previous) && e.recorder.engine.HasVersion(5) {
			key.revision = previous.revision
		}
		e.addSample(&t.spans[index].summary, &key, sample, e.classify(sample).zone)
	} else if isNew && index > 0 && e.recorder.engine.HasVersion(5) && e.classify(sample).zone == zoneClear {
		// If its clock is behind, the sample can follow an excursion that is still pending.
		e.addExclusion(&key)
	}
}

// followsLossInLiveFrame reports whether a live frame with a decision can have both the row of key, a refused sample,
// and a lost row before it. No position orders that decision and the sample.
func (e *evaluation) followsLossInLiveFrame(key *sortKey, ledger Ledger) bool {
	start, isCovered := key.end.WithIndex(0), false
	if !ledger.HasLost(position.Range{Start: start, End: key.end}) {
		return false
	}
	for index := range e.timeline.decisions {
		switch live := &e.timeline.decisions[index].key; {
		case live.isRefused || !live.end.SharesBoot(key.end):
		case live.end.IsBefore(key.end):
			start = position.Max(start, live.end)
		default:
			isCovered = true
		}
	}
	return isCovered && ledger.HasLost(position.Range{Start: start, End: key.end})
}

// followLiveReadings orders key, of a refused sample after a gap, after the live readings that precede its row. The
// gap can be a loss, so that no span ever has them. nextAcceptedMs is the next accepted timestamp in the sample's
// frame, or 0. That frame lacks no row, so each live reading with an earlier timestamp precedes the sample.
func (e *evaluation) followLiveReadings(key *sortKey, nextAcceptedMs int64) {
	follow := func(live *sortKey) {
		if live.scope == key.scope && live.end.SharesBoot(key.end) &&
			(live.end.IsBefore(key.end) || live.acceptedMs < nextAcceptedMs) {
			key.acceptedMs = max(key.acceptedMs, live.acceptedMs)
		}
	}
	follow(&e.last.sortKey)
	for index := range e.timeline.decisions {
		follow(&e.timeline.decisions[index].key)
	}
}

// findLastReading returns the last reading of the spans through index, which need not exist.
func (t *timeline) findLastReading(index int) *reading {
	for index > 0 && !t.spans[index].last.exists() {
		index--
	}
	return &t.spans[index].last
}

// mergeSpans joins the span at index and the next.
func (e *evaluation) mergeSpans(index int) {
	spans := e.timeline.spans
	e.appendSummary(&spans[index].summary, &spans[index+1].summary)
	spans[index].End = position.Max(spans[index].End, spans[index+1].End)
	e.timeline.spans = slices.Delete(spans, index+1, index+2)
}

// closeGap merges the span at index and the next if no reading between them can still arrive, and reports whether it
// did. frame, which can be nil, has the ledger only of its own start and list: in another, the channel can be in
// another lane.
func (e *evaluation) closeGap(index int, frame *Frame, hasLost func(position.Range) bool) bool {
	before := &e.timeline.spans[index]
	from, to := before.End, e.timeline.spans[index+1].Start
	gap := position.Range{Start: from, End: to}
	// The rows of an earlier release are in the first spool that states positions.
	// A start that uses indexes again is on an older copy of the disk, and the newer one can return with further rows.
	isOneSpool := max(from.Lineage, 1) == to.Lineage && from.Index <= to.Index
	// A start can use indexes again, so an equal one continues another start only if nothing is pending before it.
	isAdjacent := gap.IsEmpty() || isOneSpool && from.Index == to.Index &&
		(to.Index == 0 || frame != nil && frame.Positions.IsBackfill && frame.Positions.Start == to)
	isSettled := isOneSpool && to.Lineage == e.settled.Lineage && !e.settled.IsBefore(to)
	// The ledger gives up the pending rows of a replaced spool, which can still return.
	isPassed := frame != nil && from.SharesBoot(to) && to.SharesBoot(frame.Positions.End) &&
		frame.Ledger.HasOneList(position.Range{
			Start: position.Min(from, frame.Positions.Start), End: position.Max(to, frame.Positions.End),
		}) &&
		(frame.Positions.IsBackfill && !frame.Positions.Start.IsBefore(to) ||
			to.Lineage == frame.Ledger.GetEnd().Lineage && frame.Ledger.IsSaved(gap))
	if !isAdjacent && !isSettled && !isPassed {
		return false
	}
	// A later start can be on a disk that was rolled back, and so not know that the gap had rows. Between two starts,
	// measureDistance tells whether a reading is missing.
	if !isAdjacent && from.SharesBoot(to) && (hasLost(gap) || !isPassed && !e.settled.SharesBoot(to)) {
		e.recordClosedGap(index, gap, false)
		before.interrupt()
	} else if !from.SharesBoot(to) {
		e.recordClosedGap(index, gap, isAdjacent)
	}
	e.mergeSpans(index)
	return true
}

// closeGapsAfter calls closeGap until the span at index is the last one, or has an open gap after it.
func (e *evaluation) closeGapsAfter(index int, frame *Frame, hasLost func(position.Range) bool) {
	for isClosed := true; isClosed && index+1 < len(e.timeline.spans); {
		isClosed = e.closeGap(index, frame, hasLost)
	}
}

// closeSettledGaps closes the gaps that the device has nothing to send for, and the oldest ones of replaced spools.
func (e *evaluation) closeSettledGaps(hasLost func(position.Range) bool) {
	t := e.timeline
	for index := 0; index < len(t.spans); index++ { //nolint:intrange // The length changes.
		e.closeGapsAfter(index, nil, hasLost)
		e.finishSpan(index)
	}
	for len(t.spans) > maxFormerSpanCount && t.spans[maxFormerSpanCount].End.IsBefore(e.settled.WithIndex(0)) {
		e.recordClosedGap(0, position.Range{Start: t.spans[0].End, End: t.spans[1].Start}, false)
		t.spans[0].interrupt()
		e.mergeSpans(0)
		e.finishSpan(0)
	}
}

// finishSpan follows a change of the span at index.
func (e *evaluation) finishSpan(index int) {
	e.raiseLateAlarms()
	s := &e.timeline.spans[index]
	e.compactDecisions(&s.summary)
	if !s.last.exists() || s.last.precedes(&e.last.sortKey) && e.last.exists() {
		return
	}
	// With the same newest reading, the longer run knows more.
	isLonger := s.tail.zone >= zoneClear && (s.tail.zone != e.tail.zone ||
		!e.tail.isDecided && (s.tail.isDecided || s.tail.heldMs > e.tail.heldMs))
	if isLonger || e.last.precedes(&s.last.sortKey) {
		e.last, e.tail = s.last, s.tail
		if s.End.IsBefore(e.end) {
			e.tail = interruption
		}
	}
}

// releaseTimeline frees the timeline if one span has every reading. Otherwise it lets the fast path extend the last
// span, if that has the newest reading and ends in a clear run.
func (p *point) releaseTimeline() {
	s := &p.timeline.spans[len(p.timeline.spans)-1]
	switch {
	case s.End.IsBefore(p.end) || p.last.exists() && s.last.precedes(&p.last.sortKey):
	case len(p.timeline.spans) == 1 && !p.hasOpenEdit():
		p.last, p.tail, p.timeline, p.editRaise = s.last, s.tail, nil, nil
	default:
		p.extendsSpan = s.tail.zone == zoneClear && s.tail.isDecided
	}
}

// updateLastSpan gives the last span what the fast path has passed. It precedes any other use of the timeline.
func (p *point) updateLastSpan() {
	if p.extendsSpan {
		s := &p.timeline.spans[len(p.timeline.spans)-1]
		s.End, s.last, p.extendsSpan = p.end, p.last, false
	}
}
