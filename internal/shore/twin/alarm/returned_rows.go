package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// findReturnedRows returns the shortest range with frame.ReturnedRows and the frame's pending rows in closed gaps. Lost
// rows stay pending if backfill has passed them, and the disk was rolled back before the report of their loss.
func (p *point) findReturnedRows(frame *Frame) position.Range {
	returned := frame.ReturnedRows
	for _, gap := range p.closedGaps {
		if frame.PendingRows.IsEmpty() || !gap.Overlaps(frame.PendingRows) {
			continue
		}
		rows := gap.Intersect(frame.PendingRows)
		if !returned.IsEmpty() {
			rows.Start, rows.End = position.Min(rows.Start, returned.Start), position.Max(rows.End, returned.End)
		}
		returned = rows
	}
	return returned
}

// addReturnedRows follows the arrival of the rows returned, if a span has closed their gap. A summary cannot be
// split, so the frame is evaluated by itself. Each excursion that those rows can have begun, completed or separated
// from an earlier one is raised as a possible repeat.
func (e *evaluation) addReturnedRows(frame *Frame, returned position.Range, column int) {
	if !slices.ContainsFunc(e.timeline.spans, func(s span) bool {
		return s.Overlaps(returned) && !s.last.end.IsBefore(returned.End)
	}) {
		return
	}
	firstRow, endRow := frame.findRowIndexes(returned)
	if firstRow, endRow = max(firstRow, 0), min(endRow, len(frame.Rows.Times)); firstRow >= endRow {
		return
	}
	decisions, readings := e.listFrameDecisions(frame, column)
	// firstClearRow is the first row whose clear reading no raise of this frame follows.
	firstClearRow := firstRow
	for index := 1; index < len(decisions) && firstClearRow <= endRow; index++ {
		d := &decisions[index]
		row := int(d.key.end.Index) - 1
		if d.isActive && !decisions[index-1].isActive && row >= firstRow && e.followsCreation(d.timeMs) {
			e.raisePossibleRepeat(d)
			firstClearRow = row + 1
		}
	}
	// A run at either end of the frame can complete its on delay with the readings of another frame.
	for _, r := range []*run{readings.getHead(), &readings.tail} {
		if r.zone == zoneAlarm && !r.isDecided && r.startMs <= frame.Rows.Times[endRow-1] &&
			frame.Rows.Times[firstRow] <= r.endMs {
			e.undeterminedMs = r.startMs
		}
	}
	// The excursion that a clear reading separates can begin in a later frame, and the off delay can end there.
	for row := endRow - 1; row >= firstClearRow; row-- {
		if sample := frame.getSample(row, column); e.isClear(&sample) {
			if !e.raiseAfterClosedGap(returned) {
				e.undeterminedMs = sample.TimeMs
			}
			return
		}
	}
}

// isClear reports whether sample is clear under the rule of its time.
func (e *evaluation) isClear(sample *Sample) bool {
	r := e.findRule(e.findRevision(sample.TimeMs))
	return r != nil && sample.Quality != schema.Absent && e.classifyByRule(r, sample).zone == zoneClear
}

// raisePossibleRepeat raises d late, whether its excursion has a raise or not.
func (e *evaluation) raisePossibleRepeat(d *decision) {
	eventCount := len(e.recorder.pending)
	e.raiseLate(d)
	e.describeRaise(eventCount, d)
	e.markPossibleRepeat(d.timeMs, eventCount)
	for _, gap := range e.closedGaps {
		// Each gap of a merged one can separate an excursion of its own.
		if gap.next != nil && gap.next.timeMs == d.timeMs && !gap.isMerged {
			gap.next.isActive = false
		}
	}
}

// listFrameDecisions returns an inactive decision, and then those of the readings in column of frame alone, with
// the summary of those readings. The index in a decision's key follows its row in frame.Rows.
func (e *evaluation) listFrameDecisions(frame *Frame, column int) ([]decision, summary) {
	// A last decision after all readings keeps theirs from becoming events.
	t := &timeline{decisions: []decision{{}, {key: sortKey{end: position.Position{Lineage: math.MaxUint32}}}}}
	isolated := &evaluation{
		point: &point{
			rule: e.rule, channel: e.channel, isExcluded: e.isExcluded, revision: e.revision,
			formerRules: e.formerRules, staleAfterMs: e.staleAfterMs, timeline: t,
		},
		recorder: e.recorder, written: e.written, frameStart: e.frameStart,
	}
	var readings summary
	for row := range frame.Rows.Times {
		if sample := frame.getSample(row, column); sample.Quality != schema.Absent {
			// As for refused samples, only the index orders these keys.
			key := sortKey{end: frame.Positions.End.WithIndex(uint64(row + 1)), isRefused: true}
			isolated.addSample(&readings, &key, &sample, isolated.classify(&sample).zone)
		}
	}
	return t.decisions[:len(t.decisions)-1], readings
}
