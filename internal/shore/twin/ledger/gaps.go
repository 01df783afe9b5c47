package ledger

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Lists holds the channel lists that the site knows.
type Lists map[schema.Hash]*schema.Schema

// ListMissingTimes returns the times in which the channel called name can lack samples. The pending ones come first.
func (l *Ledger) ListMissingTimes(name string, lists Lists) (times []history.MissingTimes) {
	times = l.appendTimesBeforeFirstRun(nil)
	for index, r := range l.runs {
		for priority := range schema.Priority(schema.PriorityCount) {
			for missing := range r.lanes[priority].missing {
				if !r.hasOnlyStoredTimes(&r.lanes[priority].missing[missing]) {
					times = l.appendTimes(times, rangeID{index, priority, missing}, name, lists, true)
					times = l.appendTimesOfOmittedLists(times, rangeID{index, priority, missing}, name)
				}
			}
		}
		times = l.appendTimesOfUnknownLists(times, index, name, lists)
	}
	slices.SortStableFunc(times, func(a, b history.MissingTimes) int {
		if a.IsLost == b.IsLost {
			return 0
		} else if a.IsLost {
			return 1
		}
		return -1
	})
	return slices.Compact(times)
}

// appendTimesBeforeFirstRun labels the time before the device's first registration and first known row. A disk that was
// replaced before the site heard of it can have had rows then. The runs of earlier releases have no first time.
func (l *Ledger) appendTimesBeforeFirstRun(dst []history.MissingTimes) []history.MissingTimes {
	if len(l.runs) == 0 || l.runs[0].start != (position.Position{Lineage: 1, BootCount: 1}) ||
		l.runs[0].id.IsDerived(l.runs[0].installationID, 1) {
		return dst
	}
	firstMs := l.runs[0].listedMs
	if index := slices.IndexFunc(l.runs, func(r *run) bool { return r.getOldestMs() != 0 }); index >= 0 {
		firstMs = min(firstMs, l.runs[index].getOldestMs())
	}
	return history.AppendUnlessEmpty(dst,
		history.MissingTimes{FirstMs: 1, LastMs: firstMs - 1, IsUncertain: true, IsLabel: true})
}

// rangeID selects an element of lane.missing.
type rangeID struct {
	run      int
	priority schema.Priority
	missing  int
}

// channelRows is one channel's part of a missingRows.
type channelRows struct {
	*missingRows
	run  *run
	lane *lane
	// index is the channel's index in the channel list of the rows, or -1 if that list is unknown.
	index int
	// isIrregular means that the channel has no Interval in that list.
	isIrregular bool
	limit       interval
	// nextRunMs is the first known time of the runs after run, and nextLaneMs that of the lane in them. Either can be
	// 0.
	nextRunMs, nextLaneMs int64
	// laterRuns holds the runs after run, and leastLaterMs their least known time, or 0.
	laterRuns    []*run
	leastLaterMs int64
	// previousRunMs is the last known time of the last run before run that has one, or 0.
	previousRunMs int64
	// latestMs limits the timestamps of run that were not future when the next was listed. It is 0 for the tip.
	latestMs int64
	// hasRoughLosses is Archive.HasRoughLosses, or true for a read.
	hasRoughLosses bool
}

// appendTimes appends the times in which one missing range can have samples of the channel called name.
// If lists is nil, its rows can have any channel.
func (l *Ledger) appendTimes(
	dst []history.MissingTimes, id rangeID, name string, lists Lists, hasRoughLosses bool,
) []history.MissingTimes {
	r := l.runs[id.run]
	c := channelRows{run: r, lane: &r.lanes[id.priority], index: -1, limit: unlimited, hasRoughLosses: hasRoughLosses}
	c.missingRows, c.laterRuns = &c.lane.missing[id.missing], l.runs[id.run+1:]
	list := c.list
	if hash := r.getListHash(c.Start); hash != (schema.Hash{}) || lists == nil {
		list = lists[hash]
	}
	hasUnknownEnd, isInLane := c.End == endless && id.run < len(l.runs)-1 && !c.isArchived, true
	if index, found := findLaneChannel(c.list, id.priority, name); found {
		c.limit = c.limits.get(c.list.LaneIndexes[index])
	}
	framesEndMs := c.limit.afterMs
	if c.lane.end == r.firstIndex {
		framesEndMs = c.lane.oldestMs
	}
	if hasUnknownEnd && framesEndMs != 0 && l.precedesBridge(id.run) {
		// The rows after the lane's frames, and their lists, can be those of a later run.
		dst = history.AppendUnlessEmpty(dst,
			history.MissingTimes{FirstMs: framesEndMs + 1, LastMs: r.newestMs, IsUncertain: true, IsLabel: true})
	}
	if list != nil {
		c.index, isInLane = findLaneChannel(list, id.priority, name)
		c.isIrregular = isInLane && list.Channels[c.index].Interval == 0
		// The unknown rows at the end of a run can have another list, and so a channel that this one lacks.
		_, isListed := list.FindChannel(name)
		if !isInLane && (isListed || !hasUnknownEnd || id.priority != schema.High) {
			return dst
		}
	}
	for next := id.run + 1; next < len(l.runs) && c.nextLaneMs == 0; next++ {
		c.nextRunMs = cmp.Or(c.nextRunMs, l.runs[next].getOldestMs())
		c.nextLaneMs = l.runs[next].lanes[id.priority].oldestMs
	}
	for next := id.run + 1; next < len(l.runs) && hasUnknownEnd && !r.isKept; next++ {
		if oldestMs := l.runs[next].getOldestMs(); oldestMs != 0 {
			c.leastLaterMs = min(cmp.Or(c.leastLaterMs, oldestMs), oldestMs)
		}
	}
	for previous := id.run - 1; previous >= 0 && c.previousRunMs == 0; previous-- {
		c.previousRunMs = l.runs[previous].newestMs
	}
	if id.run < len(l.runs)-1 {
		c.latestMs = l.runs[id.run+1].listedMs + clock.MaxSkew.Milliseconds()
	}
	if !isInLane {
		return c.appendEndTimes(dst, nil)
	}
	// accepted holds the times that can precede those of the run's unknown rows. Refused ones say nothing about that.
	var accepted []history.MissingTimes
	for index := range c.lane.extents {
		extent, count := &c.lane.extents[index], len(dst)
		if id.run >= l.unnumbered.runCount || isAscending(extent) {
			dst = c.appendStatedTimes(dst, extent)
		} else {
			for _, stated := range c.appendStatedTimes(nil, extent) {
				dst = l.unnumbered.appendTimes(dst, stated, id.priority, name)
			}
		}
		if hasUnknownEnd && !extent.IsRefused {
			accepted = append(accepted, dst[count:]...)
		}
	}
	count := len(dst)
	if dst = c.appendImpliedTimes(dst); !hasUnknownEnd {
		return dst
	}
	if c.Start >= r.knownEnd && c.followsOtherColumns(id.priority, lists) {
		return c.appendEndTimes(dst, []history.MissingTimes{{LastMs: r.newestMs}})
	}
	return c.appendEndTimes(dst, append(accepted, dst[count:]...))
}

// appendTimesOfOmittedLists appends the times that a missing range has with any channel list, if it precedes so many
// lists that a protocol.Run can have omitted its own. Those that are not pending only label the gaps of the channel.
func (l *Ledger) appendTimesOfOmittedLists(dst []history.MissingTimes, id rangeID, name string) []history.MissingTimes {
	r := l.runs[id.run]
	first := len(r.lists) - protocol.MaxRunListCount
	if first < 0 || r.lists[first].FirstIndex <= r.lanes[id.priority].missing[id.missing].Start {
		return dst
	}
	for _, times := range l.appendTimes(nil, id, name, nil, true) {
		if times.IsLost || times.IsUncertain {
			times.IsUncertain, times.IsLabel = true, true
		}
		dst = append(dst, times)
	}
	return dst
}

// precedesBridge reports whether a bridge follows l.runs[index] before any run with rows does. The device has then
// not stated which rows are of that run.
func (l *Ledger) precedesBridge(index int) bool {
	later := l.runs[index+1:]
	next := slices.IndexFunc(later, func(r *run) bool { return r.isBridge || r.knownEnd > r.firstIndex })
	return next >= 0 && later[next].isBridge
}

// followsOtherColumns reports whether a list between the lane's last frame and c has other columns in the lane than c.
// c.limit then omits the samples of that list.
func (c *channelRows) followsOtherColumns(priority schema.Priority, lists Lists) bool {
	for _, earlier := range slices.Backward(c.run.lists) {
		if earlier.FirstIndex > c.Start {
			continue
		}
		if list := lists[earlier.SchemaHash]; list != nil && c.list != nil &&
			!list.Lanes[priority].HasSameChannels(&c.list.Lanes[priority]) {
			return true
		}
		if earlier.FirstIndex < c.lane.end {
			break
		}
	}
	return false
}

// findLaneChannel returns the index in list, which can be nil, of the channel called name, if it has priority.
func findLaneChannel(list *schema.Schema, priority schema.Priority, name string) (index int, found bool) {
	if list != nil {
		index, found = list.FindChannel(name)
	}
	return index, found && list.Channels[index].Priority == priority
}

// getAcceptedRows returns the rows of which an accepted sample can be missing.
func (m *missingRows) getAcceptedRows() rangeset.Range {
	if m.hasAcceptedSamples {
		return rangeset.Range{}
	} else if m.hasLastRow {
		return rangeset.Range{Start: m.Start, End: m.End - 1}
	}
	return m.Range
}

// appendStatedTimes appends the times of the samples of extent that c lacks.
func (c *channelRows) appendStatedTimes(dst []history.MissingTimes, extent *protocol.Extent) []history.MissingTimes {
	// A refused sample can have the time of a saved one, so the times must not be just that.
	rows, times := c.Range, history.MissingTimes{FirstMs: extent.MinMs, LastMs: max(extent.MaxMs, extent.MinMs+1)}
	if !extent.IsRefused {
		rows, times = c.getAcceptedRows(), c.limitAcceptedTimes(extent)
	}
	rows = intersect(rows, extent.GetRows())
	if rows.Count() == 0 || c.index >= 0 && len(extent.Channels) > 0 && !extent.Channels.Contains(uint64(c.index)) {
		return dst
	}
	if c.hasRoughLosses && c.isBetweenIntactRows(extent, rows) {
		times.FrameMs = 0
	}
	if c.hasRoughLosses && extent.IsUncertain && !extent.IsRefused {
		dst = c.appendRoughLoss(dst, extent, rows, times)
	} else {
		dst = c.appendExtentTimes(dst, extent, rows, times)
	}
	// Only the next run limits the unknown times of the last rows, and its timestamps do not if they step back.
	if extent.IsUncertain && !extent.IsRefused && rows.End == c.run.knownEnd && c.run.newestMs >= max(c.nextRunMs, 1) {
		dst = c.appendExtentTimes(dst, extent, rows,
			history.MissingTimes{FirstMs: c.run.newestMs + 1, LastMs: c.latestMs, EndsAtSample: true})
		if c.nextLaneMs <= c.run.newestMs {
			dst = c.appendExtentTimes(dst, extent, rows, c.getTimesBeforeNextRun())
		}
	}
	return dst
}

// isBetweenIntactRows reports whether rows are all of a lost extent, and history has the samples of a channel with an
// interval in the rows around it. Whether one is missing between those does not depend on decimation.
func (c *channelRows) isBetweenIntactRows(extent *protocol.Extent, rows rangeset.Range) bool {
	return extent.IsLost && c.index >= 0 && !c.isIrregular && rows == extent.GetRows() &&
		c.limit == interval{extent.MinMs, extent.MaxMs}
}

// appendExtentTimes appends times for the rows of extent, with their reason.
func (c *channelRows) appendExtentTimes(
	dst []history.MissingTimes, extent *protocol.Extent, rows rangeset.Range, times history.MissingTimes,
) []history.MissingTimes {
	if !extent.IsLost {
		return c.appendUnreportedTimes(dst, subtract(rows, c.lane.saved, c.lane.lost), times)
	}
	if c.lane.lost.CountWithin(rows) == 0 {
		return dst
	}
	times.IsLost, times.IsUncertain = true, extent.IsUncertain || extent.IsEstimated || c.isJoined && !extent.IsRefused
	return history.AppendUnlessEmpty(dst, times)
}

// limitAcceptedTimes returns the times of extent between the samples around c.
func (c *channelRows) limitAcceptedTimes(extent *protocol.Extent) history.MissingTimes {
	minMs, maxMs, limit := extent.MinMs, extent.MaxMs, c.limit
	// A short estimated loss is as exact as the samples of its run, among whichever others it lies.
	isShort := c.hasRoughLosses && maxMs-minMs <= protocol.MaxExtentDistanceMs
	isRough := extent.IsUncertain || extent.IsEstimated && extent.IsLost && !isShort
	if c.run.hasEstimatedTimes && !extent.IsEstimated && !extent.IsUncertain {
		// Another copy of the disk has lost the measurement of the clock, and estimated times limit no measured ones.
		limit, isRough = unlimited, true
	}
	// The device can know only the time of a neighbouring row.
	if extent.IsUncertain {
		// A future timestamp of either run must not make all gaps until then lost.
		widenedMs := max(c.run.newestMs, c.nextRunMs-1)
		minMs, maxMs = cmp.Or(limit.afterMs, minMs), max(maxMs, min(widenedMs, cmp.Or(c.latestMs, widenedMs)))
	}
	isOpen := limit.afterMs == 0 || limit.beforeMs == unlimited.beforeMs
	return history.MissingTimes{
		FirstMs: max(minMs, limit.afterMs+1), LastMs: min(maxMs, limit.beforeMs-1), FrameMs: c.frameMs,
		// The times can be those of other runs too, so only an unusual distance between two samples is a gap.
		HasAcceptedSamples: c.run.isBridge || isRough && isOpen,
	}
}

// appendUnreportedTimes appends times for rows, which are neither saved nor reported as lost. They are pending if the
// device's spool has one of them.
func (c *channelRows) appendUnreportedTimes(
	dst []history.MissingTimes, rows rangeset.Set, times history.MissingTimes,
) []history.MissingTimes {
	if len(rows) == 0 {
		return dst
	}
	if rows[0].Start >= c.run.keptEnd {
		times.IsLost, times.IsUncertain = true, true
	}
	return history.AppendUnlessEmpty(dst, times)
}

// appendImpliedTimes appends the times of the rows that a frame has skipped, and that no statement covers.
func (c *channelRows) appendImpliedTimes(dst []history.MissingTimes) []history.MissingTimes {
	rows := c.getAcceptedRows()
	if c.hasAcceptedSamples || c.hasOmissions {
		rows = c.Range
	}
	rows.End = min(rows.End, c.lane.end)
	if c.limit.isEmpty() || c.run.isBridge {
		return dst
	}
	times := history.MissingTimes{
		FirstMs: c.limit.afterMs + 1, LastMs: min(c.limit.beforeMs-1, c.run.newestMs), FrameMs: c.frameMs,
	}
	unstated := subtract(rows, c.run.statedRows, c.lane.saved, c.lane.lost)
	if len(unstated) == 0 {
		return dst
	}
	// No statement will ever say whether the refused samples of destroyed rows lay within these times.
	times.HasAcceptedSamples = unstated[0].Start >= max(c.getAcceptedRows().End, c.run.keptEnd)
	if c.limit.afterMs == 0 && c.run.getOldestMs() == 0 && c.run.newestMs != 0 {
		// An earlier release has not recorded where the run's times begin, so these can include those of other runs.
		times.FirstMs, times.HasAcceptedSamples = c.run.findNewestMsBefore(times.LastMs)+1, true
	} else if c.limit.afterMs == 0 {
		// The device sends a statement with such a frame, which can overtake it.
		times.FirstMs = min(c.estimateFirstTime(), times.LastMs)
		if unstated[0].Start < c.run.keptEnd {
			// A source that catches up can have written any time since the previous run, and an import any earlier one.
			dst = append(dst, history.MissingTimes{
				FirstMs: min(times.FirstMs-history.MaxChannelDelayMs, c.previousRunMs+1), LastMs: times.FirstMs,
				HasAcceptedSamples: true,
			}, history.MissingTimes{FirstMs: 1, LastMs: times.FirstMs, IsUncertain: true, IsLabel: true})
		} else {
			// No statement will replace the estimate, which can include the samples of other runs.
			times.HasAcceptedSamples = true
		}
	}
	return c.appendUnreportedTimes(dst, unstated, times)
}

// estimateFirstTime returns the time at which c begins for a channel without an earlier sample in the run.
func (c *channelRows) estimateFirstTime() int64 {
	firstMs := c.limits.getNewestMs()
	if firstMs == 0 || c.isJoined {
		firstMs = min(c.getRunStartMs(), c.run.listedMs)
	}
	for _, extent := range c.lane.extents {
		if !extent.IsRefused && extent.GetRows().Overlaps(c.Range) {
			firstMs = min(firstMs, extent.MinMs)
		}
	}
	return firstMs
}

// getRunStartMs returns the least timestamp of c.run, or 0. If neither a statement nor a saved frame has covered its
// first row, only the previous run limits that.
func (c *channelRows) getRunStartMs() int64 {
	r := c.run
	if c.previousRunMs == 0 || r.statedRows.Contains(r.firstIndex) ||
		slices.ContainsFunc(r.lanes[:], func(l lane) bool { return l.saved.Contains(r.firstIndex) }) {
		return r.getOldestMs()
	}
	return min(r.getOldestMs(), c.previousRunMs+1)
}

// findNewestMsBefore returns the newestMs of the last ancestor of r that has one below limitMs, or else limitMs-1.
func (r *run) findNewestMsBefore(limitMs int64) int64 {
	for earlier := r.parent; earlier != nil; earlier = earlier.parent {
		if earlier.newestMs != 0 && earlier.newestMs < limitMs {
			return earlier.newestMs
		}
	}
	return limitMs - 1
}

// findNewestMs returns the newestMs of r or of its last ancestor with one, or 0. r can be nil.
func (r *run) findNewestMs() int64 {
	for ; r != nil; r = r.parent {
		if r.newestMs != 0 {
			return r.newestMs
		}
	}
	return 0
}

// findMeasuredRun returns r or its last ancestor that is no bridge and has times, none of them estimated, or nil.
func (r *run) findMeasuredRun() *run {
	for r != nil && (r.isBridge || r.hasEstimatedTimes || r.newestMs == 0) {
		r = r.parent
	}
	return r
}

// GetLastTimes returns the last accepted timestamp in history of the channel called name and of its lane. Either is 0
// if it is unknown.
func (l Lane) GetLastTimes(priority schema.Priority, name string) (channelMs, laneMs int64) {
	for r := l.ledger.getTip(); r != nil && channelMs == 0; r = r.parent {
		target := &r.lanes[priority]
		if len(target.missing) == 0 || target.missing[len(target.missing)-1].End < r.knownEnd {
			// The device has sent the last rows of this run.
			return r.newestMs, cmp.Or(laneMs, r.newestMs)
		}
		last := &target.missing[len(target.missing)-1]
		if index, found := findLaneChannel(last.list, priority, name); found {
			channelMs = last.limits.get(last.list.LaneIndexes[index]).afterMs
		}
		laneMs = cmp.Or(laneMs, last.limits.getNewestMs())
	}
	return channelMs, laneMs
}
