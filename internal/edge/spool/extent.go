package spool

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// maxFileExtentCount limits the extents of a file, and those of all evicted files. Each progress record has both.
const maxFileExtentCount = 16

// maxEmptyRangeCount limits extent.emptyRows.
const maxEmptyRangeCount = 8

// extent is a protocol.Extent with what is needed to join and to narrow it.
type extent struct {
	protocol.Extent
	// runNumber is 0 if the run is unknown, or if there are several. listStart is that of the rows' files.
	runNumber, listStart uint64
	// rowCount is the number of rows that have a sample in the extent, or 0 if it is unknown.
	rowCount uint64
	// emptyRows holds the longest ranges of a refused extent that have no sample of it. It is never modified in place.
	emptyRows rangeset.Set
	// sparseChannels holds at least the channels without an interval that one of its rows lacks. In a lost extent it is
	// empty if the rows are known to have had all of Channels. It is never modified in place.
	sparseChannels rangeset.Set
	// isProvisional means that the times still need a timeShift.
	isProvisional bool
	// isUnordered is false only if the times ascend over all rows in the range that have a sample with this IsRefused.
	isUnordered bool
}

// extentKind is equal for extents that can be joined.
type extentKind struct{ isRefused, isProvisional bool }

func (e *extent) getKind() extentKind { return extentKind{e.IsRefused, e.isProvisional} }

// newRangeExtent returns an extent with any sample of rows, from a time to another. A time of 0 is unknown.
func newRangeExtent(rows rangeset.Range, fromMs, toMs int64) extent {
	isUnknown := fromMs == 0 || toMs == 0
	fromMs, toMs = cmp.Or(fromMs, toMs), cmp.Or(toMs, fromMs)
	return extent{isUnordered: true, Extent: protocol.Extent{
		Start: rows.Start, Ends: [schema.PriorityCount]uint64{rows.End, rows.End, rows.End},
		MinMs: min(fromMs, toMs), MaxMs: max(fromMs, toMs), IsUncertain: isUnknown || toMs < fromMs,
	}}
}

// cut returns the part of e in the rows of each lane, without the rows that precede or follow them, and whether it
// has a row. The part has the times of all of e.
func (e extent) cut(window rangeset.Range, laneRows *[schema.PriorityCount]rangeset.Set) (part extent, exists bool) {
	part = e
	part.Start, part.Channels, part.emptyRows = math.MaxUint64, slices.Clone(e.Channels), nil
	for lane := range part.Ends {
		rows := rangeset.Range{Start: max(e.Start, window.Start), End: min(e.Ends[lane], window.End)}
		if laneRows != nil {
			rows = laneRows[lane].GetHullWithin(rows)
		}
		if part.Ends[lane] = 0; rows.Count() > 0 {
			part.Start, part.Ends[lane], exists = min(part.Start, rows.Start), rows.End, true
		}
	}
	if part.GetRows() != e.GetRows() {
		part.rowCount = 0
	}
	return part, exists
}

// join widens e to include later, which does not start before it.
func (e *extent) join(later *extent) {
	e.isUnordered = e.isUnordered || later.isUnordered || later.MinMs < e.MaxMs
	if e.rowCount == 0 || later.rowCount == 0 {
		e.rowCount = 0
	} else {
		e.rowCount += later.rowCount
	}
	if !e.sharesRun(later) {
		e.runNumber, e.IsUncertain = 0, true
	}
	if e.addSparseChannels(later.sparseChannels...); e.runNumber == 0 || e.listStart != later.listStart {
		e.Channels = nil
		if len(e.sparseChannels) > 0 {
			e.sparseChannels = rangeset.Set{allChannels}
		}
	}
	if later.Start < e.GetRows().End {
		e.emptyRows = nil
	}
	e.Join(&later.Extent)
}

// addEmptyRows records that a refused extent has no sample from its present end up to index.
func (e *extent) addEmptyRows(index uint64) {
	added := rangeset.Range{Start: e.GetRows().End, End: index}
	if !e.IsRefused || added.Count() == 0 {
		return
	}
	e.emptyRows = append(slices.Clip(e.emptyRows), added)
	if len(e.emptyRows) > maxEmptyRangeCount {
		e.emptyRows.Remove(slices.MinFunc(e.emptyRows, func(a, b rangeset.Range) int {
			return cmp.Compare(a.Count(), b.Count())
		}))
	}
}

func (e *extent) sharesRun(other *extent) bool {
	return e.runNumber != 0 && e.runNumber == other.runNumber
}

// The cost of a join is the time between the extents in milliseconds, plus those of these that apply. Shore narrows an
// imprecise extent of accepted samples by the saved ones, but cannot narrow one of refused samples.
const (
	impreciseJoinCost   = 1 << 60
	intactRowsJoinCost  = 2 << 60
	refusedRowsJoinCost = 4 << 60
	anyJoinCost         = math.MaxInt64
)

func (e *extent) getJoinCost(later *extent) int64 {
	cost := min(max(e.GetDistanceMs(&later.Extent), 0), impreciseJoinCost-1)
	if e.IsRefused && (cost > protocol.MaxExtentDistanceMs || later.MinMs < e.MaxMs) {
		cost += refusedRowsJoinCost
	}
	if e.IsLost && e.GetRows().End < later.Start {
		cost += intactRowsJoinCost
	}
	if !e.sharesRun(later) || e.listStart != later.listStart || e.IsUncertain != later.IsUncertain {
		cost += impreciseJoinCost
	}
	return cost
}

// joinExtents sorts list, and makes the cheapest joins up to maxCost until maxCount extents remain. It joins those that
// follow each other among their kind.
func joinExtents(list []extent, maxCount int, maxCost int64) []extent {
	slices.SortStableFunc(list, func(a, b extent) int { return cmp.Compare(a.Start, b.Start) })
	if len(list) <= maxCount {
		return list
	}
	type candidate struct {
		index int
		cost  int64
	}
	var candidates []candidate
	lastIndexes := map[extentKind]int{}
	for index := range list {
		kind := list[index].getKind()
		if last, found := lastIndexes[kind]; found && list[last].getJoinCost(&list[index]) <= maxCost {
			candidates = append(candidates, candidate{index, list[last].getJoinCost(&list[index])})
		}
		lastIndexes[kind] = index
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	isJoined := make([]bool, len(list))
	for _, chosen := range candidates[:min(len(list)-maxCount, len(candidates))] {
		isJoined[chosen.index] = true
	}
	kept := list[:0]
	for index, next := range list {
		if isJoined[index] {
			kept[lastIndexes[next.getKind()]].join(&next)
		} else {
			lastIndexes[next.getKind()], kept = len(kept), append(kept, next)
		}
	}
	return kept
}

// compactExtents joins the extents of list that are close, and then any beyond maxCount.
func compactExtents(list []extent, maxCount int) []extent {
	return joinExtents(joinExtents(list, 0, protocol.MaxExtentDistanceMs), maxCount, anyJoinCost)
}

// addRowExtents adds the samples of row, which has index in f, to list.
func addRowExtents(list []extent, f *file, index uint64, row *Row, maxCount int) []extent {
	if !row.IsBelowFloor {
		list = addRowExtent(list, f, index, row, false)
	}
	if row.IsBelowFloor || len(row.Refused) > 0 {
		list = addRowExtent(list, f, index, row, true)
	}
	if len(list) > maxCount {
		list = joinExtents(list, maxCount, anyJoinCost)
	}
	return list
}

// addRowExtent adds either the refused samples of row or the others.
func addRowExtent(list []extent, f *file, index uint64, row *Row, isRefused bool) []extent {
	var target *extent
	refused, rangeStart := row.Refused, -1
	absent := make(rangeset.Set, 0, protocol.MaxChannelRangeCount)
	// The last iteration ends the last range of channels.
	for channel := range len(row.Qualities) + 1 {
		isTagged := len(refused) > 0 && refused[0] == channel
		if isTagged {
			refused = refused[1:]
		}
		if channel < len(row.Qualities) && row.Qualities[channel] != schema.Absent &&
			(isTagged || row.IsBelowFloor) == isRefused {
			if target == nil {
				list, target = selectRowExtent(list, f, index, row, isRefused)
			}
			target.Ends[f.schema.Channels[channel].Priority] = index + 1
			if rangeStart < 0 {
				rangeStart = channel
			}
			continue
		}
		if channel < len(row.Qualities) && f.schema.Channels[channel].Interval == 0 {
			absent = appendIndex(absent, uint64(channel))
		}
		if rangeStart >= 0 {
			// An empty set stands for all channels.
			if len(target.Channels) > 0 || target.Start == index {
				target.Channels.Add(rangeset.Range{Start: uint64(rangeStart), End: uint64(channel)})
				target.Channels.LimitLength(protocol.MaxChannelRangeCount)
			}
			rangeStart = -1
		}
	}
	if target != nil {
		target.addSparseChannels(absent...)
	}
	return list
}

// appendIndex adds index, which follows all of set.
func appendIndex(set rangeset.Set, index uint64) rangeset.Set {
	if last := len(set) - 1; last >= 0 && set[last].End == index {
		set[last].End++
		return set
	}
	return append(set, rangeset.Range{Start: index, End: index + 1})
}

// selectRowExtent returns the extent that the row continues, or a new one, and adds the row's time to it. Accepted
// samples can continue any, because channels with timestamps of their own can be seconds apart. Refused ones must
// ascend, so that intact rows can narrow the times of a lost one.
func selectRowExtent(list []extent, f *file, index uint64, row *Row, isRefused bool) ([]extent, *extent) {
	added := extent{
		Extent:    protocol.Extent{Start: index, MinMs: row.TimeMs, MaxMs: row.TimeMs, IsRefused: isRefused},
		runNumber: f.run.Number, listStart: f.listStart, rowCount: 1, isProvisional: row.Provisional,
	}
	for position, isLast := len(list)-1, true; position >= 0 && (isLast || !isRefused); position-- {
		target := &list[position]
		if target.IsRefused != isRefused {
			continue
		}
		if target.isProvisional != row.Provisional || isRefused && row.TimeMs < target.MaxMs ||
			target.GetDistanceMs(&added.Extent) > protocol.MaxExtentDistanceMs {
			isLast = false
			continue
		}
		target.addEmptyRows(index)
		target.isUnordered = target.isUnordered || row.TimeMs < target.MaxMs
		target.MinMs, target.MaxMs = min(target.MinMs, row.TimeMs), max(target.MaxMs, row.TimeMs)
		if target.rowCount > 0 {
			target.rowCount++
		}
		for later := position; later < len(list) && !isLast; later++ {
			if !list[later].IsRefused {
				list[later].isUnordered, list[later].rowCount = true, 0
			}
		}
		return list, target
	}
	list = append(list, added)
	return list, &list[len(list)-1]
}

func cloneExtents(list []extent) []extent {
	list = slices.Clone(list)
	for index := range list {
		list[index].Channels = slices.Clone(list[index].Channels)
		list[index].sparseChannels = slices.Clone(list[index].sparseChannels)
	}
	return list
}
