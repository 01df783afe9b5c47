package eval

import (
	"sort"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// backfillInterval is about the time that a backfill frame covers.
	backfillInterval = 10 * time.Second
	// payloadShare is the share of a link that frames get, after packet headers, reports and the repair of 1% loss.
	payloadShare = 0.9
	// firstLevelSaving is about the share of a lane's bits that doubling its bounds saves. The estimate takes all
	// rows of a priority as owed from that saving on. The allocator widens fewer lanes further, so this errs upward.
	firstLevelSaving = 0.4
)

// periodCost holds the bits of each priority in one period of sustainedSecondCount seconds.
type periodCost struct{ nominal, widest, backfill [schema.PriorityCount]float64 }

// getSurplus returns what a link that carries capacityBits in the period leaves for backfill. If the nominal bounds
// do not fit, it is minus the backfill of the lanes that are widened instead, from the lowest priority on.
func (c *periodCost) getSurplus(capacityBits float64) (surplus float64) {
	excess := c.nominal[schema.High] + c.nominal[schema.Normal] + c.nominal[schema.Low] - capacityBits
	if excess <= 0 {
		return -excess
	}
	for priority := schema.PriorityCount - 1; priority >= 0 && excess > 0; priority-- {
		saving := c.nominal[priority] - c.widest[priority]
		surplus -= c.backfill[priority] * excess / max(min(saving, firstLevelSaving*c.nominal[priority]), excess)
		excess -= max(saving, 0)
	}
	return surplus
}

// findSustainedLinkKbps returns the lowest rate at which backfill keeps up with a run of secondCount seconds that
// repeats forever.
func findSustainedLinkKbps(secondCount int64, nominal, widest, backfill *[schema.PriorityCount]meter) float64 {
	const stepKbps = 0.1
	costs := make([]periodCost, (secondCount+sustainedSecondCount-1)/sustainedSecondCount)
	var totalBits float64
	for second := range secondCount {
		cost := &costs[second/sustainedSecondCount]
		for priority := range schema.PriorityCount {
			cost.nominal[priority] += float64(nominal[priority].bitsBySecond[second])
			cost.widest[priority] += float64(widest[priority].bitsBySecond[second])
			cost.backfill[priority] += float64(backfill[priority].bitsBySecond[second])
			totalBits += float64(nominal[priority].bitsBySecond[second])
		}
	}
	// No second needs more than the whole run.
	stepCount := int(totalBits/1000/payloadShare/stepKbps) + 1
	return stepKbps * float64(sort.Search(stepCount, func(step int) bool {
		var surplus float64
		for index := range costs {
			seconds := min(sustainedSecondCount, secondCount-int64(index)*sustainedSecondCount)
			surplus += costs[index].getSurplus(float64(step) * stepKbps * 1000 * payloadShare * float64(seconds))
		}
		return surplus >= 0
	}))
}
