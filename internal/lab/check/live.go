package check

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// readingCounts holds the number of readings that a device wrote, by the second in which they were taken.
type readingCounts map[int64][schema.PriorityCount]int64

func (r readingCounts) addRow(added *row, channels []schema.Channel) {
	second := added.sampledAtMs / 1000
	counts := r[second]
	for channel, quality := range added.qualities {
		if quality != schema.Absent {
			counts[channels[channel].Priority]++
		}
	}
	r[second] = counts
}

// isDueLive reports whether the readings of priority that were taken in second had their whole lag
// limit in which to arrive before the end of the run.
func (c *Checker) isDueLive(priority schema.Priority, second int64) bool {
	return 1000*(second+1)+c.options.LagLimits[priority].Milliseconds() <= c.options.EndMs
}

// countLiveReading counts the cursor's reading of channel, which is about to replace held.
func (c *Client) countLiveReading(channel int, held *heldValue) {
	cursor := &c.cursor
	priority := cursor.channels[channel].Priority
	if cursor.qualities != nil && c.checker.isDueLive(priority, cursor.sampledAtMs/1000) {
		c.liveCounts[priority]++
	}
	if held.asOfMs != cursor.previousMs && cursor.hasReadingAfter(channel, held.asOfMs) {
		c.beforeSkip, c.hasJustSkipped = *held, true
		held.hasSkipped, held.skipIndex = true, int32(c.sampleIndex)
	} else if held.skipIndex != int32(c.sampleIndex) {
		held.hasSkipped = false
	}
}

// hasReadingAfter reports whether channel has a reading after timeMs and before the cursor's row.
func (c *rowCursor) hasReadingAfter(channel int, timeMs int64) bool {
	for index := range slices.Backward(c.earlierRows) {
		earlier := &c.earlierRows[index]
		if earlier.timeMs <= timeMs || earlier.qualities[channel] != schema.Absent {
			return earlier.timeMs > timeMs
		}
	}
	return false
}

// CheckHighLag requires that the client's newest value of stream lacks no accepted reading that was older than the
// lag limit of high at askedAtMs (P2).
func (c *Client) CheckHighLag(stream Stream, askedAtMs int64) {
	checker := c.checker
	held := &c.held[checker.firstStreams[stream.Device]+stream.Channel]
	for written := range checker.devices[stream.Device].listReadings(stream.Channel, held.asOfMs+1, math.MaxInt64) {
		lagMs := askedAtMs - written.sampledAtMs
		if !written.origin.isRefused && written.sampledAtMs > held.sampledAtMs &&
			lagMs >= checker.options.LagLimits[schema.High].Milliseconds() {
			checker.reportViolation(&checker.violations.LateReadings,
				"P2: %s lacks the reading of %s at %d after %d ms, although no fault is in effect",
				c.name, lazyStreamName{checker, stream}, written.timeMs, lagMs)
			return
		}
	}
}

// getLiveFraction returns the share of the due readings of priority that subscribers received, or 1 if none was due.
func getLiveFraction(checkers []*Checker, priority schema.Priority) float64 {
	var dueCount, receivedCount int64
	for _, c := range checkers {
		due, received := c.countLiveReadings(priority)
		dueCount, receivedCount = dueCount+due, receivedCount+received
	}
	if dueCount == 0 {
		return 1
	}
	return float64(receivedCount) / float64(dueCount)
}

func (c *Checker) countLiveReadings(priority schema.Priority) (dueCount, receivedCount int64) {
	dueCounts := make([]int64, len(c.written))
	for deviceIndex, written := range c.written {
		for second, counts := range written {
			if c.isDueLive(priority, second) {
				dueCounts[deviceIndex] += counts[priority]
			}
		}
	}
	for _, client := range c.clients {
		receivedCount += client.liveCounts[priority]
		for _, deviceIndex := range client.followed {
			dueCount += dueCounts[deviceIndex]
		}
	}
	return dueCount, receivedCount
}
