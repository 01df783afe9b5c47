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
	// weight is the lane's rate in the less degraded of the two states.
	weight float64
}

// listDegradations returns the steps that item has yet to take, the heaviest first. A lane's rate falls with
// each level, so one noisy device is widened repeatedly before any other.
func (p *plan) listDegradations(item stage) []change {
	p.changes = p.changes[:0]
	for _, lane := range p.input.Lanes[item.priority] {
		for step := lane.Step; ; {
			next := p.getNextStep(item, lane, step)
			if next == step {
				break
			}
			weight := p.getRate(item.priority, lane, step)
			if item.action == shed {
				weight *= p.getTurnLength(lane)
			}
			p.changes, step = append(p.changes, change{lane, next, weight}), next
		}
	}
	slices.SortStableFunc(p.changes, func(a, b change) int { return cmp.Compare(b.weight, a.weight) })
	return p.changes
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
