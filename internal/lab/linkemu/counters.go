package linkemu

import (
	"slices"
	"time"
)

const (
	// IntervalLength is the resolution of Counters.Intervals.
	IntervalLength = 100 * time.Millisecond
	// maxIntervalCount keeps two hours of intervals.
	maxIntervalCount = 72_000
)

// Counters describes the traffic of one direction. Byte counts include HeaderSize per packet.
type Counters struct {
	// OfferedBytes is everything that senders put on the link, whether or not it arrived.
	OfferedBytes   int64 `json:"offered_bytes"`
	OfferedPackets int64 `json:"offered_packets"`
	// TransmittedBytes passed the bottleneck. It includes the packets that were then lost.
	TransmittedBytes int64 `json:"transmitted_bytes"`
	DeliveredBytes   int64 `json:"delivered_bytes"`
	DeliveredPackets int64 `json:"delivered_packets"`
	LostPackets      int64 `json:"lost_packets"`
	OverflowPackets  int64 `json:"overflow_packets"`
	OutagePackets    int64 `json:"outage_packets"`
	OversizePackets  int64 `json:"oversize_packets"`
	QueuedBytes      int   `json:"queued_bytes"`
	// Intervals[i] holds the bytes offered during interval number FirstInterval+i, counted from
	// time 0. The interval in progress is left out.
	FirstInterval int     `json:"first_interval"`
	Intervals     []int64 `json:"intervals,omitempty"`
}

// GetPeakKbps returns the highest offered rate over any window of the given length in Intervals.
func (c *Counters) GetPeakKbps(window time.Duration) float64 {
	width := max(1, int(window/IntervalLength))
	var sum, peak int64
	for index, byteCount := range c.Intervals {
		sum += byteCount
		if index >= width {
			sum -= c.Intervals[index-width]
		}
		peak = max(peak, sum)
	}
	return float64(peak) * 8 / 1000 / (time.Duration(width) * IntervalLength).Seconds()
}

// extendIntervals makes the interval that contains now the last one.
func (c *Counters) extendIntervals(now time.Duration) {
	end := int(now/IntervalLength) + 1
	if first := end - maxIntervalCount; first > c.FirstInterval {
		c.Intervals = c.Intervals[min(first-c.FirstInterval, len(c.Intervals)):]
		c.FirstInterval = first
	}
	for c.FirstInterval+len(c.Intervals) < end {
		c.Intervals = append(c.Intervals, 0)
	}
}

func (c *Counters) recordOffered(now time.Duration, size int) {
	c.extendIntervals(now)
	c.Intervals[len(c.Intervals)-1] += int64(size)
	c.OfferedBytes += int64(size)
	c.OfferedPackets++
}

// copyFrom returns a copy with the completed intervals from number firstInterval on.
func (c *Counters) copyFrom(now time.Duration, firstInterval int) Counters {
	c.extendIntervals(now)
	completed := c.Intervals[:len(c.Intervals)-1]
	skipCount := min(max(firstInterval, c.FirstInterval)-c.FirstInterval, len(completed))
	result := *c
	result.FirstInterval += skipCount
	result.Intervals = slices.Clone(completed[skipCount:])
	return result
}
