package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// addReturnedRows follows the arrival of frame.ReturnedRows, if a span has closed their gap. A summary cannot be split,
// so the frame is evaluated by itself. Each excursion that those rows can have begun, completed or separated from an
// earlier one is raised as a possible repeat.
func (e *evaluation) addReturnedRows(frame *Frame, column int) {
	if !slices.ContainsFunc(e.timeline.spans, func(s span) bool {
		return s.Overlaps(frame.ReturnedRows) && !s.last.end.IsBefore(frame.ReturnedRows.End)
	}) {
		return
	}
	firstRow, endRow := frame.findRowIndexes(frame.ReturnedRows)
	decisions := e.listFrameDecisions(frame, column)
	for index := 1; index < len(decisions); index++ {
		d := &decisions[index]
		row := int(d.key.end.Index) - 1
		if !d.isActive || decisions[index-1].isActive || row < firstRow || !e.followsCreation(d.timeMs) {
			continue
		}
		eventCount := len(e.recorder.pending)
		e.raise(e.recorder, d.transition, true)
		e.describeRaise(eventCount, d)
		if e.markPossibleRepeat(d.timeMs, eventCount); row >= endRow {
			return
		}
	}
	// An excursion in the next frame can have been separated too.
	if last := &decisions[len(decisions)-1]; !last.isActive && int(last.key.end.Index) > firstRow &&
		int(last.key.end.Index) <= endRow {
		e.undeterminedMs = last.timeMs
	}
}

// listFrameDecisions returns an inactive decision, and then those of the readings in column of frame alone. The index
// in a decision's key follows its row in frame.Rows.
func (e *evaluation) listFrameDecisions(frame *Frame, column int) []decision {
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
	return t.decisions[:len(t.decisions)-1]
}
