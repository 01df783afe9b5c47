package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// shortIntervalRange replaces intervalRange for High where a repair needs it. The default limit then leaves three rows
// at 10 Hz, and stays above MinSharingInterval.
const shortIntervalRange = 6

// highMargin is the share of High's lag limit that a repair leaves free, for a queue or the next step of a fade.
const highMargin = 0.1

// typicalLossRate is assumed on a link that has shown less, because its next loss may still come.
const typicalLossRate = 0.01

// getMaxInterval returns the seconds between frames for a lag limit of which remaining is left when a row is written.
func (i *Input) getMaxInterval(limit, remaining time.Duration) float64 {
	shortest := (limit / intervalRange).Seconds()
	// A repair may be late by as much as makes the lane stale for half of the time that High may be.
	repairable := (remaining - i.RepairTime).Seconds() / (1 - maxMissProbability/2/max(i.LossRate, typicalLossRate))
	if repairable >= shortest {
		return min(repairable, (remaining - i.TransitTime).Seconds())
	}
	// Once no interval leaves time for a repair, a loss is stale for as long with any. The longest is then the
	// cheapest.
	longest := max((remaining-i.TransitTime).Seconds()-shortest/2, shortest)
	return longest + (shortest-longest)*max(repairable, 0)/shortest
}

// shortenHighInterval keeps highMargin for as long as widening the other lanes pays for it. They are also decimated for
// it in a fade, and otherwise only for an interval that leaves time for a repair.
func (p *plan) shortenHighInterval() {
	slack, longer := p.repairSlacks[schema.High], p.maxIntervals[schema.High]
	if slack <= 0 {
		return
	}
	limit := p.limits[schema.High].Seconds()
	trySeconds := func(seconds float64, decimates bool) bool {
		p.maxIntervals[schema.High] = max(seconds, limit/shortIntervalRange)
		return p.affordsHighInterval(decimates)
	}
	if (p.input.IsFaded || !p.hasReached(decimate)) && trySeconds(slack-highMargin*limit, p.input.IsFaded) ||
		slack < limit/intervalRange && trySeconds(slack, true) {
		return
	}
	p.maxIntervals[schema.High] = longer
}

// affordsHighInterval reports whether the lanes fit at High's maxIntervals. If that leaves no time for a repair on a
// narrow link, each frame's overhead is largely repeated in parity.
func (p *plan) affordsHighInterval(decimates bool) bool {
	spareRate := p.getSpareRate(decimates)
	if share := p.getParityShare(); share > parityShare && p.now < p.copyEndTime && !p.hasTimeForRepair() {
		for _, lane := range p.input.Lanes[schema.High] {
			spareRate -= share * p.getRate(schema.High, lane, lan.Step{})
		}
	}
	return spareRate >= 0
}

// ageStepCount is the number of intervals that allowForAgeExcess tries.
const ageStepCount = 3

// allowForAgeExcess shortens High's interval until a frame that needs no repair arrives before clients flag its
// predecessor as stale, or as far as widening and decimating the other lanes pays for it.
func (p *plan) allowForAgeExcess() {
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		if p.hasReached(decimate) && p.input.Waits[priority].Seconds() > p.maxIntervals[priority]/2 {
			return // Their backlog needs the rate that seems to be spare.
		}
	}
	longer, limit := p.maxIntervals[schema.High], p.limits[schema.High].Seconds()
	shortest := max(p.deadlines[schema.High]-p.input.AgeExcess.Seconds()-highMargin*limit, limit/shortIntervalRange)
	for step := 0; step < ageStepCount && shortest < longer; step++ {
		p.maxIntervals[schema.High] = shortest + (longer-shortest)*float64(step)/ageStepCount
		if p.affordsHighInterval(true) {
			return
		}
	}
	p.maxIntervals[schema.High] = longer
}

// chooseSpan returns the longest span, as a share of the longest interval, with which the next deadlines are met.
func (p *plan) chooseSpan() float64 {
	c := criterion{span: 1, start: 1.0 / bucketCount, end: 2 * minSpan, hasAllHorizons: true}
	for c.span > minSpan && p.getLoad(c) > 1 {
		c.span -= 1.0 / bucketCount
	}
	return c.span
}

// convertSpan converts the result of chooseSpan for one priority.
func (p *plan) convertSpan(priority schema.Priority, span float64) time.Duration {
	if priority == schema.High {
		return lan.MaxDuration
	}
	seconds := lan.MaxDuration.Seconds()
	if span < 1 {
		seconds = span * p.maxIntervals[priority]
	}
	// A frame with the longer lag limit may occupy the link for only a part of the shorter one.
	if shortest := p.horizons[len(p.horizons)-1]; p.limits[priority] > shortest.limit {
		for _, lane := range p.input.Lanes[priority] {
			frames := p.getDemand(priority, lane, lane.Step).frames
			if linkShare := min(max(frames.rate, frames.pastRate)/p.rate, 1); linkShare > 0 {
				seconds = min(seconds, minSpan*shortest.interval/linkShare)
			}
		}
	}
	return convertSeconds(seconds)
}
