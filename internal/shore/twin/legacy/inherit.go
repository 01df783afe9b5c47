// Package legacy applies the Raft logs and reads the snapshots of the releases whose devices stated no runs, with the
// rules by which those inferred gaps. A device's state leaves it at its first registration with runs. Its rules must
// not change, or stored gaps would.
package legacy

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/ledger"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Lane holds the state of one lane's rows, and the times of those that history lacks.
type Lane struct {
	Ledger
	Missing MissingRows
}

// Inherit returns the lane's state in the start whose first row is at first.
func (l *Lane) Inherit(first position.Position) ledger.InheritedLane {
	rows := position.Range{Start: first, End: position.Position{Lineage: first.Lineage, BootCount: first.BootCount + 1}}
	getIndexes := func(other position.Range) rangeset.Range {
		switch other = other.Intersect(rows); {
		case other.IsEmpty():
			return rangeset.Range{}
		case other.End == rows.End:
			return rangeset.Range{Start: other.Start.Index, End: math.MaxUint64}
		}
		return rangeset.Range{Start: other.Start.Index, End: other.End.Index}
	}
	inherited := ledger.InheritedLane{End: first.Index, LaneEnd: l.end}
	if l.end.SharesBoot(first) {
		inherited.End = max(first.Index, l.end.Index)
	}
	inherited.Saved.Add(getIndexes(position.Range{End: l.end}))
	for _, unsaved := range append(l.pending.Intersect(rows), append(l.lost.Intersect(rows), l.unreported...)...) {
		inherited.Saved.Remove(getIndexes(unsaved))
	}
	for _, lost := range l.lost {
		inherited.Lost.Add(getIndexes(lost))
	}
	m := &l.Missing
	tail := missingRange{rows: position.Range{Start: m.end, End: last}, schema: m.schema}
	for _, timeMs := range m.lastMs {
		tail.columns = append(tail.columns, neighbours{afterMs: timeMs, hasPrevious: true})
	}
	var end uint64
	for _, r := range append(slices.Clip(m.ranges), tail) {
		// A range is repeated for each of its channel lists.
		indexes := getIndexes(r.rows)
		if indexes.Start = max(indexes.Start, end); indexes.Count() > 0 && !r.isLost {
			inherited.Missing, end = append(inherited.Missing, r.inherit(first, indexes)), indexes.End
		}
	}
	return inherited
}

// inherit returns indexes, the part of r in the start of first. Only that start's samples limit its times.
func (r *missingRange) inherit(first position.Position, indexes rangeset.Range) ledger.InheritedRows {
	rows := ledger.InheritedRows{Rows: indexes, List: r.schema, FrameMs: r.frameMs}
	for _, times := range r.columns {
		if !r.rows.End.SharesBoot(first) || times.beforeMs < times.afterMs {
			times.beforeMs = 0
		}
		if !r.rows.Start.SharesBoot(first) || !times.hasPrevious {
			times.afterMs = 0
		}
		rows.AfterMs, rows.BeforeMs = append(rows.AfterMs, times.afterMs), append(rows.BeforeMs, times.beforeMs)
	}
	return rows
}

// ListUnsavedTimes returns the times of the lane's pending ranges, and those after its last samples, without rows.
func (l *Lane) ListUnsavedTimes() (list []ledger.InheritedRows) {
	m := &l.Missing
	for _, r := range m.ranges {
		if r.isLost {
			continue
		}
		rows := ledger.InheritedRows{List: r.schema, FrameMs: r.frameMs}
		for column, times := range r.columns {
			rows.AfterMs = append(rows.AfterMs, times.afterMs)
			// A BeforeMs of 0 would be unlimited.
			rows.BeforeMs = append(rows.BeforeMs, max(r.getBeforeMs(column), 1))
		}
		list = append(list, rows)
	}
	return append(list, ledger.InheritedRows{List: m.schema, AfterMs: m.lastMs, BeforeMs: make([]int64, len(m.lastMs))})
}

// FindPending returns the shortest range with each pending position of rows.
func (l *Lane) FindPending(rows position.Range) position.Range {
	pending := l.pending.Intersect(rows)
	if len(pending) == 0 {
		return position.Range{}
	}
	return position.Range{Start: pending[0].Start, End: pending[len(pending)-1].End}
}

// GetLastTimes returns the last timestamp of the channel called name, and of the lane with priority.
func (l *Lane) GetLastTimes(priority schema.Priority, name string) (channelMs, laneMs int64) {
	m := &l.Missing
	if laneMs = m.getNewestMs(); laneMs != 0 {
		if column, found := history.FindColumn(m.schema, priority, name); found {
			channelMs = m.lastMs[column]
		}
	}
	return channelMs, laneMs
}
