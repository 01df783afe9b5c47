package check

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// roundingTolerance covers the relative error of this file's own floating-point sums.
const roundingTolerance = 1e-12

// Window is a site's summary of one stream from FromMs, inclusive, to ToMs, exclusive.
type Window struct {
	FromMs, ToMs        int64
	GoodCount, BadCount uint64
	Completeness        float64
	// Statistics is nil if no good sample holds in the window.
	Statistics *Statistics
}

// weightedReading is a good reading and the time for which it holds in a window.
type weightedReading struct{ value, weightMs float64 }

// CheckWindows compares windows with history, which the site returned in the same state and which covers them and
// their neighbouring samples. Unlike CheckWindow, it applies while readings are pending and after some were lost.
// nowMs is the site's cluster time, at which the hold of the newest sample ends.
func (c *Checker) CheckWindows(stream Stream, history *StreamHistory, windows []Window, nowMs int64) {
	for _, window := range windows {
		expected, readings := c.summarizeHistory(stream, history, window.FromMs, window.ToMs, nowMs)
		// History states no gap in the future, so it does not show how long a sample holds there.
		hasFutureHolds := window.ToMs > nowMs && findSample(history.Samples, nowMs) < len(history.Samples)
		excess := window.Completeness - expected.Completeness
		if window.GoodCount != expected.GoodCount || window.BadCount != expected.BadCount ||
			excess < -roundingTolerance || excess > roundingTolerance && !hasFutureHolds {
			c.reportViolation(&c.violations.AggregateViolations, "%s has the window %+v, but its history gives %+v",
				lazyStreamName{c, stream}, window, expected)
		}
		if !hasFutureHolds && !window.Statistics.describe(readings, c.getChannel(stream).GetPeriod()) {
			c.reportViolation(&c.violations.AggregateViolations,
				"the window of %s from %d to %d has %v, but its readings and their weights are %v",
				lazyStreamName{c, stream}, window.FromMs, window.ToMs, window.Statistics, readings)
		}
	}
}

// summarizeHistory returns the window from fromMs to toMs without its Statistics, and the readings that hold in it.
func (c *Checker) summarizeHistory(
	stream Stream, history *StreamHistory, fromMs, toMs, nowMs int64,
) (window Window, readings []weightedReading) {
	window = Window{FromMs: fromMs, ToMs: toMs}
	if count := len(history.Samples); count > 0 {
		endMs := min(toMs, nowMs, history.findHoldEnd(c.getChannel(stream), history.Samples[count-1].AsOfMs, nowMs))
		coveredMs := max(0, endMs-fromMs)
		for _, gap := range history.Gaps {
			coveredMs -= max(0, min(gap.ToMs, endMs)-max(gap.FromMs, fromMs))
		}
		window.Completeness = float64(coveredMs) / float64(toMs-fromMs)
	}
	samples := history.Samples[findSample(history.Samples, history.findNeighbours(fromMs, toMs).fromMs):]
	for len(samples) > 0 && samples[0].AsOfMs < toMs {
		timeMs := samples[0].AsOfMs
		group := samples[:findSample(samples, timeMs+1)]
		samples = samples[len(group):]
		holdMs := min(history.findHoldEnd(c.getChannel(stream), timeMs, nowMs), toMs) - max(timeMs, fromMs)
		good := slices.DeleteFunc(slices.Clone(group),
			func(sample Sample) bool { return sample.Quality != schema.Good })
		if timeMs >= fromMs {
			window.GoodCount += uint64(len(good))
			window.BadCount += uint64(len(group) - len(good))
		}
		for index := 0; index < len(good) && holdMs > 0; index++ {
			readings = append(readings, weightedReading{
				c.devices[stream.Device].findNumber(stream.Channel, &good[index]),
				float64(holdMs) / float64(len(good)),
			})
		}
	}
	return window, readings
}

// findHoldEnd returns the end of the hold of the samples at timeMs.
func (h *StreamHistory) findHoldEnd(channel *schema.Channel, timeMs, nowMs int64) int64 {
	endMs := min(timeMs+getHoldMs(channel, math.MaxInt64), max(nowMs, timeMs+1))
	if next := findSample(h.Samples, timeMs+1); next < len(h.Samples) {
		endMs = h.Samples[next].AsOfMs
	}
	nextGap := sort.Search(len(h.Gaps), func(index int) bool { return h.Gaps[index].ToMs > timeMs })
	if nextGap < len(h.Gaps) {
		endMs = min(endMs, h.Gaps[nextGap].FromMs)
	}
	return timeMs + getHoldMs(channel, endMs-timeMs)
}

// findNumber returns the reading that sample describes, or the sample's own value if t has none at its time.
func (t *Truth) findNumber(channel int, sample *Sample) float64 {
	for written := range t.listReadings(channel, sample.AsOfMs, sample.AsOfMs) {
		if sample.Describes(schema.Float, written.quality, written.value) {
			return written.value.Float()
		}
	}
	return sample.Value.Float()
}

func (s *Statistics) String() string {
	if s == nil {
		return "no statistics"
	}
	return fmt.Sprintf("mean %v, minimum %v and maximum %v", s.Mean, s.Minimum, s.Maximum)
}

// describe reports whether each estimate of s, which may be nil, contains that statistic of readings.
func (s *Statistics) describe(readings []weightedReading, period float64) bool {
	if s == nil || len(readings) == 0 {
		return s == nil && len(readings) == 0
	}
	minimum, maximum := math.Inf(1), math.Inf(-1)
	var deviation, totalMs float64
	for _, reading := range readings {
		minimum, maximum, totalMs = min(minimum, reading.value), max(maximum, reading.value), totalMs+reading.weightMs
	}
	for index := 0; index < len(readings) && s.Mean != nil; index++ {
		value, share := readings[index].value, readings[index].weightMs/totalMs
		if s.IsCircular {
			deviation += share * math.Remainder(math.Remainder(value, period)-s.Mean.Value, period)
		} else {
			deviation += share*value - share*s.Mean.Value // The difference of the two values can overflow.
		}
	}
	return math.Abs(s.Minimum.Value-minimum) <= s.Minimum.Bound &&
		math.Abs(s.Maximum.Value-maximum) <= s.Maximum.Bound &&
		(s.Mean == nil || math.Abs(deviation) <= s.Mean.Bound+roundingTolerance*max(maximum, -minimum))
}
