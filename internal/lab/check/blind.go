package check

import (
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// sampleBlindTime extends or ends the client's blind time for a device, whose high lane has counts at sample.
func (c *Client) sampleBlindTime(deviceIndex int, counts *LagCounts, sample *LagSample) {
	isOffline := c.checker.options.IsDeviceOffline
	if counts.FreshCount == counts.StreamCount || isOffline != nil && isOffline(deviceIndex, sample.TimeMs) ||
		!c.lacksFreshReading(deviceIndex, sample.TimeMs) {
		delete(c.blindMs, deviceIndex)
		return
	}
	c.blindMs[deviceIndex] += SampleIntervalMs
	sample.BlindMs = max(sample.BlindMs, c.blindMs[deviceIndex])
}

// lacksFreshReading reports whether, at timeMs, the client's value of some high stream of the device is past its lag
// limit, although the device has taken a reading that is not.
func (c *Client) lacksFreshReading(deviceIndex int, timeMs int64) bool {
	firstStream, window := c.checker.firstStreams[deviceIndex], c.checker.devices[deviceIndex].window.Load()
	findRow := func(afterMs int64) int {
		return sort.Search(len(window.rows), func(index int) bool { return window.rows[index].sampledAtMs > afterMs })
	}
	takenRows := window.rows[:findRow(timeMs)]
	return slices.ContainsFunc(c.checker.lanes[getLaneID(deviceIndex, schema.High)], func(channel int) bool {
		held, limitMs := c.held[firstStream+channel], timeMs-c.checker.staleAfterMs[firstStream+channel]
		if held.asOfMs == never {
			held.sampledAtMs = window.firstSampledAtMs[channel]
		}
		isSampled := func(taken row) bool { return taken.qualities[channel] != schema.Absent }
		return held.sampledAtMs <= limitMs &&
			slices.ContainsFunc(takenRows[min(findRow(limitMs), len(takenRows)):], isSampled)
	})
}
