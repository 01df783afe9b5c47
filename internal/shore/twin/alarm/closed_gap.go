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
	if older.getRank() > g.getRank() {
		*g = older
	}
	g.Range, g.isMerged = rows, true
}

// recordClosedGap precedes the merge of the span at index and the next, between which the rows of gap are missing.
func (e *evaluation) recordClosedGap(index int, gap position.Range) {
	if !e.recorder.engine.HasVersion(6) {
		return
	}
	t := e.timeline
	added := closedGap{Range: gap, previous: t.findLastReading(index).sortKey}
	if next := max(t.findDecisionAfter(&added.previous), 1); next < len(t.decisions) {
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

// raiseAfterClosedGap follows the return of rows with a clear reading. It reports whether it knows which
// decision follows them.
func (e *evaluation) raiseAfterClosedGap(rows position.Range) bool {
	var last *closedGap
	for index, gap := range e.closedGaps {
		if gap.Overlaps(rows) && (last == nil || last.Start.IsBefore(gap.Start)) {
			last = &e.closedGaps[index]
		}
	}
	if last == nil {
		return false
	}
	if last.hasClear = last.next == nil; last.next != nil && last.next.isActive {
		e.raisePossibleRepeat(last.next)
	}
	return !last.isMerged
}
