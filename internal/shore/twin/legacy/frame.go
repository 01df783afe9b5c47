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

// Frame is a saved frame of a lane.
type Frame struct {
	position.Frame
	Span *history.Span
	Rows *schema.RowTable
	Tags []protocol.RowTag
	// IsDecimated and FollowsSkip are what a live frame states. OmitsSamples means that it lacks samples of its own
	// rows, because it is decimated or a timestamp was refused.
	IsDecimated, FollowsSkip, OmitsSamples bool
	// LacksSamples is that of schema.FrameRows.
	LacksSamples bool
	// LiveValues is nil unless the frame updates the live values of its lane.
	LiveValues interface{ GetAsOfMs(column int) int64 }
	// StartTimes is the zero value unless the start that sends the frame has also written its rows.
	StartTimes protocol.StartTimes
	// CleanFromCount is the protocol.Register.CleanFromCount of the start that wrote the rows.
	CleanFromCount uint64
	// ListStart is the position from which all rows are known to have the device's present channel list.
	ListStart position.Position
	// SavedMs is cluster time.
	SavedMs int64
}

// isPartialResumption reports whether f can have only some of the samples that its lane resumes with.
func (f *Frame) isPartialResumption() bool { return f.FollowsSkip && f.LacksSamples && f.IsEmpty() }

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

// getAsOfMs returns the time of the live value before f of the channel at column of the lane in channels, or 0.
func (f *Frame) getAsOfMs(channels *schema.Schema, column int) int64 {
	if f.LiveValues == nil || channels != f.Span.Schema {
		return 0
	}
	return f.LiveValues.GetAsOfMs(column)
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

// findPlausibleTime returns the MissingRows.plausibleMs after f, from that before f and the last time before f.
func (f *Frame) findPlausibleTime(plausibleMs, previousMs int64) int64 {
	if newestMs := f.getNewestMs(); newestMs == 0 {
		return plausibleMs
	} else if !clock.IsFuture(newestMs, f.SavedMs) {
		return 0
	}
	for row, timeMs := range slices.Backward(f.Rows.Times) {
		if !f.isRefused(row) && !clock.IsFuture(timeMs, f.SavedMs) {
			return timeMs
		}
	}
	return cmp.Or(plausibleMs, previousMs)
}

// getOldestMs returns the earliest time that is in order, or 0.
func (f *Frame) getOldestMs() (oldestMs int64) {
	for row, timeMs := range f.Rows.Times {
		if !f.isRefused(row) && (oldestMs == 0 || timeMs < oldestMs) {
			oldestMs = timeMs
		}
	}
	return oldestMs
}

// convertColumn returns the index that the channel at column of a lane in source has in that lane of target.
func convertColumn(column int, source, target *schema.Schema, priority schema.Priority) (int, bool) {
	if source == target {
		return column, true
	}
	return history.FindColumn(target, priority, source.Lanes[priority].Channels[column].Name)
}
