package allocator

import (
	"math"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// Shore's CPU time follows frames and samples, not bytes, so Input.ShoreLoad widens no lane.

// The stages of Input.ShoreLoad that degrade each priority. High is never shed.
var (
	decimationStages = [schema.PriorityCount]link.LoadStage{
		link.StageDecimateHigh, link.StageDecimateNormal, link.StageDecimateLow,
	}
	sheddingStages = map[schema.Priority]link.LoadStage{
		schema.Normal: link.StageShedNormal, schema.Low: link.StageShedLow,
	}
)

const (
	// stageMargin is the hysteresis of a lane's step, as a share of a stage.
	stageMargin = 0.1
	// sheddingTurnCount is the number of hold times in which every lane has one turn of being shed.
	sheddingTurnCount = 4
	// longestShoreShare is the tier.otherShare of a complete link.StageUseLagLimits.
	longestShoreShare = 0.7
)

// shoreTier is that of a complete link.StageLengthenFrames. High keeps the margin that its repairs and copies need.
var shoreTier = tier{highShare: 0.15, otherShare: savingTier.otherShare}

// followShoreLoad sets each lane's least step. A stage applies to the lanes whose Rank its progress has passed.
func (p *plan) followShoreLoad() {
	level, turn := p.input.ShoreLoad, p.now.Seconds()/(sheddingTurnCount*p.getHoldTime().Seconds())
	isSelected := func(stage link.LoadStage, rank float64, wasSelected bool) bool {
		progress := level.GetProgress(stage)
		if wasSelected && progress > 0 {
			progress += stageMargin
		}
		return rank < progress
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		sheddingStage, isSheddable := sheddingStages[priority]
		for _, lane := range p.input.Lanes[priority] {
			least := &lane.leastStep
			least.Decimated = lane.AllowsDecimation &&
				(least.Decimated || lane.Report.RowRate*p.getInterval(shoreTier, priority) > 1) &&
				isSelected(decimationStages[priority], lane.Rank, least.Decimated)
			least.Shed = isSheddable && isSelected(sheddingStage, math.Mod(lane.Rank+turn, 1), least.Shed)
			if step := lane.limitStep(lane.Step); step != lane.Step {
				p.applyChange(priority, change{lane: lane, step: step}, schema.ReasonOverload)
			}
		}
	}
}

// limitStep returns step with the degradations that shore needs.
func (l *Lane) limitStep(step lan.Step) lan.Step {
	step.Decimated, step.Shed = step.Decimated || l.leastStep.Decimated, step.Shed || l.leastStep.Shed
	return step
}

// lengthenFrames returns item with the intervals that Input.ShoreLoad needs.
func (p *plan) lengthenFrames(item tier) tier {
	progress := p.input.ShoreLoad.GetProgress(link.StageLengthenFrames)
	item.highShare = max(item.highShare, progress*shoreTier.highShare)
	item.otherShare += progress * max(shoreTier.otherShare-item.otherShare, 0)
	item.otherShare += p.input.ShoreLoad.GetProgress(link.StageUseLagLimits) * (longestShoreShare - item.otherShare)
	return item
}
