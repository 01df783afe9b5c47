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

	// leaseHold keeps leases, which raise demand, from being granted and revoked in quick succession.
	leaseHold = 10 * time.Second
)

// allocatorInput is what an allocation depends on, besides the allocator's own state.
type allocatorInput struct {
	// capacity is in bytes per second on the wire, and backlog in bytes.
	capacity, lossRate  float64
	isFaded, isDraining bool
	// liveRate is what the link has recently carried of live lanes, in bytes per second.
	liveRate float64
	// repairTime is the delay of a High frame that is lost once.
	repairTime time.Duration
	// wait is the age of the oldest unsent frame of Normal or Low.
	wait    time.Duration
	backlog [schema.PriorityCount]float64
	lanes   [schema.PriorityCount][]*lane
}

// allocator divides the link among the lanes. Its result is a function of its arguments and of the
// hysteresis state below. It gives up, in this order, and restores in reverse: leases and
// redundancy, short frame intervals, the precision of Low, Normal and High, and their freshness.
type allocator struct {
	limits schema.LagLimits
	tiers  []tier
	// current is tiers[tierIndex], with shorter intervals until recoveryEnd.
	tierIndex   int
	current     tier
	recoveryEnd time.Duration

	allowsLeases              bool
	decision                  uint16
	widenedCounts, shedCounts [schema.PriorityCount]int
	// demand is in bytes per second.
	demand float64
	growth growthEstimator
	// surgeEnd is when every lane has sent a frame since demand last surged.
	surgeEnd time.Duration
	// lightLoadEnd is lightLoadMemory after the payload last took less than lightLoad.
	lightLoadEnd time.Duration
	// restoreReserve is the decaying margin on recently restored demand.
	restoreReserve float64

	// tierTime and leaseTime are when a step back was last ruled out; restoreTime is when the next
	// restoration may start.
	tierTime, leaseTime, restoreTime time.Duration
}

func newAllocator(limits schema.LagLimits, batchRows bool) allocator {
	tiers := slices.DeleteFunc(buildTiers(limits), func(t tier) bool { return batchRows && t.intervals[schema.High] == 0 })
	return allocator{limits: limits, tiers: tiers, current: tiers[0], allowsLeases: true, leaseTime: -leaseHold}
}

func (a *allocator) isDegraded() bool {
	return a.widenedCounts != [schema.PriorityCount]int{} || a.shedCounts != [schema.PriorityCount]int{}
}

func (a *allocator) isHighShed() bool { return a.shedCounts[schema.High] > 0 }

// allocate updates the tier, and the level and shedding state of the lanes.
func (a *allocator) allocate(now time.Duration, input *allocatorInput) {
	isSurging := updateEstimates(now, input.lanes, a.tiers[len(a.tiers)-1].intervals)
	a.growth.update(input.lanes)
	budget := max(input.capacity*packetEfficiency*(1-input.lossRate)-fixedRate, 1)
	isLastTier := a.chooseTier(now, input, budget)
	a.applyRecovery(now, input, budget)
	p := newPlan(now, input.lanes, &a.current, a.decision+1)
	if p.reason = schema.ReasonOverload; input.isFaded {
		p.reason = schema.ReasonCapacityDrop
	}
	if sumPayloadRates(input.lanes) < budget*lightLoad {
		a.lightLoadEnd = now + lightLoadMemory
	}
	if isSurging {
		a.surgeEnd = now + slices.Max(p.intervals[:])
	}
	if isLastTier {
		// A lane that is shed now may not have sent a frame from the surge, which High has.
		if now < a.surgeEnd {
			p.minSampleSize = measureSampleSize(input.lanes[schema.High])
		}
		a.degrade(p, a.measurePressure(p, input, budget))
	}
	isDegrading := p.hasChanged
	if !isDegrading {
		a.restore(p, input, budget)
	}
	if p.hasChanged {
		a.decision++
	}
	for priority, lanes := range input.lanes {
		a.widenedCounts[priority], a.shedCounts[priority] = countLanes(lanes)
	}
	if isDegrading {
		a.restoreTime = now + a.getSettleTime(p) + restoreInterval
	}
	a.demand = p.getTotal()
	if a.current.policy.CopyCount == 0 {
		a.leaseTime = now
	}
	a.allowsLeases = now-a.leaseTime >= leaseHold
}

func sumPayloadRates(lanes [schema.PriorityCount][]*lane) (total float64) {
	for priority := range lanes {
		for _, item := range lanes[priority] {
			total += item.payloadRate
		}
	}
	return total
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
