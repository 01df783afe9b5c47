package legacy

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

const (
	// maxRangeCount limits the ranges of MissingRows, each of which takes 32 bytes per channel.
	maxRangeCount = 32
	// maxLossCount is the number of its reports of losses from which those of adjacent rows are joined.
	maxLossCount = 64
)

// MissingRows gives times to the positions of one lane that no complete frame has covered. Positions alone decide which
// rows are missing, and a Ledger whether they are pending or lost. The times are those of each channel's
// neighbouring samples in the order of positions; see journal/decisions/row-positions.md. The zero value is empty.
type MissingRows struct {
	// ranges ascends by the end of its rows.
	ranges []missingRange
	// end follows the rows of all frames. lastMs holds the time of each channel's last sample before it, or 0, and is
	// indexed like the lane's channels in schema.
	end    position.Position
	schema *schema.Schema
	lastMs []int64
	// plausibleMs is the lane's last time that was not in the future when it was saved, if only such times follow it.
	// Otherwise it is 0.
	plausibleMs int64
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
	// plausibleMs is the MissingRows.plausibleMs of the rows before it.
	plausibleMs int64
	// start describes the start of the device that lies within rows, if there is one.
	start protocol.StartTimes
	// cleanFromCount is the Frame.CleanFromCount of the start in which rows ends.
	cleanFromCount uint64
	// hasSamples means that history can have samples between the neighbours.
	hasSamples, isLost bool
	// hasAcceptedSamples means that its frames have omitted only samples with refused timestamps.
	hasAcceptedSamples bool
}

// neighbours holds the times between which a channel can lack samples.
type neighbours struct {
	// beforeMs is below afterMs if it is unknown, or if the device's clock has stepped back.
	afterMs, beforeMs int64
	// hasPrevious means that afterMs is of a sample before the range. Otherwise it is of the first one in it, or 0.
	hasPrevious bool
	// joinedMs is the lane's last time before the range, or 1, if the channel was not in the lane then, else 0.
	// Its former lane decides whether it has lost samples up to then.
	joinedMs int64
}

// Loss is a device's report that its spool lacks Rows, whose times lie from FromMs to ToMs, inclusive.
type Loss struct {
	Rows         position.Range
	FromMs, ToMs int64
}

// IsEmpty reports whether no row is known to be missing.
func (m *MissingRows) IsEmpty() bool { return len(m.ranges) == 0 && len(m.losses) == 0 }

// AddFrame accounts for frame. Call UpdateMissingRows next.
func (m *MissingRows) AddFrame(frame *Frame) {
	isOvertaken := frame.End.IsBefore(m.end) && !frame.IsInferred
	if frame.IsComplete || isOvertaken && !frame.OmitsSamples && !frame.IsEmpty() {
		m.removeRows(frame)
	} else if isOvertaken {
		m.addOvertakenSamples(frame)
	}
	if frame.End.IsBefore(m.end) {
		return
	}
	if !frame.IsComplete || m.end.IsBefore(frame.Start) {
		m.addRows(frame)
	}
	m.end, m.plausibleMs = frame.End, frame.findPlausibleTime(m.plausibleMs, m.getNewestMs())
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

// addOvertakenSamples accounts for a live frame that lacks samples, and that arrives after one with later rows.
func (m *MissingRows) addOvertakenSamples(frame *Frame) {
	for index := range m.ranges {
		if r := &m.ranges[index]; r.rows.Start.IsBefore(frame.End) && frame.Start.IsBefore(r.rows.End) {
			r.hasSamples = true
		}
	}
}

// getNewestMs returns the latest of lastMs, or 0.
func (m *MissingRows) getNewestMs() int64 {
	if len(m.lastMs) == 0 {
		return 0
	}
	return slices.Max(m.lastMs)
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
	rows, frameMs := position.Range{Start: m.end, End: frame.Start}, int64(0)
	hasAcceptedSamples := frame.OmitsSamples && !frame.IsDecimated && !frame.FollowsSkip && frame.Start == m.end
	if frame.OmitsSamples {
		rows.End = frame.End
		if frame.IsDecimated && !frame.FollowsSkip && frame.Start == m.end && m.schema == frame.Span.Schema {
			frameMs = max(frame.getNewestMs()-m.getNewestMs(), 1)
		}
	}
	if count := len(m.ranges); count > 0 && m.end.SharesBoot(frame.End) {
		last := &m.ranges[count-1]
		// Decimated frames stay apart from others, so that they keep their frameMs.
		isAlike := rows.IsEmpty() || last.hasSamples && (last.frameMs > 0) == (frameMs > 0)
		switch canExtend := last.schema == frame.Span.Schema && m.schema == last.schema && !last.isLost; {
		case canExtend && frame.OmitsSamples && last.rows.End == m.end && isAlike:
			last.rows.End, last.frameMs = rows.End, max(last.frameMs, frameMs)
			last.hasAcceptedSamples = last.hasAcceptedSamples && hasAcceptedSamples
			last.extend(frame, false)
			return
		case canExtend && rows.IsEmpty() && last.frameMs == 0:
			last.addResumedSamples(frame, m.lastMs)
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
		added := missingRange{
			rows: rows, schema: channels, frameMs: frameMs, plausibleMs: m.plausibleMs,
			hasAcceptedSamples: hasAcceptedSamples, cleanFromCount: frame.CleanFromCount,
		}
		if channels != frame.Span.Schema && rows.Start.IsBefore(frame.ListStart) {
			added.rows.End = position.Min(rows.End, frame.ListStart)
		}
		if !m.end.SharesBoot(frame.End) {
			added.start = frame.StartTimes
		}
		for column, timeMs := range m.listLastTimes(channels, frame.Span.Priority) {
			// A channel that is new to the lane lacks nothing before its live value, or else the lane's last sample.
			var joinedMs int64
			if timeMs == 0 && !m.end.SharesBoot(frame.End) {
				joinedMs = max(m.getNewestMs(), 1)
				timeMs = cmp.Or(frame.getAsOfMs(channels, column), m.getNewestMs())
			}
			added.columns = append(added.columns, neighbours{timeMs, timeMs, timeMs != 0, joinedMs})
		}
		added.extend(frame, frame.IsComplete || !m.end.SharesBoot(frame.End))
		m.ranges = append(m.ranges, added)
	}
}

// extend makes r end at frame. A live frame that is not complete has each channel's last sample of its start, so a
// channel without one lacks nothing, unless mayLackAny or the lane resumes in further frames, which need not arrive.
func (r *missingRange) extend(frame *Frame, mayLackAny bool) {
	r.savedMs, r.hasSamples = frame.SavedMs, r.hasSamples || frame.OmitsSamples
	newestMs := frame.getNewestMs()
	for column := range r.columns {
		times := &r.columns[column]
		if times.afterMs == 0 {
			times.afterMs = frame.findChannelTime(r.schema, column, false)
		}
		if timeMs := frame.findChannelTime(r.schema, column, frame.OmitsSamples); timeMs != 0 {
			times.beforeMs = timeMs
		} else if mayLackAny {
			times.beforeMs = newestMs
		} else if frame.isPartialResumption() {
			times.beforeMs = 0
		}
	}
}

// addResumedSamples ends r at the samples of frame for the channels that have had none since r began. A lane can
// resume in several frames. lastMs is MissingRows.lastMs.
func (r *missingRange) addResumedSamples(frame *Frame, lastMs []int64) {
	for column := range r.columns {
		times := &r.columns[column]
		hasNoSample := lastMs[column] <= times.afterMs && (times.hasPrevious || times.afterMs == 0)
		if timeMs := frame.findSampleTime(column, false); timeMs != 0 && hasNoSample {
			times.afterMs, times.beforeMs = cmp.Or(times.afterMs, timeMs), timeMs
		}
	}
}

// removeRows removes the rows of a frame that has all their samples, which become the neighbours of the other rows.
func (m *MissingRows) removeRows(frame *Frame) {
	for index := len(m.ranges) - 1; index >= 0 && frame.Start.IsBefore(m.ranges[index].rows.End); index-- {
		r := m.ranges[index]
		if !r.rows.Overlaps(frame.Range) {
			continue
		}
		m.replacePreviousSamples(&r, frame)
		var remaining []missingRange
		if r.rows.Start.IsBefore(frame.Start) {
			remaining = append(remaining, r.cutBefore(frame))
		}
		if frame.End.IsBefore(r.rows.End) {
			r.startAfter(frame)
			remaining = append(remaining, r)
		}
		m.ranges = slices.Replace(m.ranges, index, index+1, remaining...)
	}
	slices.SortStableFunc(m.ranges, func(a, b missingRange) int { return a.rows.End.Compare(b.rows.End) })
	m.addChannels(frame)
	m.addEarlierChannels(frame)
	if frame.IsBackfill {
		m.shortenFormerLists(frame)
	}
}

// addChannels repeats the range that follows frame for the channel list of frame, if that has a channel which no such
// range has. A range starts with the lists on both sides of it, and only backfill shows that of a start in between.
func (m *MissingRows) addChannels(frame *Frame) {
	channels, priority, last := frame.Span.Schema, frame.Span.Priority, -1
	for index := range m.ranges {
		if r := &m.ranges[index]; r.rows.Start == frame.End {
			if last = index; r.schema == channels {
				return
			}
		}
	}
	if last < 0 {
		return
	}
	source, endMs, hasNewChannel := &m.ranges[last], int64(0), false
	for column := range source.columns {
		endMs = max(endMs, source.getBeforeMs(column))
	}
	added := *source
	added.schema, added.columns = channels, make([]neighbours, len(channels.Lanes[priority].Channels))
	for column, channel := range channels.Lanes[priority].Channels {
		afterMs := cmp.Or(frame.findSampleTime(column, true), frame.getNewestMs(), endMs)
		times, isNew := neighbours{afterMs: afterMs, beforeMs: endMs, hasPrevious: true}, true
		for _, r := range m.ranges[:last+1] {
			if other, found := history.FindColumn(
				r.schema,
				priority,
				channel.Name,
			); found &&
				r.rows.Start == frame.End {
				times, isNew = r.columns[other], false
			}
		}
		added.columns[column], hasNewChannel = times, hasNewChannel || isNew
	}
	if hasNewChannel {
		m.ranges = slices.Insert(m.ranges, last+1, added)
	}
}

// replacePreviousSamples makes the samples of frame, which has rows of r, the previous ones of all later rows for the
// channels that have had no sample since r began.
func (m *MissingRows) replacePreviousSamples(r *missingRange, frame *Frame) {
	for column, times := range r.columns {
		timeMs := frame.findChannelTime(r.schema, column, true)
		if !times.hasPrevious || timeMs <= times.afterMs {
			continue
		}
		// The snapshot of an earlier release can have ranges without a last sample.
		if m.schema != nil {
			other, found := convertColumn(column, r.schema, m.schema, frame.Span.Priority)
			if found && m.lastMs[other] == times.afterMs {
				m.lastMs[other] = timeMs
			}
		}
		for _, later := range m.ranges {
			other, found := convertColumn(column, r.schema, later.schema, frame.Span.Priority)
			if !found || later.rows.Start.IsBefore(r.rows.End) || later.columns[other].afterMs != times.afterMs {
				continue
			}
			if later.columns[other].beforeMs == times.afterMs {
				later.columns[other].beforeMs = timeMs
			}
			later.columns[other].afterMs = timeMs
		}
	}
}

// startAfter removes the part of r up to the end of frame.
func (r *missingRange) startAfter(frame *Frame) {
	if r.rows.Start = frame.End; r.rows.Start.SharesBoot(r.rows.End) {
		r.start = protocol.StartTimes{}
	}
	r.plausibleMs = frame.findPlausibleTime(r.plausibleMs, r.getPreviousMs())
	for column := range r.columns {
		times := &r.columns[column]
		timeMs := frame.findChannelTime(r.schema, column, true)
		// The start that wrote the frame had the channel in another lane or not at all, so it lacks nothing up to here.
		if _, found := convertColumn(column, r.schema, frame.Span.Schema, frame.Span.Priority); !found {
			timeMs = min(frame.getNewestMs(), times.beforeMs)
			if times.hasPrevious {
				timeMs = max(timeMs, times.afterMs)
			}
		} else if timeMs != 0 {
			times.joinedMs = 0
		}
		if timeMs != 0 {
			times.afterMs, times.hasPrevious = timeMs, true
		}
	}
}

// cutBefore returns the part of r that precedes frame.
func (r missingRange) cutBefore(frame *Frame) missingRange {
	r.rows.End, r.columns = frame.Start, slices.Clone(r.columns)
	r.cleanFromCount = frame.CleanFromCount
	if r.rows.Start.SharesBoot(r.rows.End) {
		r.start = protocol.StartTimes{}
	}
	oldestMs, newestMs := frame.getOldestMs(), frame.getNewestMs()
	for column := range r.columns {
		times := &r.columns[column]
		_, isInLane := convertColumn(column, r.schema, frame.Span.Schema, frame.Span.Priority)
		switch timeMs := frame.findChannelTime(r.schema, column, false); {
		case timeMs != 0:
			times.beforeMs = timeMs
		case times.beforeMs == times.afterMs:
		case !isInLane && oldestMs != 0:
			// The channel's previous sample can have come through another lane, after these rows.
			times.beforeMs = max(times.afterMs, oldestMs)
		case newestMs > times.afterMs:
			times.beforeMs = min(r.getBeforeMs(column), newestMs)
		case times.hasPrevious:
			// The sample that ended r follows rows that are saved now.
			times.beforeMs = 0
		}
		if !times.hasPrevious {
			times.afterMs = min(times.afterMs, times.beforeMs)
		}
	}
	return r
}

// isUncertain reports whether r spans a crash or the replacement of a spool, which can have destroyed unknown rows.
func (r *missingRange) isUncertain() bool {
	start := r.rows.Start
	return start.BootCount < r.cleanFromCount || 0 < start.Lineage && start.Lineage < r.rows.End.Lineage
}

// isCleanRestart reports whether r has no row, because it ends where a start continues the indexes of a closed spool.
// The ledger takes it for lost if a backfill frame overtakes the report of a later loss.
func (m *MissingRows) isCleanRestart(r *missingRange) bool {
	next := r.rows.Start
	next.BootCount++
	return r.rows.End == next && r.cleanFromCount > 0 && !r.isUncertain() &&
		!slices.ContainsFunc(m.losses, func(loss Loss) bool { return loss.Rows.Overlaps(r.rows) })
}

// getBeforeMs returns a time that follows the missing samples of column. Without a later neighbour, all that
// is known is that none was in the future when the next frame was saved.
func (r *missingRange) getBeforeMs(column int) int64 {
	if times := r.columns[column]; times.beforeMs >= times.afterMs {
		return times.beforeMs
	}
	return r.savedMs + clock.MaxSkew.Milliseconds()
}

// AddLoss notes the times of lost rows. Call UpdateMissingRows next.
func (m *MissingRows) AddLoss(loss Loss) {
	// A device reports a loss again once it has grown.
	m.losses = append(slices.DeleteFunc(m.losses, func(other Loss) bool {
		return other.Rows.Intersect(loss.Rows) == other.Rows && loss.FromMs <= other.FromMs && other.ToMs <= loss.ToMs
	}), loss)
	slices.SortStableFunc(m.losses, func(a, b Loss) int { return a.Rows.End.Compare(b.Rows.End) })
	for index := len(m.losses) - 1; index > 0 && len(m.losses) > maxLossCount; index-- {
		earlier, later := &m.losses[index-1], m.losses[index]
		if !earlier.Rows.End.IsBefore(later.Rows.Start) {
			earlier.Rows.Start, earlier.Rows.End = position.Min(earlier.Rows.Start, later.Rows.Start), later.Rows.End
			earlier.FromMs, earlier.ToMs = min(earlier.FromMs, later.FromMs), max(earlier.ToMs, later.ToMs)
			m.losses = slices.Delete(m.losses, index, index+1)
		}
	}
}

// EndSpool follows the replacement of a spool, which never reports its loss. Only its last checkpoint, at checkpointMs,
// tells when the pending rows before the lane's first sample begin.
func (m *MissingRows) EndSpool(checkpointMs int64) {
	if len(m.ranges) == 0 || checkpointMs == 0 {
		return
	}
	r := &m.ranges[0]
	if !r.isLost && r.getPreviousMs() == 0 && r.canLackLeadingSamples() && checkpointMs <= r.savedMs {
		m.AddLoss(Loss{Rows: r.rows, FromMs: checkpointMs, ToMs: r.savedMs})
	}
}

// SetFirstList gives a lane without frames the channel list of its first rows.
func (m *MissingRows) SetFirstList(channels *schema.Schema, priority schema.Priority) {
	if m.schema == nil {
		m.schema, m.lastMs = channels, make([]int64, len(channels.Lanes[priority].Channels))
	}
}

// EndFormerList follows a checkpoint past lane.ListStart. The channels that have left the lane lack none of its later
// rows, and it may never have another frame.
func (m *MissingRows) EndFormerList(channels *schema.Schema, lane *LaneState) {
	if m.schema == nil || m.schema == channels || !m.end.IsBefore(lane.ListStart) {
		return
	}
	last := missingRange{
		rows: position.Range{Start: m.end, End: lane.ListStart}, schema: m.schema, savedMs: lane.TimeMs,
		cleanFromCount: min(lane.Owner.CleanFromCount, lane.ListStart.BootCount),
	}
	// The rows follow the lane's samples, and the previous checkpoint if it has none.
	earliestMs := cmp.Or(m.getNewestMs(), lane.CheckpointMs)
	for column, timeMs := range m.lastMs {
		times := neighbours{afterMs: timeMs, hasPrevious: timeMs != 0}
		if timeMs == 0 {
			times.joinedMs = earliestMs
		}
		if _, isKept := convertColumn(column, m.schema, channels, lane.Priority); isKept {
			times = neighbours{hasPrevious: true} // The lane's next frame gives it a range with both neighbours.
		}
		last.columns = append(last.columns, times)
	}
	m.ranges = append(m.ranges, last)
	m.lastMs = m.listLastTimes(channels, lane.Priority)
	m.schema = channels
}

// UpdateMissingRows brings missing in line with the lane's ledger. Beyond maxRangeCount, it moves lost ranges to the
// Store and then joins pending ones. lists is LaneState.Lists.
func UpdateMissingRows(
	w *history.Writer,
	device string,
	priority schema.Priority,
	missing *MissingRows,
	ledger *Ledger,
	lists []*schema.Schema,
) {
	for index := len(missing.ranges) - 1; index >= 0; index-- {
		switch r := &missing.ranges[index]; {
		case r.isLost || ledger.hasPending(r.rows):
		case ledger.HasLost(r.rows) && !missing.isCleanRestart(r):
			r.isLost = true
		default:
			writeCrashTimes(w, device, priority, r)
			missing.ranges = slices.Delete(missing.ranges, index, index+1)
		}
	}
	for range len(missing.ranges) - maxRangeCount {
		index := slices.IndexFunc(missing.ranges, func(r missingRange) bool { return r.isLost })
		if index < 0 {
			joinClosestRanges(w, device, priority, missing)
			continue
		}
		r := &missing.ranges[index]
		for column, channel := range r.schema.Lanes[priority].Channels {
			for _, lost := range missing.appendTimes(nil, priority, r, column, 0) {
				w.WriteMissingTimes(device, channel.Name, lost)
			}
		}
		writeLaneLabels(w, device, priority, missing, r, lists)
		missing.ranges = slices.Delete(missing.ranges, index, index+1)
	}
	missing.losses = slices.DeleteFunc(missing.losses, func(loss Loss) bool {
		return !missing.end.IsBefore(loss.Rows.End) &&
			!slices.ContainsFunc(missing.ranges, func(r missingRange) bool { return r.rows.Overlaps(loss.Rows) })
	})
}
