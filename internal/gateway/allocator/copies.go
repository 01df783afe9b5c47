package allocator

import (
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// maxMissProbability is the share of the time for which High may be stale.
const maxMissProbability = 0.001

// Parity follows a block after the lag limit divided by parityDelayDivisor, which an interval without time for a repair
// leaves free. On a slow link it then covers four packets, and takes about parityShare of High's rate.
const parityDelayDivisor, parityShare = 10, 0.3

// reserveCopies returns the bytes per second for one copy of each High frame, if repairs alone would leave High
// stale. High's freshness outranks the others' bounds, so it may take all that they leave at max_bound. If that
// is too little, it returns the rate of parity, which outranks every step but shedding.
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
	highRate := p.demands[schema.High].rate
	copyRate := max(min(p.getSpareRate(false), highRate), 0)
	// Parity replaces one repair, so it does not help where that would often be lost too.
	p.hasParity = copyRate <= highRate/2 && p.input.LossRate*p.input.LossRate <= maxMissProbability &&
		p.canAffordParity()
	if p.hasParity {
		return min(parityShare*highRate, p.input.Rate*parityShare/(1+parityShare))
	}
	return copyRate
}

// canAffordParity reports whether parity would fit without shedding a lane, and without making High's backlog late.
func (p *plan) canAffordParity() bool {
	var rates [schema.PriorityCount]float64
	for priority, lanes := range p.input.Lanes {
		for _, lane := range lanes {
			step := lan.Step{Level: lane.Report.TopLevel}
			rate := p.getRate(schema.Priority(priority), lane, step)
			step.Decimated = lane.AllowsDecimation
			rates[priority] += min(rate, p.getRate(schema.Priority(priority), lane, step))
		}
	}
	return rates[schema.High]*(1+parityShare)+rates[schema.Normal]+rates[schema.Low] <= p.input.Rate &&
		p.demands[schema.High].backlog*(1+parityShare) <= p.input.Rate*p.deadlines[schema.High]
}

// getReservedCopyCount rounds copyRate to whole copies. The link sends further ones while it is idle.
func (p *plan) getReservedCopyCount() int {
	if p.copyRate > p.demands[schema.High].rate/2 {
		return 1
	}
	return 0
}
