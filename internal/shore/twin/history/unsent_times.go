package history

import (
	"cmp"

	"twinsync.example/twinsync/internal/schema"
)

// MaxChannelDelayMs is how far the timestamps of a channel's skipped samples are taken to trail those of its lane. It
// keeps a channel that stopped long ago from reading as pending ever since.
const MaxChannelDelayMs = 60_000

// LastTimes holds the timestamps of the last sample in history of a channel and of its lane. Either can be 0.
type LastTimes struct{ ChannelMs, LaneMs int64 }

// AppendShedTimes appends the times up to nowMs of the samples of channel that a shed lane leaves in the spool.
// checkpointMs is a time at or before that of the device's first pending row, or 0.
func (l LastTimes) AppendShedTimes(
	dst []MissingTimes,
	channel *schema.Channel,
	checkpointMs, nowMs int64,
) []MissingTimes {
	firstMs := cmp.Or(checkpointMs, nowMs)
	if l.LaneMs != 0 && l.ChannelMs == 0 {
		firstMs = l.LaneMs + 1
	} else if l.LaneMs != 0 {
		firstMs = l.LaneMs - MaxChannelDelayMs
	}
	firstMs = max(firstMs, l.ChannelMs+max(channel.Interval.Milliseconds(), 1))
	return AppendUnlessEmpty(dst, MissingTimes{FirstMs: firstMs, LastMs: nowMs})
}

// AppendLaggingTimes appends the time from a fresh value of channel at asOfMs to nowMs, if the lane trails laterMs, the
// time of later rows in another lane, by enough for a gap.
func (l LastTimes) AppendLaggingTimes(
	dst []MissingTimes, channel *schema.Channel, asOfMs, laterMs, nowMs int64,
) []MissingTimes {
	if laterMs-l.LaneMs <= NewDefinition(channel, 0).gapThresholdMs {
		return dst
	}
	return AppendUnlessEmpty(dst, MissingTimes{FirstMs: asOfMs + 1, LastMs: nowMs, IsLabel: true, IsInTransit: true})
}
