package history

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

const (
	// maxRangeCount limits the ranges of MissingRows, each of which takes 24 bytes per channel.
	maxRangeCount = 32
	// maxLossCount limits its reports of losses.
	maxLossCount = 64
)

// MissingRows gives times to the positions of one lane that no complete frame has covered. Positions alone decide which
// rows are missing, and a position.Ledger whether they are pending or lost. The times are those of each channel's
// neighbouring samples in the order of positions; see journal/row-positions.md. The zero value is empty.
type MissingRows struct {
	// ranges ascends by the end of its rows.
	ranges []missingRange
	// end follows the rows of all frames. lastMs holds the time of each channel's last sample before it, or 0, and is
	// indexed like the lane's channels in schema.
	end    position.Position
	schema *schema.Schema
	lastMs []int64
	// losses holds the reports that overlap ranges, or extend past end.
	losses []Loss
}

// missingRange is consecutive rows, of which history has some samples or none.
type missingRange struct {
	rows   position.Range
	schema *schema.Schema
	// columns is indexed like the lane's channels in schema.
	columns []neighbours
	// frameMs is the most by which one of its decimated frames advanced the lane, or 0 if it has other frames.
	frameMs int64
	// savedMs is the cluster time of its last frame.
	savedMs int64
	isLost  bool
}

// neighbours holds the times between which a channel can lack samples.
type neighbours struct {
	afterMs, beforeMs int64
	// hasPrevious means that afterMs is of a sample before the range. Otherwise it is of the first one in it, or 0.
	hasPrevious bool
}

// Loss is a device's report that its spool lacks Rows, whose times lie from FromMs to ToMs, inclusive.
type Loss struct {
	Rows         position.Range
	FromMs, ToMs int64
}

// Frame is a saved frame of a lane.
type Frame struct {
	position.Frame
	Span *Span
	Rows *schema.RowTable
	Tags []protocol.RowTag
	// IsDecimated means that the frame lacks only samples of its own interval.
	IsDecimated bool
	// SavedMs is cluster time.
	SavedMs int64
}

// findSampleTime returns the time of the first or the last sample of column, or 0. A tagged row has a timestamp that
// is out of order, unless it is only an estimate.
func (f *Frame) findSampleTime(column int, isLast bool) int64 {
	for count := range len(f.Rows.Times) {
		row := count
		if isLast {
			row = len(f.Rows.Times) - 1 - count
		}
		if f.hasSampleInOrder(row, column) {
			return f.Rows.Times[row]
		}
	}
	return 0
}

func (f *Frame) hasSampleInOrder(row, column int) bool {
	return f.Rows.Qualities[row*f.Rows.Width+column] != schema.Absent && !f.isRefused(row)
}

func (f *Frame) isRefused(row int) bool {
	index, found := slices.BinarySearchFunc(f.Tags, row, func(tag protocol.RowTag, row int) int {
		return int(tag.Row) - row
	})
	return found && !f.Tags[index].IsTimeEstimated
}

// findChannelTime is findSampleTime for the channel at column of the lane in channels.
func (f *Frame) findChannelTime(channels *schema.Schema, column int, isLast bool) int64 {
	if column, found := convertColumn(column, channels, f.Span.Schema, f.Span.Priority); found {
		return f.findSampleTime(column, isLast)
	}
	return 0
}

// getNewestMs returns the latest time that is in order, or 0.
func (f *Frame) getNewestMs() (newestMs int64) {
	for row, timeMs := range f.Rows.Times {
		if !f.isRefused(row) {
			newestMs = max(newestMs, timeMs)
		}
	}
	return newestMs
}

// convertColumn returns the index that the channel at column of a lane in source has in that lane of target.
func convertColumn(column int, source, target *schema.Schema, priority schema.Priority) (int, bool) {
	if source == target {
		return column, true
	}
	return findColumn(target, priority, source.Lanes[priority].Channels[column].Name)
}

// IsEmpty reports whether no row is known to be missing.
func (m *MissingRows) IsEmpty() bool { return len(m.ranges) == 0 && len(m.losses) == 0 }

// AddFrame accounts for frame. Call Writer.UpdateMissingRows next.
func (m *MissingRows) AddFrame(frame *Frame) {
	if frame.IsComplete {
		m.removeRows(frame)
	}
	for index := 0; frame.IsBackfill && index < len(m.ranges) && !frame.Start.IsBefore(m.ranges[index].rows.End); index++ {
		m.ranges[index].limitTimes(frame)
	}
	if frame.End.IsBefore(m.end) {
		return
	}
	if !frame.IsComplete || m.end.IsBefore(frame.Start) {
		m.addRows(frame)
	}
	m.end = frame.End
	if m.schema != frame.Span.Schema {
		m.lastMs = m.listLastTimes(frame.Span.Schema, frame.Span.Priority)
		m.schema = frame.Span.Schema
	}
	for column := range m.lastMs {
		if timeMs := frame.findSampleTime(column, true); timeMs != 0 {
			m.lastMs[column] = timeMs
		}
	}
}

// listLastTimes returns a copy of lastMs for the lane's channels in channels.
func (m *MissingRows) listLastTimes(channels *schema.Schema, priority schema.Priority) []int64 {
	timesMs := make([]int64, len(channels.Lanes[priority].Channels))
	for column := 0; column < len(timesMs) && m.schema != nil; column++ {
		if previous, found := convertColumn(column, channels, m.schema, priority); found {
			timesMs[column] = m.lastMs[previous]
		}
	}
	return timesMs
}

// addRows adds the rows from end on that frame leaves missing.
func (m *MissingRows) addRows(frame *Frame) {
	rows, frameMs := position.Range{Start: m.end, End: frame.End}, int64(0)
	if frame.IsComplete {
		rows.End = frame.Start
	} else if frame.IsDecimated && frame.Start == m.end && m.schema == frame.Span.Schema {
		frameMs = max(frame.getNewestMs()-slices.Max(m.lastMs), 1)
	}
	if count := len(m.ranges); count > 0 && !frame.IsComplete && m.end.SharesBoot(frame.End) {
		last := &m.ranges[count-1]
		if last.rows.End == m.end && last.schema == frame.Span.Schema && !last.isLost &&
			(rows.IsEmpty() || (last.frameMs > 0) == (frameMs > 0)) {
			last.rows.End, last.frameMs = rows.End, max(last.frameMs, frameMs)
			last.extend(frame, false)
			return
		}
	}
	if rows.IsEmpty() {
		return
	}
	// The missing rows of an earlier start can have its channels.
	for _, channels := range slices.Compact([]*schema.Schema{m.schema, frame.Span.Schema}) {
		if channels == nil {
			continue
		}
		added := missingRange{rows: rows, schema: channels, frameMs: frameMs}
		for _, timeMs := range m.listLastTimes(channels, frame.Span.Priority) {
			added.columns = append(added.columns, neighbours{timeMs, timeMs, timeMs != 0})
		}
		added.extend(frame, frame.IsComplete || !m.end.SharesBoot(frame.End))
		m.ranges = append(m.ranges, added)
	}
}

// extend makes r end at frame. A live frame that is not complete has each channel's last sample of its start, so a
// channel without one lacks nothing, unless mayLackAny.
func (r *missingRange) extend(frame *Frame, mayLackAny bool) {
	r.savedMs = frame.SavedMs
	newestMs := frame.getNewestMs()
	for column := range r.columns {
		times := &r.columns[column]
		if times.afterMs == 0 {
			times.afterMs = frame.findChannelTime(r.schema, column, false)
		}
		if timeMs := frame.findChannelTime(r.schema, column, !frame.IsComplete); timeMs != 0 {
			times.beforeMs = timeMs
		} else if mayLackAny {
			times.beforeMs = newestMs
		}
	}
}

// removeRows removes the rows of a complete frame. Its samples become the neighbours of those that remain.
func (m *MissingRows) removeRows(frame *Frame) {
	for index := len(m.ranges) - 1; index >= 0 && frame.Start.IsBefore(m.ranges[index].rows.End); index-- {
		r := m.ranges[index]
		if !r.rows.Overlaps(frame.Range) {
			continue
		}
		var remaining []missingRange
		if r.rows.Start.IsBefore(frame.Start) {
			remaining = append(remaining, r.cutBefore(frame))
		}
		if frame.End.IsBefore(r.rows.End) {
			r.rows.Start = frame.End
			for column := range r.columns {
				if timeMs := frame.findChannelTime(r.schema, column, true); timeMs != 0 {
					r.columns[column].afterMs, r.columns[column].hasPrevious = timeMs, true
				}
			}
			remaining = append(remaining, r)
		}
		m.ranges = slices.Replace(m.ranges, index, index+1, remaining...)
	}
	slices.SortStableFunc(m.ranges, func(a, b missingRange) int { return a.rows.End.Compare(b.rows.End) })
}

// cutBefore returns the part of r that precedes frame.
func (r missingRange) cutBefore(frame *Frame) missingRange {
	r.rows.End, r.columns = frame.Start, slices.Clone(r.columns)
	newestMs := frame.getNewestMs()
	for column := range r.columns {
		times := &r.columns[column]
		if timeMs := frame.findChannelTime(r.schema, column, false); timeMs != 0 {
			times.beforeMs = timeMs
		} else if newestMs > times.afterMs && times.beforeMs != times.afterMs {
			times.beforeMs = min(r.getBeforeMs(column), newestMs)
		}
		if !times.hasPrevious {
			times.afterMs = min(times.afterMs, times.beforeMs)
		}
	}
	return r
}

// getBeforeMs returns a time that follows the missing samples of column. If the device's clock has stepped back among
// them, all that is known is that none was in the future when the next frame was saved.
func (r *missingRange) getBeforeMs(column int) int64 {
	if times := r.columns[column]; times.beforeMs >= times.afterMs {
		return times.beforeMs
	}
	return r.savedMs + clock.MaxSkew.Milliseconds()
}

// limitTimes ends a range in which the clock has stepped back at the first sample of frame that is later than its
// start. frame follows r, so the time from then on has samples again.
func (r *missingRange) limitTimes(frame *Frame) {
	for column := range r.columns {
		times := &r.columns[column]
		if times.beforeMs >= times.afterMs {
			continue
		}
		source, found := convertColumn(column, r.schema, frame.Span.Schema, frame.Span.Priority)
		for row, timeMs := range frame.Rows.Times {
			if timeMs > times.afterMs && (!found || frame.hasSampleInOrder(row, source)) {
				times.beforeMs = min(timeMs, max(r.getBeforeMs(column), times.afterMs))
				break
			}
		}
	}
}

// AddLoss notes the times of lost rows. Call Writer.UpdateMissingRows next.
func (m *MissingRows) AddLoss(loss Loss) {
	// A device reports a loss again once it has grown.
	m.losses = append(slices.DeleteFunc(m.losses, func(other Loss) bool {
		return other.Rows.Intersect(loss.Rows) == other.Rows
	}), loss)
	slices.SortStableFunc(m.losses, func(a, b Loss) int { return a.Rows.End.Compare(b.Rows.End) })
	if len(m.losses) > maxLossCount {
		// The rows stay lost in the ledger, and read as pending until backfill has reached them.
		m.losses = slices.Delete(m.losses, maxLossCount/2, maxLossCount/2+1)
	}
}

// UpdateMissingRows brings missing in line with the lane's ledger. Beyond maxRangeCount, it moves lost ranges to the
// Store and then joins pending ones.
func (w *Writer) UpdateMissingRows(
	device string, priority schema.Priority, missing *MissingRows, ledger *position.Ledger,
) {
	for index := len(missing.ranges) - 1; index >= 0; index-- {
		switch r := &missing.ranges[index]; {
		case r.isLost || ledger.HasPending(r.rows):
		case ledger.HasLost(r.rows):
			r.isLost = true
		default:
			missing.ranges = slices.Delete(missing.ranges, index, index+1)
		}
	}
	for range len(missing.ranges) - maxRangeCount {
		index := slices.IndexFunc(missing.ranges, func(r missingRange) bool { return r.isLost })
		if index < 0 {
			missing.joinClosestRanges()
			continue
		}
		r := &missing.ranges[index]
		for column, channel := range r.schema.Lanes[priority].Channels {
			for _, lost := range missing.appendTimes(nil, r, column, 0) {
				w.writeLostTimes(device, channel.Name, lost)
			}
		}
		missing.ranges = slices.Delete(missing.ranges, index, index+1)
	}
	missing.losses = slices.DeleteFunc(missing.losses, func(loss Loss) bool {
		return !missing.end.IsBefore(loss.Rows.End) &&
			!slices.ContainsFunc(missing.ranges, func(r missingRange) bool { return r.rows.Overlaps(loss.Rows) })
	})
}

// joinClosestRanges joins the two neighbouring ranges of one start that have the fewest rows between them. Those rows
// then read as missing too, until backfill has passed them.
func (m *MissingRows) joinClosestRanges() {
	closest, closestCount := 0, uint64(math.MaxUint64)
	for index := 1; index < len(m.ranges); index++ {
		earlier, later := &m.ranges[index-1], &m.ranges[index]
		count := later.rows.Start.Index - earlier.rows.End.Index
		if !earlier.rows.End.SharesBoot(later.rows.Start) {
			count = math.MaxUint64 - 1
		}
		if earlier.schema == later.schema && count < closestCount {
			closest, closestCount = index, count
		}
	}
	if closest == 0 {
		return
	}
	earlier, later := &m.ranges[closest-1], &m.ranges[closest]
	for column, first := range earlier.columns {
		first.beforeMs = earlier.getBeforeMs(column)
		if second := &later.columns[column]; second.afterMs == second.beforeMs && first.afterMs != 0 {
			*second = first
		} else if first.afterMs != 0 && (first.afterMs < first.beforeMs || !first.hasPrevious) {
			beforeMs := max(first.beforeMs, later.getBeforeMs(column))
			*second = neighbours{min(first.afterMs, second.afterMs), beforeMs, first.hasPrevious}
		}
	}
	later.rows.Start = position.Min(earlier.rows.Start, later.rows.Start)
	if earlier.frameMs == 0 || later.frameMs != 0 && earlier.frameMs > later.frameMs {
		later.frameMs = earlier.frameMs
	}
	m.ranges = slices.Delete(m.ranges, closest-1, closest)
}

// Expire forgets the losses that precede horizonMs.
func (m *MissingRows) Expire(horizonMs int64) {
	m.ranges = slices.DeleteFunc(m.ranges, func(r missingRange) bool { return r.isLost && r.savedMs < horizonMs })
	m.losses = slices.DeleteFunc(m.losses, func(loss Loss) bool { return loss.ToMs < horizonMs })
}

// AppendTimes appends the times in which channel can lack samples. priority is that of m's lane, and
// checkpointMs a time at or before that of the device's first pending row, or 0.
func (m *MissingRows) AppendTimes(
	dst []MissingTimes, priority schema.Priority, channel *schema.Channel, checkpointMs int64,
) []MissingTimes {
	for index := range m.ranges {
		if column, found := findColumn(m.ranges[index].schema, priority, channel.Name); found {
			dst = m.appendTimes(dst, &m.ranges[index], column, checkpointMs)
		}
	}
	lastMs, isInLane := int64(0), channel.Priority == priority
	if m.schema != nil {
		if column, found := findColumn(m.schema, priority, channel.Name); found {
			lastMs, isInLane = m.lastMs[column], true
		}
	}
	for _, loss := range m.losses {
		if isInLane && m.end.IsBefore(loss.Rows.End) {
			dst = appendUnlessEmpty(dst, MissingTimes{FirstMs: max(loss.FromMs, lastMs+1), LastMs: loss.ToMs, IsLost: true})
		}
	}
	return dst
}

// appendTimes appends the times of one column of r. Until backfill has reached a loss in a pending range, the times of
// its report divide that range.
func (m *MissingRows) appendTimes(dst []MissingTimes, r *missingRange, column int, checkpointMs int64) []MissingTimes {
	times := r.columns[column]
	if !times.hasPrevious {
		dst = m.appendLeadingTimes(dst, r, cmp.Or(times.afterMs, times.beforeMs, r.savedMs), checkpointMs)
	}
	if times.afterMs == 0 {
		return dst
	}
	rest := MissingTimes{times.afterMs + 1, r.getBeforeMs(column) - 1, r.frameMs, r.isLost}
	for _, loss := range m.losses {
		lost := MissingTimes{max(loss.FromMs, rest.FirstMs), min(loss.ToMs, rest.LastMs), r.frameMs, true}
		if !r.rows.Start.IsBefore(loss.Rows.Start) {
			lost.FirstMs = rest.FirstMs
		}
		if !r.isLost && loss.Rows.Overlaps(r.rows) && lost.FirstMs <= lost.LastMs {
			dst = append(appendUnlessEmpty(dst, MissingTimes{rest.FirstMs, lost.FirstMs - 1, r.frameMs, false}), lost)
			rest.FirstMs = lost.LastMs + 1
		}
	}
	return appendUnlessEmpty(dst, rest)
}

// appendLeadingTimes appends the times of r before a channel's first sample, at firstMs. No sample tells when they
// start, but the device's reports do.
func (m *MissingRows) appendLeadingTimes(dst []MissingTimes, r *missingRange, firstMs, checkpointMs int64) []MissingTimes {
	pendingMs := checkpointMs
	for _, loss := range m.losses {
		if loss.Rows.Overlaps(r.rows) && loss.FromMs > 0 {
			dst = appendUnlessEmpty(dst, MissingTimes{FirstMs: loss.FromMs, LastMs: min(loss.ToMs, firstMs-1), IsLost: true})
			if !r.rows.Start.IsBefore(loss.Rows.Start) {
				pendingMs = loss.ToMs + 1
			}
		}
	}
	// A channel's first sample is an event, so decimation has skipped none before it.
	if r.isLost || pendingMs == 0 || r.frameMs > 0 {
		return dst
	}
	return appendUnlessEmpty(dst, MissingTimes{FirstMs: pendingMs, LastMs: firstMs - 1})
}

func appendUnlessEmpty(dst []MissingTimes, times MissingTimes) []MissingTimes {
	if times.FirstMs > times.LastMs {
		return dst
	}
	return append(dst, times)
}
