package alarm

import "twinsync.example/twinsync/internal/shore/twin/position"

// maxClosedGapCount limits point.closedGaps. The first then stands for all that were closed before the others.
const maxClosedGapCount = 16

// closedGap is a range of rows that a span has closed without their readings. If an older copy of the disk returns a
// clear reading of it, the decision after it can begin an excursion of its own.
type closedGap struct {
	position.Range
	// previous is the key of the last reading before the gap, and next the first decision after that, or nil. It
	// becomes inactive once raisePossibleRepeat has raised it.
	previous sortKey
	next     *decision
	// hasClear means that such a reading has returned while next was nil.
	hasClear bool
	// isMerged means that Range covers several gaps and the rows between them. The other fields are those of one.
	isMerged bool
	// followsActive means that the decision before the gap is active, so that an active next continues its excursion.
	followsActive bool
	// delay is the one that the gap has interrupted, or nil.
	delay *openDelay
}

// openDelay is a run that has not lasted for its delay by the reading last.
type openDelay struct {
	last reading
	tail run
}

// takeOpenDelay removes and returns the delay that the returned rows from start on continue, or nil.
func (e *evaluation) takeOpenDelay(start position.Position, ledger Ledger) *openDelay {
	for index := range e.closedGaps {
		gap := &e.closedGaps[index]
		if delay := gap.delay; delay != nil && gap.Start.SharesBoot(start) && !start.IsBefore(gap.Start) &&
			start.IsBefore(gap.End) && !ledger.HasLost(position.Range{Start: gap.Start, End: start}) {
			gap.delay = nil
			return delay
		}
	}
	return nil
}

// getRank orders gaps by how surely a returned clear reading needs the raise of their next decision.
func (g *closedGap) getRank() int {
	switch {
	case g.hasClear:
		return 3
	case g.next == nil:
		return 1
	case g.next.isActive:
		return 2
	}
	return 0
}

// merge makes g stand for older too.
func (g *closedGap) merge(older closedGap) {
	rows := position.Range{Start: position.Min(g.Start, older.Start), End: position.Max(g.End, older.End)}
	followsActive := g.followsActive || older.followsActive
	if older.getRank() > g.getRank() {
		*g = older
	}
	g.Range, g.isMerged, g.followsActive, g.delay = rows, true, followsActive, nil
}

// recordClosedGap precedes the merge of the span at index and the next, between which the rows of gap are missing.
// isAdjacent means that only another copy of the disk can have such rows, which mostly need nothing of the gap.
func (e *evaluation) recordClosedGap(index int, gap position.Range, isAdjacent bool) {
	if !e.recorder.engine.HasVersion(6) {
		return
	}
	t := e.timeline
	added := closedGap{Range: gap, previous: t.findLastReading(index).sortKey}
	next := max(t.findDecisionAfter(&added.previous), 1)
	if s := &t.spans[index]; e.recorder.engine.HasVersion(episodesVersion) {
		added.followsActive = t.decisions[next-1].isActive
		if s.tail.zone >= zoneClear && !s.tail.isDecided && s.last.exists() {
			added.delay = &openDelay{last: s.last, tail: s.tail}
		}
	}
	if isAdjacent && !added.followsActive && added.delay == nil {
		return
	}
	if next < len(t.decisions) {
		added.next = new(t.decisions[next])
	}
	if e.closedGaps = append(e.closedGaps, added); len(e.closedGaps) > maxClosedGapCount {
		e.closedGaps[1].merge(e.closedGaps[0])
		e.closedGaps = e.closedGaps[1:]
	}
}

// updateClosedGaps makes added the next decision of each closed gap that has no earlier one.
func (e *evaluation) updateClosedGaps(added *decision) {
	for index := range e.closedGaps {
		gap := &e.closedGaps[index]
		if added.key.compare(&gap.previous) <= 0 || gap.next != nil && gap.next.key.compare(&added.key) < 0 {
			continue
		}
		// While the alarm is inactive, added gets an ordinary raise.
		if gap.next = new(*added); gap.hasClear && added.isActive && e.status.IsActive {
			e.raisePossibleRepeat(added)
		}
		gap.hasClear = false
	}
}

// splitExcursionAt follows a clear at timeMs of a start that is out of order. If that time lies between two parts of
// an excursion of the other copy, it raises the second.
func (e *evaluation) splitExcursionAt(timeMs int64) {
	for _, gap := range e.closedGaps {
		if gap.followsActive && gap.next != nil && gap.next.isActive &&
			gap.previous.acceptedMs < timeMs && timeMs < gap.next.timeMs {
			e.raisePossibleRepeat(gap.next)
		}
	}
}

// findClosedGap returns the last closed gap that has one of rows, or nil.
func (e *evaluation) findClosedGap(rows position.Range) (last *closedGap) {
	for index, gap := range e.closedGaps {
		if gap.Overlaps(rows) && (last == nil || last.Start.IsBefore(gap.Start)) {
			last = &e.closedGaps[index]
		}
	}
	return last
}

// raiseAfterClosedGap follows the return of rows with a clear reading. It reports whether it knows which
// decision follows them.
func (e *evaluation) raiseAfterClosedGap(rows position.Range) bool {
	last := e.findClosedGap(rows)
	if last == nil {
		return false
	}
	if last.hasClear = last.next == nil; last.next != nil && last.next.isActive {
		e.raisePossibleRepeat(last.next)
	}
	return !last.isMerged
}
