package check

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// laneModes is what a subscription was told about a lane, apart from its bound level.
type laneModes struct{ isDecimated, isShed changes[bool] }

// ObserveShedding records that announcement starts or ends the shedding of its lane.
func (c *Client) ObserveShedding(announcement Announcement, isShed bool) {
	modes := &c.modes[getLaneID(announcement.Device, announcement.Priority)]
	modes.isShed = append(modes.isShed, change[bool]{announcement.EffectiveMs, isShed})
}

// ObserveDecimation records that announcement starts or ends the decimation of its lane.
func (c *Client) ObserveDecimation(announcement Announcement, isDecimated bool) {
	modes := &c.modes[getLaneID(announcement.Device, announcement.Priority)]
	modes.isDecimated = append(modes.isDecimated, change[bool]{announcement.EffectiveMs, isDecimated})
}

// checkDecimation checks the guarantees of decimation for an update that is flagged as decimated, or that skipped
// the readings after c.beforeSkip.
func (c *Client) checkDecimation(stream Stream, sample *Sample) {
	checker, previous := c.checker, &c.beforeSkip
	modes := c.modes[checker.findLane(stream, sample)]
	if sample.IsDecimated && !modes.isDecimated.getValueAt(sample.AsOfMs) {
		checker.reportViolation(&checker.violations.UnannouncedDecimations,
			"%s received %s as of %d as decimated, which was not announced",
			c.name, checker.formatStream(stream), sample.AsOfMs)
	}
	if !c.hasJustSkipped || previous.asOfMs == never ||
		checker.devices[stream.Device].window.Load().isUnordered || wasShed(modes.isShed, previous.asOfMs) {
		return
	}
	if sample.FollowsInterruption {
		checker.interruptionCount.Add(1)
		return
	}
	eventMs, hidesEvent := checker.findEvent(stream, previous.asOfMs, sample.AsOfMs)
	switch {
	case sample.IsDecimated && !hidesEvent:
	case checker.options.WasSpoolReplaced(stream.Device, previous.sampledAtMs, c.cursor.sampledAtMs):
	case sample.IsDecimated:
		checker.reportViolation(&checker.violations.HiddenEvents,
			"%s did not receive from %s the event at %d, which decimation must send",
			c.name, checker.formatStream(stream), eventMs)
	default:
		checker.reportViolation(&checker.violations.UnannouncedDecimations,
			"%s did not receive from %s the readings between %d and %d, and the next value did not say so",
			c.name, checker.formatStream(stream), previous.asOfMs, sample.AsOfMs)
	}
}

// GetSkip returns the time after which the last update that was observed skipped readings, if it did.
func (c *Client) GetSkip() (afterMs int64, exists bool) {
	return c.beforeSkip.asOfMs, c.hasJustSkipped && c.beforeSkip.asOfMs != never
}

// CheckSkippedHistory checks the readings of stream between the live samples at afterMs and at nextMs.
// isReported tells whether history has a sample or a gap at a time. A refused reading that was written before both of
// its accepted neighbours in time, or after both, is out of sequence: no frame can state it before it is backfilled.
func (c *Checker) CheckSkippedHistory(stream Stream, afterMs, nextMs int64, isReported func(timeMs int64) bool) {
	readings := slices.Collect(c.devices[stream.Device].listReadings(stream.Channel, afterMs, nextMs))
	var previousIndex uint32
	for position, skipped := range readings {
		if !skipped.origin.isRefused {
			previousIndex = skipped.origin.index
		}
		if skipped.timeMs == afterMs || skipped.timeMs == nextMs ||
			skipped.origin.index < previousIndex || skipped.origin.index > findAcceptedIndex(readings[position:]) {
			continue
		}
		c.checkedSkipCount.Add(1)
		if !isReported(skipped.timeMs) {
			c.reportViolation(&c.violations.UnreportedSkips, "history of %s has neither a sample nor a gap at %d",
				c.formatStream(stream), skipped.timeMs)
		}
	}
}

// findAcceptedIndex returns the write index of the first of readings that was not refused, or math.MaxUint32.
func findAcceptedIndex(readings []reading) uint32 {
	for _, candidate := range readings {
		if !candidate.origin.isRefused {
			return candidate.origin.index
		}
	}
	return math.MaxUint32
}

// wasShed reports whether the lane was shed at any time from fromMs on.
func wasShed(modes changes[bool], fromMs int64) bool {
	for _, mode := range slices.Backward(modes) {
		if mode.value || mode.effectiveMs < fromMs {
			return mode.value
		}
	}
	return false
}

// findEvent returns the time of the first reading between fromMs and toMs, both exclusive, that
// decimation must not skip.
func (c *Checker) findEvent(stream Stream, fromMs, toMs int64) (timeMs int64, exists bool) {
	channel, thresholds := c.getChannel(stream), c.listGuards(stream, fromMs)
	var previous reading
	for current := range c.devices[stream.Device].listReadings(stream.Channel, fromMs, toMs-1) {
		crossesGuard := func(threshold float64) bool {
			return cmp.Compare(previous.value.Float(), threshold) != cmp.Compare(current.value.Float(), threshold)
		}
		switch {
		case previous.quality == schema.Absent:
		case previous.quality != current.quality:
			return current.timeMs, true
		case current.quality != schema.Good:
		case channel.Bound == 0 && !channel.IsCounter && previous.value != current.value,
			slices.ContainsFunc(thresholds, crossesGuard):
			return current.timeMs, true
		}
		previous = current
	}
	return 0, false
}
