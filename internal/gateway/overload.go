package gateway

import (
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
	// load is extrapolated by its rise over the last trendMemory.
	overloadLoad = 2.5
	trendMemory  = 2 * time.Second
	// Once degraded, a load above 1 is taken for noise until a backlog of toleratedBacklog confirms it.
	toleratedBacklog = 300 * time.Millisecond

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

	// Restoring starts below restoreStartLoad and aims at restoreLoad. It waits until every lane has
	// sent a frame since the last degradation, and takes one step per restoreInterval.
	restoreStartLoad = 0.87
	restoreLoad      = 0.9
	restoreInterval  = 500 * time.Millisecond
)

// pressure is the link's state during one decision. Rates are in bytes per second.
type pressure struct {
	budget float64
	// limit is the demand at which the backlog drains in time, and highLimit the same for High alone.
	limit, highLimit float64
	backlog          float64
	// allowedSeconds is how long the backlog may take to send.
	allowedSeconds float64
}

func (a *allocator) measurePressure(p *plan, input *allocatorInput, budget float64) pressure {
	allowedWait := min(a.limits[schema.Normal]-p.intervals[schema.Normal], a.limits[schema.Low]-p.intervals[schema.Low]) - deliveryTime
	result := pressure{budget: budget, backlog: sum(input.backlog[:]), allowedSeconds: max(allowedWait, 0).Seconds()}
	result.limit = budget - result.backlog/drainTime.Seconds()
	result.highLimit = budget - input.backlog[schema.High]/highDrainTime.Seconds()
	if input.wait < allowedWait {
		result.allowedSeconds *= unconfirmedAllowance
	}
	return result
}

// threatens reports whether p would let Normal and Low, which get what High leaves, exceed their lag limit.
func (s pressure) threatens(p *plan) bool {
	projected := s.backlog + (p.getTotal()-s.budget)*threatHorizon.Seconds()
	return p.getTotal() > s.limit && projected > s.allowedSeconds*max(s.budget-p.rates[schema.High], 0)
}

// degrade widens and sheds as little as keeps the lag limits. Nominal bounds are kept for as long as
// the backlog fits the lag limit. Once they are given up the backlog is drained, so that it can
// absorb a peak again before High is widened or anything is shed.
func (a *allocator) degrade(p *plan, state pressure, isSurging bool) {
	rise := max(p.getTotal()-a.recentDemand, 0)
	isRising := p.getTotal()+rise > state.budget*overloadLoad
	isConfirmed := a.isDegraded() && state.backlog > state.budget*toleratedBacklog.Seconds()
	if state.threatens(p) || p.getTotal() > state.limit && (isRising || isConfirmed) {
		target := state.limit * degradeLoad
		if isSurging {
			target -= rise / 2
		}
		p.widen(schema.Low, target)
		p.widen(schema.Normal, target)
	}
	if state.threatens(p) {
		target := min(state.limit, state.budget*degradeLoad)
		p.widen(schema.High, target)
		p.shed(schema.Low, target)
		p.shed(schema.Normal, target)
	}
	// High is served first, so only its own backlog can threaten it.
	if p.rates[schema.High] > state.highLimit {
		p.shed(schema.High, p.getTotal()-p.rates[schema.High]+state.highLimit*degradeLoad)
	}
}

// restore takes a step back if there is spare capacity. What it adds is a prediction until the lanes have sent
// a frame, so it counts twice for that long.
func (a *allocator) restore(p *plan, input *allocatorInput, budget float64) {
	a.restoreReserve *= max(1-allocationInterval.Seconds()/slices.Max(p.intervals[:]).Seconds(), 0)
	before := p.getTotal()
	committed := before + a.restoreReserve + sum(input.backlog[:])/drainTime.Seconds()
	if !a.isDegraded() || p.now < a.restoreTime || committed > budget*restoreStartLoad {
		return
	}
	p.reason, a.restoreTime = schema.ReasonRecovery, p.now+restoreInterval
	p.restore(budget*restoreLoad - committed)
	a.restoreReserve += p.getTotal() - before
}
