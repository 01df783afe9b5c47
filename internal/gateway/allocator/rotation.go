package allocator

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// canTakeTurn reports whether a shed lane would fit if it were the only live one of its priority and the lower ones.
func (p *plan) canTakeTurn(priority schema.Priority, resumption change) bool {
	rate := p.getRate(priority, resumption.lane, resumption.step)
	for _, total := range p.demands[:priority] {
		rate += total.rate
	}
	return rate <= p.rate
}

// getTurnLength returns the seconds for which a lane has been shed, or live. It is never 0.
func (p *plan) getTurnLength(lane *Lane) float64 {
	return (p.now - lane.turnStart + time.Millisecond).Seconds()
}

// rotateShedLanes exchanges shed lanes for live ones of the same priority when both have had their turn of
// getHoldTime. A lane that displaces several stays shed as much longer.
func (p *plan) rotateShedLanes() {
	if p.stageCount == 0 || stages[p.stageCount-1].action != shed {
		return
	}
	item, period := stages[p.stageCount-1], p.getHoldTime().Seconds()
	live := slices.DeleteFunc(slices.Clone(p.listDegradations(item)), func(next change) bool {
		return p.getTurnLength(next.lane) < period
	})
	for _, resumption := range p.listRestorations(item) {
		if !p.canTakeTurn(item.priority, resumption) {
			continue
		}
		excess := p.getRate(item.priority, resumption.lane, resumption.step) - max(p.rate-p.getTotalRate(), 0)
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
