package twin

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// earlierRunClockError stands for the ClockErrorMs that backfill does not state. It covers the minute by which the wall
// clock behind an accepted timestamp can lead, clock.MaxSkew and the link's round trip.
const earlierRunClockError = 65 * time.Second

// adoptEarlierRunSamples makes live each channel's last sample in w.rows, the frame in payload, if it is backfill of an
// ended start and certainly fresh. No later start resumes with that sample.
func (w *worker) adoptEarlierRunSamples(device *deviceState, source *segment, payload []byte, result *outcome) {
	priority := source.span.Priority
	target, listed := &device.lanes[priority], &device.info.Schema.Lanes[priority]
	if !source.span.IsBackfill || !source.boot.IsBefore(device.getOwnerStart()) || target.Shed {
		return
	}
	// decodeFrame has split the same payload without an error.
	tags, _, _ := source.span.SplitPayload(payload)
	update := LaneUpdate{Device: device.info, Priority: priority, Parameters: schema.Parameters{
		Level: target.Level, Decimated: target.Decimated, Overrides: target.overrides, Skip: schema.SkipInterruption,
		ClockErrorMs: uint32((earlierRunClockError + listed.TimeResolution).Milliseconds()),
	}}
	live := &update.Rows
	live.Width = len(listed.Channels)
	for sentColumn := range source.span.GetChannels() {
		sent := &source.span.GetChannels()[sentColumn]
		index, found := device.info.Schema.FindChannel(sent.Name)
		if !found || device.info.Schema.Channels[index].Priority != priority {
			continue
		}
		channel, column := &device.info.Schema.Channels[index], device.info.Schema.LaneIndexes[index]
		row := findLastUntaggedRow(&w.rows, sentColumn, tags)
		if row < 0 || !channel.CanHoldValueOf(sent) {
			continue
		}
		timeMs, cell, current := w.rows.Times[row], row*w.rows.Width+sentColumn, &target.values[column]
		next := Value{
			Value: w.rows.Values[cell], Bound: w.rows.Bounds[cell], Quality: w.rows.Qualities[cell], AsOfMs: timeMs,
			OriginMs: update.GetOriginMs(timeMs, w.site.timeMs),
		}
		// Until a stream has a value, an earlier epoch can have served later ones.
		if current.Quality == schema.Absent || timeMs <= current.AsOfMs || clock.IsFuture(timeMs, w.site.timeMs) ||
			next.Bound > channel.Bound ||
			next.GetFreshDuration(channel.StaleAfter(schema.DefaultLagLimits()), w.site.timeMs) == 0 {
			continue
		}
		*current, target.newestMs, target.isChanged = next, max(target.newestMs, timeMs), true
		if !slices.Contains(live.Times, timeMs) {
			live.AppendRow(timeMs)
			live.Bounds = append(live.Bounds, make([]float64, live.Width)...)
		}
		cell = slices.Index(live.Times, timeMs)*live.Width + column
		live.Qualities[cell], live.Values[cell], live.Bounds[cell] = next.Quality, next.Value, next.Bound
	}
	if len(live.Times) > 0 {
		result.update = update
		device.alarms.FollowValues(alarmStreams{device}, priority, w.site.timeMs)
	}
}

// findLastUntaggedRow returns the last row without a tag that has a sample in column, or -1.
func findLastUntaggedRow(rows *schema.RowTable, column int, tags []protocol.RowTag) int {
	row := len(rows.Times) - 1
	for ; row >= 0; row-- {
		if last := len(tags) - 1; last >= 0 && tags[last].Row == uint64(row) {
			tags = tags[:last]
		} else if rows.Qualities[row*rows.Width+column] != schema.Absent {
			break
		}
	}
	return row
}
