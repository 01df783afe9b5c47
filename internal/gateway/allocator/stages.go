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
// on to need the whole buffer at max_bound. No buffer outlasts a fade, and at a load of 2 it fills within one lag
// limit.
func (p *plan) isDeadlineAtRisk(priority schema.Priority) bool {
	return p.input.IsFaded || p.getRateLoad() > 2 || p.getBacklogLoad() > 1 || p.isDeadlineMissed(priority)
}

func (p *plan) isUnsustainable(schema.Priority) bool { return p.getSustainedLoad() > 1 }

// isDeadlineMissed goes by the next frames only. A prediction over the whole lag limit would decimate too early,
// because the reports overestimate a storm's cost for seconds after the predictors have learned it.
func (p *plan) isDeadlineMissed(schema.Priority) bool {
	load := max(p.getHighLoad(), p.getNextFrameLoad())
	return load > 1+margin || max(load, p.getRateLoad()) > 1 && p.isOverdue(schema.Low)
}

// isStale ignores the backlog, which after a fade consists of encoded frames that shedding does not remove.
func (p *plan) isStale(priority schema.Priority) bool {
	return p.getRateLoad() > 1 && p.isOverdue(priority)
}

// getLoad returns the load that decides how many lanes a stage applies to, once it has started.
func (p *plan) getLoad(item stage) float64 {
	if item.action == shed {
		return p.getRateLoad()
	}
	return p.getSustainedLoad()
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
		step.Level = min(step.Level+1, max(lane.Report.TopLevel, step.Level))
	case decimate:
		// A lane with a single row per frame has nothing to skip, and events or a quiet signal can leave no saving.
		interval := p.maxIntervals[item.priority]
		isSaving := lane.Report.RowRate*interval > 1 &&
			lane.Report.DecimatedSize < p.getLevelCost(lane, step.Level).Rate*interval
		step.Decimated = step.Decimated || lane.AllowsDecimation && isSaving
	case shed:
		step.Shed = true
	}
	return step
}

// listRestorations returns the steps that undo item, the lightest first.
func (p *plan) listRestorations(item stage) []change {
	p.changes = p.changes[:0]
	for _, lane := range p.input.Lanes[item.priority] {
		for step := lane.Step; ; {
			previous := getPreviousStep(item, step)
			if previous == step {
				break
			}
			restored := p.getDemand(item.priority, lane, previous)
			weight := restored.rate + p.getDrainRate(item.priority, restored)
			if item.action == shed {
				weight /= p.getTurnLength(lane)
			}
			p.changes, step = append(p.changes, change{lane, previous, weight}), previous
		}
	}
	slices.SortStableFunc(p.changes, func(a, b change) int { return cmp.Compare(a.weight, b.weight) })
	return p.changes
}

func getPreviousStep(item stage, step lan.Step) lan.Step {
	switch item.action {
	case widen:
		step.Level = max(step.Level, 1) - 1
	case decimate:
		step.Decimated = false
	case shed:
		step.Shed = false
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

// restore goes back through the stages while the load stays within targetLoad. It starts at the last stage,
// because a lane may come from another gateway with any step.
func (p *plan) restore() {
	threshold := 1 - margin
	for index, item := range slices.Backward(stages) {
		for _, next := range p.listRestorations(item) {
			// A lane that cannot get a turn must not keep all others degraded. It keeps its cheapest step meanwhile.
			if next.lane.Shed && (item.action != shed || !p.canTakeTurn(item.priority, next)) {
				continue
			}
			if p.getLoad(item) > threshold || !p.hasRoom(item, next) {
				return
			}
			p.applyChange(item.priority, next, schema.ReasonRecovery)
			threshold = targetLoad
		}
		p.stageCount = min(p.stageCount, index)
	}
}

// canTakeTurn reports whether a shed lane would fit if it were the only live one of its priority and the lower ones.
func (p *plan) canTakeTurn(priority schema.Priority, resumption change) bool {
	rate := p.getRate(priority, resumption.lane, resumption.step)
	for _, total := range p.demands[:priority] {
		rate += total.rate
	}
	return rate <= p.rate
}

func (p *plan) hasRoom(item stage, next change) bool {
	before := p.demands[item.priority]
	p.replaceDemand(item.priority, next.lane, next.lane.Step, next.step)
	load := p.getLoad(item)
	p.demands[item.priority] = before
	return load <= targetLoad
}

func (p *plan) getLongestLimit() time.Duration { return slices.Max(p.limits[:]) }

// getTurnLength returns the seconds for which a lane has been shed, or live. It is never 0.
func (p *plan) getTurnLength(lane *Lane) float64 {
	return (p.now - lane.turnStart + time.Millisecond).Seconds()
}

// rotateShedLanes exchanges shed lanes for live ones of the same priority when both have had their turn of the
// longest lag limit. A lane that displaces several stays shed as much longer.
func (p *plan) rotateShedLanes() {
	if p.stageCount == 0 || stages[p.stageCount-1].action != shed {
		return
	}
	item, period := stages[p.stageCount-1], p.getLongestLimit().Seconds()
	live := slices.DeleteFunc(slices.Clone(p.listDegradations(item)), func(next change) bool {
		return p.getTurnLength(next.lane) < period
	})
	for _, resumption := range p.listRestorations(item) {
		excess := p.getRate(item.priority, resumption.lane, resumption.step) - max(1-p.getRateLoad(), 0)*p.rate
		// At least one lane is shed in exchange, or rotation would use up the margin.
		count := 0
		for ; count < len(live) && (count == 0 || excess > 0); count++ {
			excess -= p.getRate(item.priority, live[count].lane, live[count].lane.Step)
		}
		if count == 0 || excess > 0 || p.getTurnLength(resumption.lane) < period*float64(count) {
			return
		}
		for _, next := range live[:count] {
			p.applyChange(item.priority, next, p.getShortageReason())
		}
		p.applyChange(item.priority, resumption, p.getShortageReason())
		live = live[count:]
	}
}
