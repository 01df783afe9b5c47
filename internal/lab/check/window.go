package check

import (
	"math/big"

	"twinsync.example/twinsync/internal/schema"
)

// defaultIntervalMs is how long a reading holds before a gap if its channel declares no interval.
const defaultIntervalMs = 250

// CheckWindow checks the statistics of a window of history: the extremes of the good readings that
// hold in it, and their mean by time. truth describes the window's device.
func (c *Checker) CheckWindow(window Member, truth *Truth, statistics Statistics) {
	subject := "a window of " + c.formatStream(window.Stream)
	if actual, _ := truth.summarizeHolds(window, toRational); c.checkExtremes(subject, actual, actual, statistics) &&
		statistics.Mean != nil {
		_, mean := truth.summarizeHolds(window, statistics.newUnwrapper(c.getChannel(window.Stream)))
		c.checkEstimate(subject, "mean", statistics.Mean, mean, mean)
	}
}

// getHoldMs returns how long a reading holds if the next one follows after distanceMs.
func getHoldMs(channel *schema.Channel, distanceMs int64) int64 {
	if channel.Interval > 0 {
		return min(distanceMs, channel.Interval.Milliseconds())
	}
	limits := schema.DefaultLagLimits()
	if distanceMs > max(limits[schema.High], limits[channel.Priority]/2).Milliseconds() {
		return defaultIntervalMs
	}
	return distanceMs
}

// summarizeHolds returns the extremes of the good readings that hold in window, and their mean, which weights each
// by how long it holds there. Readings with one time share that. mean is nil if none holds.
func (t *Truth) summarizeHolds(
	window Member, unwrap func(float64) *big.Rat,
) (extremes *exactStatistics, mean *big.Rat) {
	extremes = &exactStatistics{}
	channel := &t.Channels[window.Channel]
	marginMs := channel.StaleAfter(schema.DefaultLagLimits()).Milliseconds()
	var sum, weight big.Rat
	var group exactStatistics
	groupMs := window.FromMs - marginMs
	endGroup := func(nextMs int64) {
		holdMs := min(groupMs+getHoldMs(channel, nextMs-groupMs), window.ToMs+1) - max(groupMs, window.FromMs)
		if group.count > 0 && holdMs > 0 {
			extremes.add(group.minimum)
			extremes.add(group.maximum)
			weight.Add(&weight, big.NewRat(holdMs, 1))
			sum.Add(&sum, new(big.Rat).Mul(group.getMean(), big.NewRat(holdMs, 1)))
		}
		group, groupMs = exactStatistics{}, nextMs
	}
	for written := range t.listReadings(window.Channel, groupMs, window.ToMs+marginMs) {
		if written.timeMs > groupMs {
			endGroup(written.timeMs)
		}
		if written.quality == schema.Good {
			group.add(unwrap(written.value.Float()))
		}
	}
	endGroup(window.ToMs + 2*marginMs + 1)
	if extremes.count == 0 {
		return extremes, nil
	}
	return extremes, sum.Quo(&sum, &weight)
}
