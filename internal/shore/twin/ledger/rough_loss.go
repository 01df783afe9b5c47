package ledger

import (
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// appendRoughLoss appends times for the lost rows of an uncertain extent of accepted samples. The device can know only
// the timestamps of their neighbours, which are normally within protocol.MaxExtentDistanceMs per row.
func (c *channelRows) appendRoughLoss(
	dst []history.MissingTimes, extent *protocol.Extent, rows rangeset.Range, times history.MissingTimes,
) []history.MissingTimes {
	spanMs := int64(min(rows.Count(), maxRoughRowCount)) * protocol.MaxExtentDistanceMs
	if c.lacksLowerLimit(extent, rows) {
		earlier := history.MissingTimes{
			FirstMs: c.previousRunMs + 1, LastMs: extent.MinMs - 1, HasAcceptedSamples: true,
		}
		if c.previousRunMs == 0 || earlier.FirstMs > earlier.LastMs {
			earlier.FirstMs = extent.MinMs - spanMs
		}
		dst = c.appendExtentTimes(dst, extent, rows, earlier)
	}
	first, middle, last := times, times, times
	middle.FirstMs, middle.LastMs = times.FirstMs+spanMs, times.LastMs-spanMs
	if middle.FirstMs > min(middle.LastMs, c.previousRunMs) {
		return c.appendExtentTimes(dst, extent, rows, times)
	}
	// The timestamps step across those of earlier runs, whose regular samples then lack nothing.
	first.LastMs, middle.HasAcceptedSamples, last.FirstMs = middle.FirstMs-1, true, middle.LastMs+1
	for _, part := range []history.MissingTimes{first, middle, last} {
		dst = c.appendExtentTimes(dst, extent, rows, part)
	}
	return dst
}

// maxRoughRowCount keeps the time of that many rows from overflowing.
const maxRoughRowCount = 1 << 32

// lacksLowerLimit reports whether rows are the first of the run, and extent.MinMs is the time of a later row.
func (c *channelRows) lacksLowerLimit(extent *protocol.Extent, rows rangeset.Range) bool {
	if rows.Start != c.run.firstIndex {
		return false
	} else if oldestMs := c.run.getOldestMs(); oldestMs != 0 {
		return extent.MinMs >= oldestMs
	}
	return extent.MinMs == extent.MaxMs && extent.MinMs > c.previousRunMs
}
