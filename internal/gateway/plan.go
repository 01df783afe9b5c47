package gateway

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// plan applies one decision to the lanes, while it tracks their predicted demand.
type plan struct {
	now       time.Duration
	lanes     [schema.PriorityCount][]*lane
	intervals [schema.PriorityCount]time.Duration
	// rates holds the bytes per second of each priority's live lanes.
	rates      [schema.PriorityCount]float64
	decision   uint16
	reason     schema.Reason
	hasChanged bool
}

func newPlan(now time.Duration, lanes [schema.PriorityCount][]*lane, current *tier, decision uint16) *plan {
	return &plan{now: now, lanes: lanes, intervals: current.intervals, rates: predictRates(lanes, current), decision: decision}
}

func predictRates(lanes [schema.PriorityCount][]*lane, candidate *tier) (rates [schema.PriorityCount]float64) {
	for priority := range lanes {
		for _, item := range lanes[priority] {
			if !item.isShed {
				rates[priority] += item.predictRate(item.level, candidate.intervals[priority])
			}
		}
	}
	return rates
}

func (p *plan) getTotal() float64 { return sum(p.rates[:]) }

func countLanes(lanes []*lane) (widenedCount, shedCount int) {
	for _, item := range lanes {
		if widenedCount += min(int(item.level), 1); item.isShed {
			shedCount++
		}
	}
	return widenedCount, shedCount
}

// step is a possible change of one lane.
type step struct {
	lane *lane
	// level and isShed are the lane's new state.
	level  uint8
	isShed bool
	// weight orders the steps, and change is their effect on the demand.
	weight, change float64
}

func (p *plan) applyStep(priority schema.Priority, s step) {
	s.lane.setAllocation(p.now, s.level, s.isShed)
	s.lane.reason, s.lane.decision = p.reason, p.decision
	p.rates[priority] += s.change
	p.hasChanged = true
}

// applyUntilBelow applies steps, the heaviest first, until the demand is at most target.
func (p *plan) applyUntilBelow(priority schema.Priority, steps []step, target float64) {
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(b.weight, a.weight) })
	for _, s := range steps {
		if p.getTotal() <= target {
			return
		}
		p.applyStep(priority, s)
	}
}

// applyWhileBelow applies steps, the lightest first, while the demand stays at most target.
// It reports whether it applied all.
func (p *plan) applyWhileBelow(priority schema.Priority, steps []step, target float64) bool {
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.weight, b.weight) })
	for _, s := range steps {
		if p.getTotal()+s.change > target {
			return false
		}
		p.applyStep(priority, s)
	}
	return true
}

// widen levels the lanes' demand from the top: one noisy device is widened repeatedly before any other.
// A lane's weight falls with each level, so its own steps stay in order.
func (p *plan) widen(priority schema.Priority, target float64) {
	var steps []step
	for _, item := range p.lanes[priority] {
		for level := item.level; level < item.topLevel && !item.isShed; level++ {
			rate := item.predictRate(level, p.intervals[priority])
			steps = append(steps, step{item, level + 1, false, rate, item.predictRate(level+1, p.intervals[priority]) - rate})
		}
	}
	p.applyUntilBelow(priority, steps, target)
}

func (p *plan) shed(priority schema.Priority, target float64) {
	var steps []step
	for _, item := range p.lanes[priority] {
		if rate := item.predictRate(item.level, p.intervals[priority]); !item.isShed {
			steps = append(steps, step{item, item.level, true, rate, -rate})
		}
	}
	p.applyUntilBelow(priority, steps, target)
}

// restore undoes as much as fits target, in the reverse order of degradation.
func (p *plan) restore(target float64) {
	for _, undo := range []func(schema.Priority, float64) bool{p.resume, p.narrow} {
		for priority := range schema.Priority(schema.PriorityCount) {
			if !undo(priority, target) {
				return
			}
		}
	}
}

func (p *plan) resume(priority schema.Priority, target float64) bool {
	var steps []step
	for _, item := range p.lanes[priority] {
		if rate := item.predictRate(item.level, p.intervals[priority]); item.isShed {
			steps = append(steps, step{item, item.level, false, rate, rate})
		}
	}
	return p.applyWhileBelow(priority, steps, target)
}

func (p *plan) narrow(priority schema.Priority, target float64) bool {
	var steps []step
	for _, item := range p.lanes[priority] {
		for level := item.level; level > 0; level-- {
			rate := item.predictRate(level-1, p.intervals[priority])
			steps = append(steps, step{item, level - 1, false, rate, rate - item.predictRate(level, p.intervals[priority])})
		}
	}
	return p.applyWhileBelow(priority, steps, target)
}
