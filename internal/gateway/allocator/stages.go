package allocator

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

type action uint8

const (
	widen action = iota
	decimate
	shed
)

// stage is one kind of degradation for one priority. It is applied lane by lane.
type stage struct {
	action   action
	priority schema.Priority
	// isNeeded decides whether the stage starts. Until then the lag limits serve as a buffer.
	isNeeded func(*plan, schema.Priority) bool
}

// stages is the order of degradation. Restoration runs in reverse.
var stages = []stage{
	{widen, schema.Low, (*plan).isDeadlineAtRisk},
	{widen, schema.Normal, (*plan).isUnsustainable},
	{decimate, schema.Low, (*plan).isDeadlineMissed},
	{decimate, schema.Normal, (*plan).isDeadlineMissed},
	{widen, schema.High, (*plan).isDeadlineMissed},
	{decimate, schema.High, (*plan).isDeadlineMissed},
	{shed, schema.Low, (*plan).isStale},
	{shed, schema.Normal, (*plan).isStale},
	{shed, schema.High, (*plan).isStale},
}

// isDeadlineAtRisk looks ahead, because the bytes spent on nominal bounds meanwhile would be missing if the peak goes
// on to need the whole buffer at max_bound. No buffer outlasts a fade.
func (p *plan) isDeadlineAtRisk(priority schema.Priority) bool {
	_, followingLoad := p.getDeadlineLoads(priority)
	return p.input.IsFaded || p.getRateLoad() > immediateLoad || max(p.getBacklogLoad(), followingLoad) > 1 ||
		p.isDeadlineMissed(priority)
}

func (p *plan) isUnsustainable(schema.Priority) bool { return p.getSustainedLoad() > 1 }

// isDeadlineMissed predicts only the next frames. A longer prediction would decimate too early, because a storm's
// cost falls for seconds while the predictors learn it. High is not degraded for a lateness that the other lanes make
// up for by themselves.
func (p *plan) isDeadlineMissed(priority schema.Priority) bool {
	nextLoad, followingLoad := p.getDeadlineLoads(priority)
	lastingLoad := max(p.getRateLoad(), p.getHighLoad())
	if priority != schema.High {
		lastingLoad = max(lastingLoad, followingLoad)
	}
	return max(p.getHighLoad(), nextLoad) > 1+margin || lastingLoad > 1 && p.isOverdue(schema.Low)
}

// isStale ignores the backlog, which after a fade consists of encoded frames that shedding does not remove.
func (p *plan) isStale(priority schema.Priority) bool {
	return p.getRateLoad() > 1 && p.isOverdue(priority)
}

// getLoad returns the load that decides how many lanes a stage applies to, once it has started. The widening of Normal
// and Low also empties the buffer, which postpones the later stages. Those take no more than the deadlines need, unless
// a late lane shows that this was too little.
func (p *plan) getLoad(item stage) float64 {
	switch {
	case item.action == shed:
		return p.getRateLoad()
	case item.priority != schema.High && (item.action == widen || p.isOverdue(schema.Low)):
		return p.getSustainedLoad()
	}
	return p.getFeasibleLoad(item.priority)
}

// change is a possible step of one lane.
type change struct {
	lane *Lane
	step lan.Step
	// weight is the lane's rate in the less degraded of the two states.
	weight float64
}

func (p *plan) getRate(priority schema.Priority, lane *Lane, step lan.Step) float64 {
	return p.getDemand(priority, lane, step).rate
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

// getNextStep returns step itself if item does not degrade the lane further.
func (p *plan) getNextStep(item stage, lane *Lane, step lan.Step) lan.Step {
	switch item.action {
	case widen:
		if p.isKeptNominal(lane) {
			break
		}
		step.Level = min(step.Level+1, max(lane.Report.TopLevel, step.Level))
	case decimate:
		step.Decimated = step.Decimated ||
			lane.AllowsDecimation && p.isDecimationCheaper(item.priority, lane, step.Level)
	case shed:
		step.Shed = true
	}
	return step
}

// replaceDemand accounts for a lane's move between two steps.
func (p *plan) replaceDemand(priority schema.Priority, lane *Lane, from, to lan.Step) {
	before, after := p.getDemand(priority, lane, from), p.getDemand(priority, lane, to)
	p.demands[priority].add(&before, -1)
	p.demands[priority].add(&after, 1)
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

func (p *plan) isKeptNominal(lane *Lane) bool {
	return lane.IsTrainingSource && p.getCurrentStage().action == widen && p.getCurrentStage().priority != schema.High
}

func (p *plan) narrowTrainingSources() {
	for priority, lanes := range p.input.Lanes {
		for _, lane := range lanes {
			if p.isKeptNominal(lane) && lane.Step != (lan.Step{}) {
				p.applyChange(schema.Priority(priority), change{lane: lane}, schema.ReasonRecovery)
			}
		}
	}
}

// completeStages applies the stages that the site has passed to lanes that have connected since.
func (p *plan) completeStages() {
	for _, item := range stages[:max(p.stageCount-1, 0)] {
		for _, next := range p.listDegradations(item) {
			p.applyChange(item.priority, next, p.getShortageReason())
		}
	}
}

func (p *plan) getCurrentStage() stage { return stages[max(p.stageCount-1, 0)] }

// degrade goes on through the stages until the load is at targetLoad, and reports whether the link was too small.
func (p *plan) degrade() bool {
	if p.getLoad(p.getCurrentStage()) <= 1 {
		return false
	}
	for index := max(p.stageCount-1, 0); index < len(stages); index++ {
		item := stages[index]
		if index >= p.stageCount && !item.isNeeded(p, item.priority) {
			break
		}
		p.stageCount = index + 1
		for _, next := range p.listDegradations(item) {
			if p.getLoad(item) <= targetLoad {
				return true
			}
			p.applyChange(item.priority, next, p.getShortageReason())
		}
	}
	return true
}

func (p *plan) getLongestLimit() time.Duration { return slices.Max(p.limits[:]) }
