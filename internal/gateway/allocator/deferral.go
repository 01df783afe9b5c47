package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// An import can put more into one lane's frames than the link carries within the lag limit. That lane is stale in any
// order, so the other lanes precede it. Its device leaves frames that stay unsaved to backfill, so this is safe only
// on a site that can backfill. See journal/decisions/late-frames.md.

// overloadMemory is how long after an overload no lane is deferred. The source that has caused it may only be stalled,
// and the burst after a longer stall is too large for any order. An import's own reports last less than maxHoldTime.
const overloadMemory = 5 * time.Minute

// fittingDemand is the last Result.NominalDemand that left the margin of the link free, which was at time.
type fittingDemand struct {
	rate float64
	time time.Duration
}

// deferLateLanes sets Lane.IsDeferred.
func (p *plan) deferLateLanes(nominalDemand float64) {
	maxDemand := p.input.Rate * (1 - margin)
	if nominalDemand <= maxDemand {
		p.lastFit = fittingDemand{nominalDemand, p.now}
	} else if p.now-p.lastFit.time > maxHoldTime {
		p.deferralStartTime = p.now + overloadMemory
	}
	// A burst is reported as a high rate for some seconds, so the demand before it stands in for the lane's own.
	mayDefer := p.input.AllowsBackfill && p.lastFit.time > 0 && p.lastFit.rate <= maxDemand
	mayStart := p.now-p.lastFit.time <= p.getHoldTime() && p.now >= p.deferralStartTime
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		maxSize := max(p.rate-p.demands[schema.High].rate, p.rate*margin) *
			min(p.deadlines[priority], maxHoldTime.Seconds())
		for _, lane := range p.input.Lanes[priority] {
			lane.IsDeferred = mayDefer && (lane.IsDeferred && lane.Backlog > 0 || mayStart && lane.Backlog > maxSize)
			if lane.IsDeferred {
				nominalDemand -= p.getRate(priority, lane, lan.Step{})
			}
		}
	}
	if nominalDemand <= maxDemand {
		return
	}
	for _, lanes := range p.input.Lanes {
		for _, lane := range lanes {
			lane.IsDeferred = false
		}
	}
}
