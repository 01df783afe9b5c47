package allocator

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// change is a possible step of one lane.
type change struct {
	lane *Lane
	step lan.Step
	// weight is the lane's rate in the less degraded of the two states, or its nominal rate if the stage is whole.
	weight float64
	// isStarted means that a whole stage has left the lane between its nominal bounds and its top level.
	isStarted bool
}

// isWhole reports whether the stage takes one lane through all its levels before the next. Backfill sends a widened row
// again in full, whatever its level, so that owes the fewest rows. High lanes take turns instead, level by level, since
// their live precision matters most. journal/decisions/widening-order.md has the measurements.
func (s *stage) isWhole() bool { return s.action <= widenSources && s.priority != schema.High }

// newChange returns the change of lane to step. lighter is the less degraded of step and the one before it.
func (p *plan) newChange(item stage, lane *Lane, step, lighter lan.Step) change {
	if !item.isWhole() {
		return change{lane: lane, step: step, weight: p.getRate(item.priority, lane, lighter)}
	}
	return change{
		lane: lane, step: step, weight: p.getRate(item.priority, lane, lan.Step{}),
		isStarted: lane.Level > 0 && lane.Level < lane.Report.TopLevel,
	}
}

// sortChanges puts the started lanes first, and then orders by weight times sign.
func (p *plan) sortChanges(sign float64) []change {
	slices.SortStableFunc(p.changes, func(a, b change) int {
		if a.isStarted == b.isStarted {
			return cmp.Compare(sign*a.weight, sign*b.weight)
		} else if a.isStarted {
			return -1
		}
		return 1
	})
	return p.changes
}

// listDegradations returns the steps that item has yet to take, the heaviest first.
func (p *plan) listDegradations(item stage) []change {
	p.changes = p.changes[:0]
	for _, lane := range p.input.Lanes[item.priority] {
		for step := lane.Step; ; {
			next := p.getNextStep(item, lane, step)
			if next == step {
				break
			}
			degradation := p.newChange(item, lane, next, step)
			if item.action == shed {
				degradation.weight *= p.getTurnLength(lane)
			}
			p.changes, step = append(p.changes, degradation), next
		}
	}
	return p.sortChanges(-1)
}

// includes reports whether the stage concerns a lane of its priority.
func (s *stage) includes(lane *Lane) bool {
	return s.action > widenSources || s.priority == schema.High || lane.IsTrainingSource == (s.action == widenSources)
}

// getNextStep returns step itself if item does not degrade the lane further.
func (p *plan) getNextStep(item stage, lane *Lane, step lan.Step) lan.Step {
	switch {
	case !item.includes(lane):
	case item.action == shed:
		step.Shed = true
	case item.action == decimate:
		step.Decimated = step.Decimated ||
			lane.AllowsDecimation && p.isDecimationCheaper(item.priority, lane, step.Level)
	default:
		step.Level = min(step.Level+1, max(lane.Report.TopLevel, step.Level))
	}
	return step
}

// isDecimationCheaper reports whether a decimated frame is smaller than the lane's rows at level. A lane with a single
// row per frame has nothing to skip, and events or a quiet signal can leave no saving.
func (p *plan) isDecimationCheaper(priority schema.Priority, lane *Lane, level uint8) bool {
	// A keyframe is always smaller with one row, and its lane has no measured costs yet.
	if lane.Report.KeyframeSize > 0 {
		return true
	}
	seconds := p.maxIntervals[priority]
	return lane.Report.RowRate*seconds > 1 && lane.Report.DecimatedSize < p.getLevelCost(lane, level).Rate*seconds
}

// replaceDemand accounts for a lane's move between two steps.
func (p *plan) replaceDemand(priority schema.Priority, lane *Lane, from, to lan.Step) {
	p.demands[priority].addLane(p.getDemand(priority, lane, from), -1)
	p.demands[priority].addLane(p.getDemand(priority, lane, to), 1)
}

func (p *plan) applyChange(priority schema.Priority, item change, reason schema.Reason) {
	lane := item.lane
	p.replaceDemand(priority, lane, lane.Step, item.step)
	if lane.Shed != item.step.Shed {
		lane.turnStart = p.now
	}
	lane.Step, lane.Reason = item.step, reason
	lane.Decision, p.hasChanged = p.decision+1, true
}

func (p *plan) getShortageReason() schema.Reason {
	if p.input.IsFaded {
		return schema.ReasonCapacityDrop
	}
	return schema.ReasonOverload
}
