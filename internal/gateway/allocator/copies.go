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

// getParityShare returns the size of High's parity relative to its rate. On a narrow link, a parity covers only the one
// or two packets that leave within its delay.
func (p *plan) getParityShare() float64 {
	if delay := p.limits[schema.High] / parityDelayDivisor; p.input.QueueTime > delay/2 {
		return min(p.input.QueueTime.Seconds()/delay.Seconds(), 1)
	}
	return parityShare
}

// reserveCopies returns the bytes per second for High's redundancy, if repairs alone would leave High stale. Parity
// outranks every step but shedding. A copy of each frame may take all that the others leave at max_bound.
func (p *plan) reserveCopies() float64 {
	missProbability := p.input.LossRate
	if p.hasTimeForRepair() {
		missProbability *= p.input.LossRate // The repair is in time unless it is lost too.
	}
	if missProbability > maxMissProbability {
		p.copyEndTime = p.now + p.getHoldTime()
	}
	if p.now >= p.copyEndTime {
		return 0
	}
	highRate := p.demands[schema.High].rate
	spareRate := max(p.getSpareRate(false), 0)
	// Parity replaces one repair, so it does not help where that would often be lost too.
	if p.input.LossRate*p.input.LossRate > maxMissProbability || !p.canAffordParity() {
		return min(spareRate, highRate)
	}
	// Copies end as soon as High is late, as at a storm's front, so parity stays beside them.
	share := p.getParityShare()
	p.parityRate = min(share*highRate, p.input.Rate*share/(1+share))
	if spareRate < p.parityRate+highRate {
		return p.parityRate
	}
	return p.parityRate + highRate
}

func (p *plan) hasTimeForRepair() bool {
	interval := min(p.limits[schema.High].Seconds()/intervalRange, p.maxIntervals[schema.High])
	return p.repairSlacks[schema.High] >= interval
}

// canAffordParity reports whether High would fit with parity at its cheapest step, and its backlog would be in time.
// While a repair is late for less than half of the shortest interval, the other lanes must fit too.
func (p *plan) canAffordParity() bool {
	rate := max(p.getCheapestRate(schema.High), p.demands[schema.High].backlog/p.deadlines[schema.High])
	rate *= 1 + p.getParityShare()
	if p.repairSlacks[schema.High] > p.limits[schema.High].Seconds()/intervalRange/2 {
		rate = (rate + p.getCheapestRate(schema.Normal) + p.getCheapestRate(schema.Low)) / (1 - margin)
	}
	return rate <= p.input.Rate
}

// getCheapestRate returns the bytes per second of the lanes of priority at their cheapest steps without shedding.
func (p *plan) getCheapestRate(priority schema.Priority) (rate float64) {
	for _, lane := range p.input.Lanes[priority] {
		widened := lan.Step{Level: lane.Report.TopLevel}
		decimated := lan.Step{Level: widened.Level, Decimated: lane.AllowsDecimation}
		rate += min(p.getRate(priority, lane, widened), p.getRate(priority, lane, decimated))
	}
	return rate
}

// getReservedCopyCount rounds copyRate to whole copies. The link sends further ones while it is idle.
func (p *plan) getReservedCopyCount() int {
	if p.copyRate-p.parityRate > p.demands[schema.High].rate/2 {
		return 1
	}
	return 0
}
