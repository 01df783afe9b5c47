package gateway

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// A load is demand divided by the budget. journal/overload-allocator.md has the measurements behind
// these values.
const (
	// degradeLoad is what degrading aims at.
	degradeLoad = 0.95
	// overloadLoad is a load that no lag limit absorbs, so widening starts without a backlog. The
	// load is extrapolated at its growth over the last trendMemory, for growthExponent times as long.
	overloadLoad   = 2.5
	trendMemory    = 2 * time.Second
	growthExponent = 1.5
	// Within lightLoadMemory of a load below lightLoad, the extrapolation must reach lightOverloadLoad
	// for the first widening: it overshoots at the onset of a storm, whose peak such a link absorbs.
	lightLoad, lightOverloadLoad = 0.5, 3.5
	lightLoadMemory              = 10 * time.Second
	// Once degraded or faded, a load above 1 is taken for noise until a queue in the link or a
	// backlog of toleratedBacklog confirms it.
	toleratedBacklog = 300 * time.Millisecond

	// High is not shed before its own backlog reaches toleratedHighBacklog, because the first second of
	// a surge, in which the predictors learn, costs more than the rest.
	toleratedHighBacklog = 600 * time.Millisecond

	// threatHorizon is how far ahead the backlog is projected.
	threatHorizon = 300 * time.Millisecond
	// The projection assumes that a peak lasts. Until a frame has really waited as long as allowed,
	// High stays nominal up to a backlog of unconfirmedAllowance times what fits the lag limit.
	unconfirmedAllowance = 1.2
	// deliveryTime is the part of a lag limit that is reserved for the way to the client.
	deliveryTime = 400 * time.Millisecond
	// drainTime is how soon a backlog should be gone. High is widened to drain its own backlog in
	// highDrainTime, and shed only if that would take longer than highShedTime.
	drainTime     = 25 * time.Second
	highDrainTime = 3 * time.Second
	highShedTime  = 6 * time.Second

	// Restoring starts below restoreStartLoad and aims at restoreLoad. It waits until every lane has
	// sent a frame since the last degradation, and takes one step per restoreInterval.
	restoreStartLoad = 0.87
	restoreLoad      = 0.9
	restoreInterval  = 500 * time.Millisecond
)

// pressure is the link's state during one decision. Rates are in bytes per second.
type pressure struct {
	budget float64
	// limit is the demand at which the backlog drains in time.
	limit                float64
	backlog, highBacklog float64
	// allowedSeconds is how long the backlog may take to send. Beyond toleratedSeconds, High is widened too.
	allowedSeconds, toleratedSeconds float64
	// isConfirmed means that a load above 1 is no noise; see toleratedBacklog.
	isConfirmed bool
}

func (a *allocator) measurePressure(p *plan, input *allocatorInput, budget float64) pressure {
	allowedWait := min(a.limits[schema.Normal]-p.intervals[schema.Normal], a.limits[schema.Low]-p.intervals[schema.Low]) - deliveryTime
	result := pressure{budget: budget, backlog: sum(input.backlog[:]), highBacklog: input.backlog[schema.High], allowedSeconds: max(allowedWait, 0).Seconds()}
	result.limit = budget - result.backlog/drainTime.Seconds()
	result.isConfirmed = (a.isDegraded() || input.isFaded) && (input.isDraining || result.backlog > budget*toleratedBacklog.Seconds())
	if result.toleratedSeconds = result.allowedSeconds; input.wait < allowedWait {
		result.toleratedSeconds *= unconfirmedAllowance
	}
	return result
}

// threatens reports whether p would let Normal and Low, which get what High leaves, wait longer than maxSeconds.
func (s pressure) threatens(p *plan, maxSeconds float64) bool {
	projected := s.backlog + (p.getTotal()-s.budget)*threatHorizon.Seconds()
	return p.getTotal() > s.limit && projected > maxSeconds*max(s.budget-p.rates[schema.High], 0)
}

// degrade widens and sheds as little as keeps the lag limits. Nominal bounds are kept for as long as
// the backlog fits the lag limit. Once they are given up the backlog is drained, so that it can
// absorb a peak again before High is widened or anything is shed. A fade outlasts any backlog, so
// it gives them up at once.
func (a *allocator) degrade(p *plan, state pressure) {
	growth := math.Pow(a.growth.factor, growthExponent)
	load := p.getTotal() / state.budget
	wasLight := p.now < a.lightLoadEnd && !a.isDegraded()
	isRising := load > overloadLoad || load*growth > lightOverloadLoad || !wasLight && load*growth > overloadLoad
	if state.threatens(p, state.allowedSeconds) || p.getTotal() > state.limit && (isRising || state.isConfirmed) {
		target := state.limit * degradeLoad
		// Only the growth of most devices is widened for in advance, so a noisy one costs the others nothing.
		if p.now < a.surgeEnd {
			target /= growth
		}
		p.widen(schema.Low, target)
		p.widen(schema.Normal, target)
	}
	if state.threatens(p, state.toleratedSeconds) {
		target := min(state.limit, state.budget*degradeLoad)
		p.widen(schema.High, target)
		p.shed(schema.Low, target)
		p.shed(schema.Normal, target)
	}
	a.degradeHigh(p, state)
}

// degradeHigh answers High's own backlog, which alone can threaten it because High is served first.
// The other lanes get no bytes meanwhile, so they take each step before High does.
func (a *allocator) degradeHigh(p *plan, state pressure) {
	if limit := state.budget - state.highBacklog/highDrainTime.Seconds(); p.rates[schema.High] > limit {
		p.widen(schema.Low, lowestTarget)
		p.widen(schema.Normal, lowestTarget)
		p.widen(schema.High, p.getTotal()-p.rates[schema.High]+limit*degradeLoad)
	}
	limit := state.budget - state.highBacklog/highShedTime.Seconds()
	isOverLimit := p.rates[schema.High] > limit && state.highBacklog > state.budget*toleratedHighBacklog.Seconds()
	if isOverLimit || a.isHighShed() {
		p.shed(schema.Low, lowestTarget)
		p.shed(schema.Normal, lowestTarget)
	}
	if isOverLimit {
		p.shed(schema.High, limit*degradeLoad)
	}
}

// getSettleTime returns how long it takes until every live lane has sent a frame.
func (a *allocator) getSettleTime(p *plan) time.Duration {
	if a.isHighShed() {
		return max(p.intervals[schema.High], allocationInterval)
	}
	return slices.Max(p.intervals[:])
}

// restore takes a step back if there is spare capacity. What it adds is a prediction until the lanes have sent
// a frame, so it counts twice for that long. If the nominal demand fits, one step restores all.
func (a *allocator) restore(p *plan, input *allocatorInput, budget float64) {
	a.restoreReserve *= max(1-allocationInterval.Seconds()/a.getSettleTime(p).Seconds(), 0)
	before := p.getTotal()
	drainRate := input.backlog[schema.High] / highDrainTime.Seconds()
	// The other lanes' backlog waits for High, so it must not keep High shed.
	if !a.isHighShed() {
		drainRate += sum(input.backlog[schema.Normal:]) / drainTime.Seconds()
	}
	committed := before + a.restoreReserve + drainRate
	if !a.isDegraded() || p.now < a.restoreTime || committed > budget*restoreStartLoad {
		return
	}
	p.reason, a.restoreTime = schema.ReasonRecovery, p.now+restoreInterval
	spareCapacity := budget*restoreLoad - committed
	if !a.isHighShed() && p.predictNominalTotal()+drainRate <= budget*restoreLoad {
		spareCapacity = math.Inf(1)
	}
	p.restore(spareCapacity, a.isHighShed())
	a.restoreReserve += p.getTotal() - before
	if p.hasChanged && p.now < a.recoveryEnd {
		a.recoveryEnd = p.now + tierHold
	}
}
