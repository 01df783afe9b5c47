package allocator

// adoptSteps handles steps beyond the stages in use, which lanes bring from another gateway or an earlier connection.
func (p *plan) adoptSteps() {
	for index := len(stages) - 1; index >= p.stageCount; index-- {
		for _, next := range p.listRestorations(stages[index]) {
			if p.isRestorable(stages[index], next) {
				p.freeCapacity(index, next)
				return
			}
		}
	}
}

// freeCapacity applies the stages before stageIndex until restore has the capacity for restoration. If all of them are
// not enough, the stage at stageIndex is in use. It compares only rates, because a takeover's backlog is transient.
func (p *plan) freeCapacity(stageIndex int, restoration change) {
	priority, lane := stages[stageIndex].priority, restoration.lane
	addedRate := p.getRate(priority, lane, restoration.step) - p.getRate(priority, lane, lane.Step)
	maxRate := min(p.rate*(1-margin), p.rate*targetLoad-addedRate)
	for index := max(p.stageCount-1, 0); p.getTotalRate() > maxRate; index++ {
		p.stageCount = index + 1
		if index == stageIndex {
			return
		}
		for _, next := range p.listDegradations(stages[index]) {
			if p.getTotalRate() > maxRate {
				p.applyChange(stages[index].priority, next, p.getShortageReason())
			}
		}
	}
}
