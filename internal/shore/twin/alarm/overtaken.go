package alarm

import (
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// addOvertakenFrame records the decisions of a live frame that backfill is due to repeat, and that arrives after one
// with later rows. The spool can lose its rows first. The frame continues no run, because a gap can precede it.
func (e *evaluation) addOvertakenFrame(frame *Frame, column int) {
	rows, t := &frame.Positions, e.timeline
	next := sort.Search(len(t.spans), func(index int) bool { return !t.spans[index].End.IsBefore(rows.End) })
	endsInGap := next > 0 && (next == len(t.spans) || !t.spans[next].Start.IsBefore(rows.End))
	if !endsInGap || rows.IsBackfill || rows.End.Lineage != e.end.Lineage {
		return
	}
	hidesCrossings := frame.Parameters.Decimated || frame.Parameters.Rows.LacksSamples
	overtaken := summary{last: *t.findLastReading(next - 1), tail: interruption}
	e.isLate = true
	for row := range frame.Rows.Times {
		sample := frame.getSample(row, column)
		key := sortKey{end: rows.End, acceptedMs: sample.TimeMs, scope: frame.TimestampScope}
		// Without an earlier reading, the sample can be from before the rule.
		if sample.Quality == schema.Absent || !overtaken.last.exists() || !overtaken.last.precedes(&key) {
			continue
		}
		if hidesCrossings {
			overtaken.interrupt()
		}
		e.addSample(&overtaken, &key, &sample, e.classify(&sample).zone)
	}
}
