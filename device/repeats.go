package device

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// StartSession states that the source has reconnected, and may deliver any row so far again. It has
// no effect without Config.SkipRepeats.
func (d *Device) StartSession() {
	d.update(func(time.Duration) { d.spool.GetRepeatFilter().StartSession() })
}

// HasEarlierSample reports whether an earlier session wrote an equal sample within tolerance of timeMs. It is for a
// source that moves timestamps before it writes them, whose repeats Config.SkipRepeats cannot recognize alone.
// channelIndex is an index of Config.Channels.
func (d *Device) HasEarlierSample(
	channelIndex int, timeMs int64, tolerance time.Duration, quality Quality, value Value,
) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sample := schema.QualifiedValue{Quality: quality, Value: value}
	return !d.isClosed &&
		d.spool.GetRepeatFilter().HasEarlierSample(channelIndex, timeMs, tolerance.Milliseconds(), sample)
}

// ListEarlierTimes returns the times within tolerance of timeMs at which an earlier session wrote an equal sample.
// Unlike HasEarlierSample, it leaves it to the caller to tell a repeat from a return to an earlier value.
func (d *Device) ListEarlierTimes(
	channelIndex int, timeMs int64, tolerance time.Duration, quality Quality, value Value,
) []int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	sample := schema.QualifiedValue{Quality: quality, Value: value}
	return d.spool.GetRepeatFilter().ListEarlierTimes(channelIndex, timeMs, tolerance.Milliseconds(), sample)
}

// GetNewestTimeMs returns the newest accepted timestamp of a channel, also from before Open, or 0 if that is unknown.
func (d *Device) GetNewestTimeMs(channelIndex int) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return 0
	}
	return d.sender.GetNewestTimeMs(channelIndex)
}
