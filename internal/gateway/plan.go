package gateway

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// blockedDecay lowers the estimate of a shed lane each time that it alone is too large to resume.
// Only resuming it can show whether it has become quiet.
const blockedDecay = 0.97

// lowestTarget is below any demand, so every step is applied.
const lowestTarget = -1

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
	// minSampleSize is the least that a lane is assumed to need per sample at level 0 once it is shed.
	minSampleSize float64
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

// predictNominalTotal returns the demand with every lane live at level 0.
func (p *plan) predictNominalTotal() (total float64) {
	for priority := range p.lanes {
		for _, item := range p.lanes[priority] {
			total += item.predictRate(0, p.intervals[priority])
		}
	}
	return total
}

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
	if s.isShed {
		s.lane.setNominalRate(max(s.lane.getNominalRate(), p.minSampleSize*s.lane.getSampleRate()))
	}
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

// restore undoes steps in the reverse order of degradation, the lightest lane first. It uses half of
// spareCapacity, or up to all of it for a single step, which may be large on a small site.
// isHighOnly stops it once High is resumed.
func (p *plan) restore(spareCapacity float64, isHighOnly bool) {
	target := p.getTotal() + spareCapacity/2
	for _, listSteps := range []func(schema.Priority) []step{p.listResumptions, p.listNarrowings} {
		for priority := range schema.Priority(schema.PriorityCount) {
			steps := listSteps(priority)
			slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.weight, b.weight) })
			for _, s := range steps {
				if p.getTotal()+s.change <= target || !p.hasChanged && s.change <= spareCapacity {
					p.applyStep(priority, s)
					continue
				}
				if !p.hasChanged && s.lane.isShed {
					s.lane.payloadRate *= blockedDecay
				}
				return
			}
			if isHighOnly {
				return
			}
		}
	}
}

func (p *plan) listResumptions(priority schema.Priority) (steps []step) {
	for _, item := range p.lanes[priority] {
		if rate := item.predictRate(item.level, p.intervals[priority]); item.isShed {
			steps = append(steps, step{item, item.level, false, rate, rate})
		}
	}
	return steps
}

func (p *plan) listNarrowings(priority schema.Priority) (steps []step) {
	for _, item := range p.lanes[priority] {
		for level := item.level; level > 0; level-- {
			rate := item.predictRate(level-1, p.intervals[priority])
			steps = append(steps, step{item, level - 1, false, rate, rate - item.predictRate(level, p.intervals[priority])})
		}
	}
	return steps
}
