package ledger

import (
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// appendRoughLoss appends times for rows of an uncertain extent of accepted samples. After damage, the device knows
// only the timestamps of their neighbours, which are normally within protocol.MaxExtentDistanceMs per row.
func (c *channelRows) appendRoughLoss(
	dst []history.MissingTimes, extent *protocol.Extent, rows rangeset.Range, times history.MissingTimes,
) []history.MissingTimes {
	const distanceMs = protocol.MaxExtentDistanceMs
	if extent.IsLost && c.lacksLowerLimit(extent, rows) {
		earlier := history.MissingTimes{
			FirstMs: c.previousRunMs + 1, LastMs: extent.MinMs - 1, HasAcceptedSamples: true,
		}
		if c.previousRunMs == 0 || earlier.FirstMs > earlier.LastMs {
			earlier.FirstMs = extent.MinMs - distanceMs
		}
		dst = c.appendExtentTimes(dst, extent, rows, earlier)
	}
	// The device assumes accepted samples, but the rows can also continue the refused ones next to them.
	for index := range c.lane.extents {
		if refused := &c.lane.extents[index]; refused.IsRefused && refused.GetRows().End == rows.Start {
			dst = c.appendExtentTimes(dst, extent, rows, history.MissingTimes{
				FirstMs: refused.MaxMs + 1, LastMs: refused.MaxMs + distanceMs, HasAcceptedSamples: true,
			})
		} else if refused.IsRefused && refused.Start == rows.End {
			dst = c.appendExtentTimes(dst, extent, rows, history.MissingTimes{
				FirstMs: refused.MinMs - distanceMs, LastMs: refused.MinMs - 1, HasAcceptedSamples: true,
			})
		}
	}
	spanMs := int64(min(rows.Count(), maxRoughRowCount)) * distanceMs
	first, middle, last := times, times, times
	middle.FirstMs, middle.LastMs = times.FirstMs+spanMs, times.LastMs-spanMs
	hasOtherRun := middle.FirstMs <= c.previousRunMs || c.nextRunMs != 0 && c.nextRunMs <= middle.LastMs
	if !extent.IsLost || !hasOtherRun || middle.FirstMs > middle.LastMs {
		return c.appendExtentTimes(dst, extent, rows, times)
	}
	// The timestamps step across those of other runs, whose regular samples then lack nothing.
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
