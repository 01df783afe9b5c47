package allocator

import (
	"twinsync.example/twinsync/internal/schema"
)

// maxMissProbability is the share of the time for which High may be stale.
const maxMissProbability = 0.001

// reserveCopies returns the bytes per second for one copy of each High frame, if repairs alone would leave High
// stale. High's freshness outranks the others' bounds, so it may take all that they leave at max_bound.
func (p *plan) reserveCopies() float64 {
	missProbability := p.input.LossRate
	if p.repairSlacks[schema.High] >= min(p.limits[schema.High].Seconds()/intervalRange, p.maxIntervals[schema.High]) {
		missProbability *= p.input.LossRate // The repair is in time unless it is lost too.
	}
	if missProbability > maxMissProbability {
		p.copyEndTime = p.now + p.getLongestLimit()
	}
	if p.now >= p.copyEndTime {
		return 0
	}
	return max(min(p.getSpareRate(false), p.demands[schema.High].rate), 0)
}

// getReservedCopyCount rounds copyRate to whole copies. The link sends further ones while it is idle.
func (p *plan) getReservedCopyCount() int {
	if p.copyRate > p.demands[schema.High].rate/2 {
		return 1
	}
	return 0
}
