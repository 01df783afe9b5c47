package allocator

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

type action uint8

const (
	widen action = iota
	// widenSources widens the lanes that widen leaves out, because they supply training data.
	widenSources
	decimate
	shed
)

// stage is one kind of degradation for one priority. It is applied lane by lane.
type stage struct {
	action   action
	priority schema.Priority
	// The stage starts when both criteria fail. It then applies to as many lanes as goal needs.
	trigger, goal criterion
}

// The criteria of the stages. journal/decisions/overload-feasibility.md has the values that were tried.
var (
	// anticipated looks beyond the lag limit, because the bytes spent on nominal bounds meanwhile would be missing if
	// the peak goes on to need the whole buffer at max_bound.
	anticipated = criterion{start: 0.5, end: 1.5, span: minSpan, hasAllHorizons: true}
	// drained keeps half of the lag limit free for the next peak.
	drained = criterion{start: minSpan, end: 1, slack: 0.5, span: 1, isLasting: true, hasAllHorizons: true}
	// punctual starts where decimation first saves a frame. Its tolerance is the reports' error at a storm's onset.
	punctual = criterion{start: 2 * minSpan, end: 1, span: minSpan, tolerance: 0.25}
	// imminent doubles that for the first decimation, because a storm's cost falls while the predictors learn it.
	imminent = criterion{start: 2 * minSpan, end: 1, span: minSpan, tolerance: 0.5}
	// fresh lets Normal and Low use their time for a repair, and a bucket's rounding, before High is degraded for them.
	fresh = criterion{
		start: 2 * minSpan, end: 1, slack: -1.0 / bucketCount, span: minSpan, tolerance: 0.25, ignoresQueue: true,
	}
	// timely keeps a buffer. High has lost its nominal bounds already, so a needless decimation costs little.
	timely = criterion{
		start: 2 * minSpan, end: 1, slack: 0.5, span: minSpan, ignoresQueue: true, extrapolatesHighError: true,
	}
	// lasting ignores the backlog, which after a fade consists of encoded frames that shedding does not remove.
	lasting = criterion{isLasting: true}
)

func makeLasting(c criterion) criterion {
	c.isLasting = true
	return c
}

// stages is the order of degradation. Restoration runs in reverse.
var stages = []stage{
	{widen, schema.Low, anticipated, drained},
	{widen, schema.Normal, drained, drained},
	{widenSources, schema.Low, drained, drained},
	{widenSources, schema.Normal, drained, drained},
	{decimate, schema.Low, imminent, makeLasting(imminent)},
	{decimate, schema.Normal, punctual, makeLasting(punctual)},
	{widen, schema.High, fresh, makeLasting(fresh)},
	{decimate, schema.High, timely, makeLasting(timely)},
	{shed, schema.Low, lasting, lasting},
	{shed, schema.Normal, lasting, lasting},
	{shed, schema.High, lasting, lasting},
}

// hasReached reports whether the first stage with kind, or a later one, is in use.
func (a *Allocator) hasReached(kind action) bool {
	return slices.ContainsFunc(stages[:a.stageCount], func(item stage) bool { return item.action == kind })
}

// isTriggered reports whether a stage that is not in use has to start.
func (p *plan) isTriggered(item stage) bool {
	switch {
	case item.action == shed && !p.isOverdue(item.priority):
		// Shedding makes lanes stale, so it needs more than a prediction that they will be.
		return false
	case item == stages[0] && p.input.IsFaded:
		// No buffer outlasts a fade.
		return true
	}
	return p.getLoad(item.trigger) > 1
}

// isOverdue reports whether a lane of a priority up to last has waited so long that it is about to become stale.
// A device sends a full buffer without a request, and those rows wait in the gateway's queue instead.
func (p *plan) isOverdue(last schema.Priority) bool {
	for priority, wait := range p.input.Waits[:last+1] {
		if max(wait.Seconds(), p.input.Queued[priority]/p.rate) > p.deadlines[priority] {
			return true
		}
	}
	return false
}

// narrowTrainingSources restores the lanes that were widened before they became training sources.
func (p *plan) narrowTrainingSources() {
	if p.hasReached(widenSources) {
		return
	}
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		for _, lane := range p.input.Lanes[priority] {
			if lane.IsTrainingSource && !lane.Shed && lane.Step != lane.leastStep {
				p.applyChange(priority, change{lane: lane, step: lane.leastStep}, schema.ReasonRecovery)
			}
		}
	}
}

// degrade goes on through the stages until the load is at targetLoad, and reports whether the link was too small.
func (p *plan) degrade() bool {
	current := max(p.stageCount-1, 0)
	// The stages that the site has passed also apply to lanes that have connected since.
	for _, item := range stages[:current] {
		for _, next := range p.listDegradations(item) {
			p.applyChange(item.priority, next, p.getShortageReason())
		}
	}
	if p.getLoad(stages[current].goal) <= 1 {
		// The next stage can have the stricter criterion.
		if current+1 == len(stages) || p.stageCount == 0 || len(p.listDegradations(stages[current])) > 0 ||
			!p.isTriggered(stages[current+1]) {
			return false
		}
		current++
	}
	for index := current; index < len(stages) && (index < p.stageCount || p.isTriggered(stages[index])); index++ {
		item := stages[index]
		p.stageCount = index + 1
		for _, next := range p.listDegradations(item) {
			if p.getLoad(item.goal) <= targetLoad {
				return true
			}
			p.applyChange(item.priority, next, p.getShortageReason())
		}
	}
	return true
}

func (p *plan) getLongestLimit() time.Duration { return slices.Max(p.limits[:]) }

// maxHoldTime keeps a lag limit of hours from delaying restoration, leases and the turns of shed lanes as long.
const maxHoldTime = 30 * time.Second

// getHoldTime returns how long a decision lasts that must not alternate with its own effect.
func (p *plan) getHoldTime() time.Duration { return min(p.getLongestLimit(), maxHoldTime) }
