package check

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

// CheckExpiredWindow compares a window whose samples can have expired with the written readings. It may lack some, but
// has no more than were written, and its statistics lie among them. If it has all, its extremes reach theirs.
func (c *Checker) CheckExpiredWindow(stream Stream, window Window) {
	var count, goodCount uint64
	// The outer extremes include the readings that can hold from before the window.
	inner, outer := [2]float64{math.Inf(1), math.Inf(-1)}, [2]float64{math.Inf(1), math.Inf(-1)}
	fromMs := window.FromMs - max(c.getChannel(stream).Interval, schema.DefaultLagLimits()[schema.Low]).Milliseconds()
	for written := range c.devices[stream.Device].listReadings(stream.Channel, fromMs, window.ToMs-1) {
		isInside, value := written.timeMs >= window.FromMs, written.value.Float()
		if isInside {
			count++
		}
		if written.quality != schema.Good {
			continue
		}
		outer = [2]float64{min(outer[0], value), max(outer[1], value)}
		if isInside {
			goodCount, inner = goodCount+1, [2]float64{min(inner[0], value), max(inner[1], value)}
		}
	}
	isRight := window.GoodCount <= goodCount && window.GoodCount+window.BadCount <= count
	if s := window.Statistics; s != nil {
		isRight = isRight && s.Minimum.Value+s.Minimum.Bound >= outer[0] &&
			s.Maximum.Value-s.Maximum.Bound <= outer[1] &&
			(window.GoodCount < goodCount ||
				s.Minimum.Value-s.Minimum.Bound <= inner[0] && s.Maximum.Value+s.Maximum.Bound >= inner[1])
	}
	if !isRight {
		c.reportViolation(&c.violations.AggregateViolations,
			"%s has the expired window %+v, but %d readings were written, %d of them good and from %v to %v",
			lazyStreamName{c, stream}, window, count, goodCount, inner[0], inner[1])
	}
}
