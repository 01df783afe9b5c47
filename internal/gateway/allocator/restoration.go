package allocator

import (
	"slices"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// maxEstimateError is the factor by which a lane's cost at a step that it does not use can exceed its report; see
// journal/decisions/overload-cost-estimate.md.
const maxEstimateError = 2

// restore goes back through the stages while the load is below 1-margin. It starts at the last stage, because a lane
// may come from another gateway with any step.
//
// The cost of a step that a lane does not use is uncertain. So the free load enters restorableLoad gradually,
// and the first lanes' frames correct the estimates before the rest is used. elapsed is the seconds since the last
// allocation.
func (p *plan) restore(elapsed float64) {
	// Short frames mean that the next deadlines are tight, whatever the load. Shedding does not depend on them.
	isTight := p.chooseSpan() < 1
	for index, item := range slices.Backward(stages) {
		if isTight && item.action != shed || p.hasOldRows(item) {
			return
		}
		for _, next := range p.listRestorations(item) {
			if !p.isRestorable(item, next) {
				continue
			}
			load := p.getLoad(item.goal)
			if load > 1-margin {
				return
			}
			freeLoad := targetLoad - load
			if elapsed > 0 {
				p.restorableLoad += freeLoad * p.getRestorableShare(item.priority, elapsed)
			}
			p.restorableLoad, elapsed = min(p.restorableLoad, freeLoad), 0
			addedLoad := p.getLoadAfter(item, next) - load
			if addedLoad > p.restorableLoad {
				return
			}
			p.restorableLoad -= max(addedLoad, 0)
			p.applyChange(item.priority, next, schema.ReasonRecovery)
		}
		p.stageCount = min(p.stageCount, index)
	}
	p.restorableLoad = 0
}

// hasOldRows reports whether item has decimated a lane, and one of its priority has used half of its time, or their
// rows from an ended surge would occupy the link for a part of the shorter lag limit. The end of decimation would turn
// all of them into frames at once.
func (p *plan) hasOldRows(item stage) bool {
	if item.action != decimate || item.priority == schema.High {
		return false
	}
	var surgeSize float64
	restorations := p.listRestorations(item)
	for _, next := range restorations {
		cost := p.getLevelCost(next.lane, next.step.Level)
		surgeSize += cost.Backlog - maxEstimateError*cost.Rate*(p.now-next.lane.SentTime).Seconds()
	}
	return len(restorations) > 0 && (p.input.Waits[item.priority].Seconds() > p.maxIntervals[item.priority]/2 ||
		surgeSize > minSpan*p.rate*p.horizons[len(p.horizons)-1].interval)
}

// isRestorable excludes a lane that cannot get a turn, which must not keep all others degraded. A shed lane keeps its
// cheapest step.
func (p *plan) isRestorable(item stage, next change) bool {
	return !next.lane.Shed || item.action == shed && p.canTakeTurn(item.priority, next)
}

// getRestorableShare returns the part of the free load that elapsed seconds release. Its time constant is the mean time
// until a lane's next frame on a full link. A site that fits at nominal bounds despite maxEstimateError need not wait.
func (p *plan) getRestorableShare(restored schema.Priority, elapsed float64) float64 {
	var nominalRate float64
	for priority := range schema.Priority(schema.PriorityCount) {
		for _, lane := range p.input.Lanes[priority] {
			nominalRate += p.getRate(priority, lane, lan.Step{})
		}
	}
	if nominalRate*maxEstimateError < p.rate {
		return 1
	}
	interval := p.getLongestInterval()
	if shortest := p.horizons[len(p.horizons)-1]; p.limits[restored] <= shortest.limit {
		interval = shortest.interval
	}
	return elapsed / (min(interval, maxHoldTime.Seconds()) / 2)
}

// getLoadAfter returns the load of item's goal after next.
func (p *plan) getLoadAfter(item stage, next change) float64 {
	before := p.demands[item.priority]
	p.replaceDemand(item.priority, next.lane, next.lane.Step, next.step)
	load := p.getLoad(item.goal)
	p.demands[item.priority] = before
	return load
}

// listRestorations returns the steps that undo item, the lightest first.
func (p *plan) listRestorations(item stage) []change {
	p.changes = p.changes[:0]
	for _, lane := range p.input.Lanes[item.priority] {
		for step := lane.Step; item.includes(lane); {
			previous := lane.limitStep(getPreviousStep(item, step))
			if previous == step {
				break
			}
			restoration := p.newChange(item, lane, previous, previous)
			if item.action == shed {
				restoration.weight /= p.getTurnLength(lane)
			}
			p.changes, step = append(p.changes, restoration), previous
		}
	}
	return p.sortChanges(1)
}

func getPreviousStep(item stage, step lan.Step) lan.Step {
	switch item.action {
	case widen, widenSources:
		step.Level = max(step.Level, 1) - 1
	case decimate:
		step.Decimated = false
	case shed:
		step.Shed = false
	}
	return step
}
