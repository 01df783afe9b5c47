package ledger

import (
	"cmp"
	"math"
	"reflect"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// AddExtents records a statement from the run that starts at sender. It reports whether that is news of a loss.
func (l *Ledger) AddExtents(sender position.Position, statement *protocol.Extents) (hasLoss bool) {
	l.findRun(sender).visitChain(func(r *run, rows rangeset.Range) {
		stated := intersect(rows, statement.Rows)
		r.statedRows.Add(stated)
		for priority := range schema.Priority(schema.PriorityCount) {
			target := &r.lanes[priority]
			target.cutExtents(stated, func(_, later *protocol.Extent) bool {
				narrowByStatement(later, stated.End, statement)
				return !later.IsLost
			})
			for _, extent := range statement.List {
				hasLoss = r.addExtent(priority, extent, rows) || hasLoss
			}
			slices.SortStableFunc(
				target.extents,
				func(a, b protocol.Extent) int { return cmp.Compare(a.Start, b.Start) },
			)
		}
	})
	return hasLoss
}

// narrowByStatement limits the times of the rows of extent from end on by the refused ones of statement before them.
// An older copy of the disk states only those.
func narrowByStatement(extent *protocol.Extent, end uint64, statement *protocol.Extents) {
	for index := range statement.List {
		other := &statement.List[index]
		if isAscending(extent) && isAscending(other) && extent.Start < end && other.GetRows().End == end &&
			other.MaxMs <= extent.MaxMs {
			extent.MinMs = max(extent.MinMs, other.MaxMs)
		}
	}
}

func isAscending(extent *protocol.Extent) bool { return extent.IsRefused && !extent.IsUncertain }

// addExtent adds the part of extent in rows to one lane. It reports whether that is news of a loss.
func (r *run) addExtent(priority schema.Priority, extent protocol.Extent, rows rangeset.Range) (hasLoss bool) {
	target, laneRows := &r.lanes[priority], extent.GetLaneRows(priority)
	if rows = intersect(rows, laneRows); rows.Count() == 0 {
		return false
	}
	extent.Start, extent.Ends = rows.Start, [schema.PriorityCount]uint64{}
	// The times can be those of other runs too.
	extent.Ends[priority], extent.IsUncertain = rows.End, extent.IsUncertain || rows != laneRows
	r.knownEnd, r.hasEstimatedTimes = max(r.knownEnd, rows.End), r.hasEstimatedTimes || extent.IsEstimated
	if !extent.IsRefused && !extent.IsUncertain {
		r.includeTimes(target, extent.MinMs, extent.MaxMs)
	}
	// A device repeats the report of a loss until it is saved.
	if !extent.IsLost || !slices.ContainsFunc(target.extents, func(other protocol.Extent) bool {
		return other.Start == extent.Start && reflect.DeepEqual(other, extent)
	}) {
		target.extents = append(target.extents, extent)
	}
	return extent.IsLost && target.addLoss(rows)
}

// cutExtents removes rows from some extents. It calls prepare with two copies of each that overlaps rows, which become
// its parts before and after them if prepare returns true.
func (l *lane) cutExtents(rows rangeset.Range, prepare func(earlier, later *protocol.Extent) bool) {
	for index, earlier := range slices.Backward(l.extents) {
		later := earlier
		if rows.Count() == 0 || !earlier.GetRows().Overlaps(rows) || !prepare(&earlier, &later) {
			continue
		}
		l.extents = slices.Delete(l.extents, index, index+1)
		if part, exists := later.Cut(rangeset.Range{Start: rows.End, End: endless}); exists {
			l.extents = slices.Insert(l.extents, index, part)
		}
		if part, exists := earlier.Cut(rangeset.Range{End: rows.Start}); exists {
			l.extents = slices.Insert(l.extents, index, part)
		}
	}
}

// narrowRefusedExtents limits the times of the ascending extents of refused samples by those of a backfill frame.
func (l *lane) narrowRefusedExtents(frame *Frame) {
	l.cutExtents(frame.getIndexes(), func(earlier, later *protocol.Extent) bool {
		if !isAscending(later) {
			return false
		}
		rows, minMs, maxMs := later.GetRows(), later.MinMs, later.MaxMs
		for _, tag := range frame.Tags {
			timeMs := frame.Rows.Times[min(tag.Row, uint64(len(frame.Rows.Times)-1))]
			if !tag.IsTimeEstimated && rows.Start <= tag.Index && tag.Index < rows.End && minMs <= timeMs &&
				timeMs <= maxMs {
				earlier.MaxMs, later.MinMs = min(earlier.MaxMs, timeMs), timeMs
			}
		}
		return true
	})
}

// limitExtents removes the extents whose rows history has, and joins others beyond maxCount.
func (l *lane) limitExtents(maxCount int) {
	l.extents = slices.DeleteFunc(
		l.extents,
		func(extent protocol.Extent) bool { return !l.hasMissing(extent.GetRows()) },
	)
	for len(l.extents) > maxCount {
		slices.SortStableFunc(l.extents, func(a, b protocol.Extent) int { return cmp.Compare(a.Start, b.Start) })
		first, second := l.findClosestExtents()
		if second == 0 {
			return
		}
		joined := &l.extents[first]
		joined.Join(&l.extents[second])
		// Their channel lists can differ.
		joined.Channels, joined.IsUncertain = nil, joined.IsUncertain || joined.IsLost
		l.extents = slices.Delete(l.extents, second, second+1)
	}
}

// findClosestExtents returns the indexes of the two with the least time between them, of those that follow each other
// among the ones that agree in IsRefused and IsLost. second is 0 if there are none.
func (l *lane) findClosestExtents() (first, second int) {
	leastMs, previous := int64(math.MaxInt64), map[[2]bool]int{}
	for index := range l.extents {
		extent := &l.extents[index]
		kind := [2]bool{extent.IsRefused, extent.IsLost}
		if earlier, found := previous[kind]; found && l.extents[earlier].GetDistanceMs(extent) < leastMs {
			first, second, leastMs = earlier, index, l.extents[earlier].GetDistanceMs(extent)
		}
		previous[kind] = index
	}
	return first, second
}
