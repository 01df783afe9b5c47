package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// shortIntervalRange replaces intervalRange for High where a repair needs it. The default limit then leaves three rows
// at 10 Hz, and stays above MinSharingInterval.
const shortIntervalRange = 6

// fadeReserve is the share of High's lag limit that is kept for the queue of a fade's next step. Twice as much gained
// nothing (journal/link-capacity.md).
const fadeReserve = 0.1

// typicalLossRate is assumed on a link that has shown less, because its next loss may still come.
const typicalLossRate = 0.01

// getMaxInterval returns the seconds between frames for a lag limit of which remaining is left when a row is written.
func (i *Input) getMaxInterval(limit, remaining time.Duration) float64 {
	shortest := (limit / intervalRange).Seconds()
	// A repair may be late by as much as makes the lane stale for half of the time that High may be.
	repairable := (remaining - i.RepairTime).Seconds() / (1 - maxMissProbability/2/max(i.LossRate, typicalLossRate))
	if repairable >= shortest {
		return repairable
	}
	// Once no interval leaves time for a repair, a loss is stale for as long with any. The longest is then the
	// cheapest.
	longest := max((remaining-i.TransitTime).Seconds()-shortest/2, shortest)
	return longest + (shortest-longest)*max(repairable, 0)/shortest
}

// shortenHighInterval goes below the shortest interval of getMaxInterval if that lets a repair be in time, and keeps
// fadeReserve in a fade. The link must carry that with High complete and the other lanes at their cheapest live step.
func (p *plan) shortenHighInterval() {
	slack, longer := p.repairSlacks[schema.High], p.maxIntervals[schema.High]
	limit := p.limits[schema.High].Seconds()
	if slack <= 0 || slack >= limit/intervalRange && !p.input.IsFaded {
		return
	}
	if p.input.IsFaded {
		slack -= fadeReserve * limit
	}
	p.maxIntervals[schema.High] = max(slack, limit/shortIntervalRange)
	if p.getLeastRate(true) > p.input.Rate*(1-margin) {
		p.maxIntervals[schema.High] = longer
	}
}
