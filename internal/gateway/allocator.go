package gateway

import (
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
	// maxLossForLastTier: the last tier's High interval leaves time for one retransmission only.
	maxLossForLastTier = 0.03
	// leaseHold keeps leases, which raise demand, from being granted and revoked in quick succession.
	leaseHold = 10 * time.Second

	// Degrading aims at degradeLoad and restoring at restoreLoad; between that and 1 nothing changes.
	degradeLoad = 0.95
	restoreLoad = 0.88
	// Restoring starts restoreHold after the last degradation, and takes a step per restoreInterval.
	restoreHold     = 2 * time.Second
	restoreInterval = time.Second
	// overloadLoad is a load that no lag limit absorbs, so widening starts without a backlog. The
	// load is extrapolated by its rise over the last trendMemory.
	overloadLoad = 2.4
	trendMemory  = 2 * time.Second
	// threatHorizon is how far ahead the backlog is projected.
	threatHorizon = 300 * time.Millisecond
	// deliveryTime is the part of a lag limit that is reserved for the way to the client.
	deliveryTime = 400 * time.Millisecond
	// drainTime is how soon a backlog should be gone, and highDrainTime how soon that of High.
	drainTime     = 10 * time.Second
	highDrainTime = 3 * time.Second
)

// allocatorInput is what an allocation depends on, besides the allocator's own state.
type allocatorInput struct {
	// capacity is in bytes per second on the wire, and backlog in bytes.
	capacity, lossRate float64
	isFaded            bool
	backlog            [schema.PriorityCount]float64
	lanes              [schema.PriorityCount][]*lane
}

// allocator divides the link among the lanes. Its result is a function of its arguments and of the
// hysteresis state below. It gives up, in this order, and restores in reverse: leases and
// redundancy, short frame intervals, the precision of Low, Normal and High, and their freshness.
type allocator struct {
	limits    schema.LagLimits
	tiers     []tier
	tierIndex int
	// isDegraded means that some lane is widened or shed.
	isDegraded, allowsLeases bool
	decision                 uint16
	// recentDemand is a moving average over trendMemory, in bytes per second.
	recentDemand float64

	// Each time is the last at which a step back was ruled out.
	tierTime, leaseTime, restoreTime time.Duration
}

func newAllocator(limits schema.LagLimits) allocator {
	return allocator{limits: limits, tiers: buildTiers(limits), allowsLeases: true, leaseTime: -leaseHold}
}

func (a *allocator) getTier() *tier { return &a.tiers[a.tierIndex] }

// allocate updates the tier, and the level and shedding state of the lanes.
func (a *allocator) allocate(now time.Duration, input *allocatorInput) {
	updateEstimates(now, input.lanes, a.tiers[len(a.tiers)-1].intervals)
	budget := max(input.capacity*packetEfficiency*(1-input.lossRate)-fixedRate, 1)
	isLastTier := a.chooseTier(now, input, budget)
	p := newPlan(now, input.lanes, a.getTier(), a.decision+1)
	if p.reason = schema.ReasonOverload; input.isFaded {
		p.reason = schema.ReasonCapacityDrop
	}
	if isLastTier {
		a.degrade(p, input, budget)
	}
	if p.hasChanged {
		a.restoreTime = now + restoreHold
	} else if a.isDegraded && now >= a.restoreTime {
		p.reason, a.restoreTime = schema.ReasonRecovery, now+restoreInterval
		p.restore(budget*restoreLoad - sum(input.backlog[:])/drainTime.Seconds())
	}
	if p.hasChanged {
		a.decision++
	}
	a.isDegraded = p.isDegraded()
	a.recentDemand += (p.getTotal() - a.recentDemand) * allocationInterval.Seconds() / trendMemory.Seconds()
	if a.getTier().policy.CopyCount == 0 {
		a.leaseTime = now
	}
	a.allowsLeases = now-a.leaseTime >= leaseHold
}

// chooseTier selects the lowest latency that fits, and reports whether no cheaper tier is left.
func (a *allocator) chooseTier(now time.Duration, input *allocatorInput, budget float64) bool {
	last := len(a.tiers) - 1
	if input.lossRate > maxLossForLastTier {
		last--
	}
	if a.isDegraded || a.tierIndex > last {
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

// degrade widens and sheds as little as keeps the lag limits. Nominal bounds are kept for as long as
// the backlog fits the lag limit. Once they are given up the backlog is drained, so that it can
// absorb a peak again before High is widened or anything is shed.
func (a *allocator) degrade(p *plan, input *allocatorInput, budget float64) {
	backlog := sum(input.backlog[:])
	allowedWait := min(a.limits[schema.Normal]-p.intervals[schema.Normal], a.limits[schema.Low]-p.intervals[schema.Low]) - deliveryTime
	isThreatened := func() bool {
		projected := backlog + (p.getTotal()-budget)*threatHorizon.Seconds()
		return projected > max(allowedWait, 0).Seconds()*max(budget-p.rates[schema.High], 0) && p.getTotal() > budget-backlog/drainTime.Seconds()
	}
	limit := budget - backlog/drainTime.Seconds()
	if isThreatened() || p.getTotal() > limit && (a.isDegraded || 2*p.getTotal()-a.recentDemand > budget*overloadLoad) {
		p.widen(schema.Low, limit*degradeLoad)
		p.widen(schema.Normal, limit*degradeLoad)
	}
	if isThreatened() {
		p.widen(schema.High, limit*degradeLoad)
		p.shed(schema.Low, limit*degradeLoad)
		p.shed(schema.Normal, limit*degradeLoad)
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
