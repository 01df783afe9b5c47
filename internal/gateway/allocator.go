package gateway

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// packetEfficiency is the share of a full packet that chunks get, and fixedRate what reports
	// and probes need in bytes per second.
	packetEfficiency = 0.955
	fixedRate        = 400

	// A tier is left above tierExitLoad and entered, after tierHold, below tierEntryLoad.
	tierExitLoad  = 0.85
	tierEntryLoad = 0.72
	tierHold      = 2 * time.Second
	// The last tier's High interval leaves time for one retransmission and nothing else, so it is not
	// used above maxLossForLastTier, or while capacity probes add delay.
	maxLossForLastTier = 0.03
	// leaseHold keeps leases, which raise demand, from being granted and revoked in quick succession.
	leaseHold = 10 * time.Second

	// Degrading aims at degradeLoad. Restoring starts below restoreStartLoad and aims at restoreLoad.
	degradeLoad      = 0.95
	restoreStartLoad = 0.87
	restoreLoad      = 0.9
	restoreMargin    = 1.0
	// Restoring waits until every lane has sent a frame since the last degradation, and restoreInterval
	// more. It takes one step per restoreInterval.
	restoreInterval = 500 * time.Millisecond
	// Once degraded, a load above 1 is taken for noise until a backlog of toleratedBacklog confirms it.
	toleratedBacklog = 300 * time.Millisecond
	// overloadLoad is a load that no lag limit absorbs, so widening starts without a backlog. The
	// load is extrapolated by its rise over the last trendMemory.
	overloadLoad = 2.5
	trendMemory  = 2 * time.Second
	// threatHorizon is how far ahead the backlog is projected.
	threatHorizon = 300 * time.Millisecond
	// The projection assumes that a peak lasts. Until a frame has really waited as long as allowed,
	// the backlog may reach unconfirmedAllowance times what fits the lag limit.
	unconfirmedAllowance = 1.2
	// deliveryTime is the part of a lag limit that is reserved for the way to the client.
	deliveryTime = 400 * time.Millisecond
	// drainTime is how soon a backlog should be gone, and highDrainTime how soon that of High.
	drainTime     = 25 * time.Second
	highDrainTime = 3 * time.Second
)

// allocatorInput is what an allocation depends on, besides the allocator's own state.
type allocatorInput struct {
	// capacity is in bytes per second on the wire, and backlog in bytes.
	capacity, lossRate float64
	isFaded            bool
	// wait is the age of the oldest unsent frame of Normal or Low.
	wait    time.Duration
	backlog [schema.PriorityCount]float64
	lanes   [schema.PriorityCount][]*lane
}

// allocator divides the link among the lanes. Its result is a function of its arguments and of the
// hysteresis state below. It gives up, in this order, and restores in reverse: leases and
// redundancy, short frame intervals, the precision of Low, Normal and High, and their freshness.
type allocator struct {
	limits                    schema.LagLimits
	tiers                     []tier
	tierIndex                 int
	allowsLeases              bool
	decision                  uint16
	widenedCounts, shedCounts [schema.PriorityCount]int
	// demand is in bytes per second, and recentDemand is its moving average over trendMemory.
	demand, recentDemand float64
	// restoreReserve is the decaying margin on recently restored demand.
	restoreReserve float64

	// Each time is the last at which a step back was ruled out.
	tierTime, leaseTime, restoreTime time.Duration
}

func newAllocator(limits schema.LagLimits) allocator {
	return allocator{limits: limits, tiers: buildTiers(limits), allowsLeases: true, leaseTime: -leaseHold}
}

func (a *allocator) getTier() *tier { return &a.tiers[a.tierIndex] }

func (a *allocator) isDegraded() bool {
	return a.widenedCounts != [schema.PriorityCount]int{} || a.shedCounts != [schema.PriorityCount]int{}
}

// allocate updates the tier, and the level and shedding state of the lanes.
func (a *allocator) allocate(now time.Duration, input *allocatorInput) {
	isSurging := updateEstimates(now, input.lanes, a.tiers[len(a.tiers)-1].intervals)
	budget := max(input.capacity*packetEfficiency*(1-input.lossRate)-fixedRate, 1)
	isLastTier := a.chooseTier(now, input, budget)
	p := newPlan(now, input.lanes, a.getTier(), a.decision+1)
	if p.reason = schema.ReasonOverload; input.isFaded {
		p.reason = schema.ReasonCapacityDrop
	}
	if isLastTier {
		a.degrade(p, input, budget, isSurging)
	}
	if p.hasChanged {
		a.restoreTime = now + slices.Max(p.intervals[:]) + restoreInterval
	} else {
		a.restore(p, input, budget)
	}
	if p.hasChanged {
		a.decision++
	}
	for priority, lanes := range input.lanes {
		a.widenedCounts[priority], a.shedCounts[priority] = countLanes(lanes)
	}
	a.demand = p.getTotal()
	a.recentDemand += (a.demand - a.recentDemand) * allocationInterval.Seconds() / trendMemory.Seconds()
	if a.getTier().policy.CopyCount == 0 {
		a.leaseTime = now
	}
	a.allowsLeases = now-a.leaseTime >= leaseHold
}

// chooseTier selects the lowest latency that fits, and reports whether no cheaper tier is left.
func (a *allocator) chooseTier(now time.Duration, input *allocatorInput, budget float64) bool {
	last := len(a.tiers) - 1
	if input.lossRate > maxLossForLastTier || input.isFaded {
		last--
	}
	if a.isDegraded() || a.tierIndex > last {
		a.tierIndex, a.tierTime = last, now
		return true
	}
	getLoad := func(index int) float64 {
		rates := predictRates(input.lanes, &a.tiers[index])
		return (sum(rates[:]) + rates[schema.High]*float64(a.tiers[index].policy.CopyCount) + sum(input.backlog[:])/tierHold.Seconds()) / budget
	}
	for a.tierIndex < last && getLoad(a.tierIndex) > tierExitLoad {
		a.tierIndex++
	}
	if a.tierIndex == 0 || getLoad(a.tierIndex-1) > tierEntryLoad {
		a.tierTime = now
	} else if now-a.tierTime >= tierHold {
		a.tierIndex--
	}
	return a.tierIndex == last
}

// restore takes a step back if there is room. What it adds is a prediction until the lanes have sent
// a frame, so it counts with a margin for that long.
func (a *allocator) restore(p *plan, input *allocatorInput, budget float64) {
	a.restoreReserve *= max(1-allocationInterval.Seconds()/slices.Max(p.intervals[:]).Seconds(), 0)
	before := p.getTotal()
	committed := before + a.restoreReserve + sum(input.backlog[:])/drainTime.Seconds()
	if !a.isDegraded() || p.now < a.restoreTime || committed > budget*restoreStartLoad {
		return
	}
	p.reason, a.restoreTime = schema.ReasonRecovery, p.now+restoreInterval
	p.restore(before + (budget*restoreLoad-committed)/(1+restoreMargin))
	a.restoreReserve += (p.getTotal() - before) * restoreMargin
}

// degrade widens and sheds as little as keeps the lag limits. Nominal bounds are kept for as long as
// the backlog fits the lag limit. Once they are given up the backlog is drained, so that it can
// absorb a peak again before High is widened or anything is shed.
func (a *allocator) degrade(p *plan, input *allocatorInput, budget float64, isSurging bool) {
	backlog := sum(input.backlog[:])
	allowedWait := min(a.limits[schema.Normal]-p.intervals[schema.Normal], a.limits[schema.Low]-p.intervals[schema.Low]) - deliveryTime
	limit := budget - backlog/drainTime.Seconds()
	isThreatened := func() bool {
		projected := backlog + (p.getTotal()-budget)*threatHorizon.Seconds()
		allowance := max(allowedWait, 0).Seconds() * max(budget-p.rates[schema.High], 0)
		if input.wait < allowedWait {
			allowance *= unconfirmedAllowance
		}
		return projected > allowance && p.getTotal() > limit
	}
	rise := max(p.getTotal()-a.recentDemand, 0)
	isRising := p.getTotal()+rise > budget*overloadLoad
	isConfirmed := a.isDegraded() && backlog > budget*toleratedBacklog.Seconds()
	if isThreatened() || p.getTotal() > limit && (isRising || isConfirmed) {
		target := limit * degradeLoad
		if isSurging {
			target -= rise / 2
		}
		p.widen(schema.Low, target)
		p.widen(schema.Normal, target)
	}
	if isThreatened() {
		target := min(limit, budget*degradeLoad)
		p.widen(schema.High, target)
		p.shed(schema.Low, target)
		p.shed(schema.Normal, target)
	}
	// High is served first, so only its own backlog can threaten it.
	if highLimit := budget - input.backlog[schema.High]/highDrainTime.Seconds(); p.rates[schema.High] > highLimit {
		p.shed(schema.High, p.getTotal()-p.rates[schema.High]+highLimit*degradeLoad)
	}
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
