package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/lan"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A tier is left above tierExitLoad and entered, after tierHold, below tierEntryLoad.
	tierExitLoad  = 0.85
	tierEntryLoad = 0.72
	tierHold      = 2 * time.Second
	// The last tier's High interval leaves time for one retransmission and nothing else, so it is not
	// used above maxLossForLastTier, or while capacity probes add delay.
	maxLossForLastTier = 0.03
)

// tier is a trade of latency for bytes that leaves every bound and every lag limit intact.
type tier struct {
	intervals [schema.PriorityCount]time.Duration
	policy    link.Policy
}

// tierTable runs from the lowest latency to the fewest bytes. High's interval of 0 sends each row at
// once. The other lanes' intervals are shares of their lag limits.
var tierTable = []struct {
	highInterval time.Duration
	lagShare     float64
	policy       link.Policy
}{
	{0, 0.05, link.Policy{CopyCount: 2}},
	{0, 0.1, link.Policy{CopyCount: 2}},
	{0, 0.2, link.Policy{CopyCount: 1}},
	{200 * time.Millisecond, 0.2, link.Policy{CopyCount: 1, BatchDelay: 20 * time.Millisecond}},
	{300 * time.Millisecond, 0.3, link.Policy{BatchDelay: 30 * time.Millisecond}},
	{500 * time.Millisecond, 0.4, link.Policy{BatchDelay: 30 * time.Millisecond}},
	{800 * time.Millisecond, 0.4, link.Policy{BatchDelay: 30 * time.Millisecond}},
}

func buildTiers(limits schema.LagLimits) []tier {
	tiers := make([]tier, len(tierTable))
	for index, row := range tierTable {
		tiers[index].policy, tiers[index].intervals[schema.High] = row.policy, row.highInterval
		for priority := schema.Normal; priority <= schema.Low; priority++ {
			interval := time.Duration(float64(limits[priority]) * row.lagShare).Round(time.Millisecond)
			tiers[index].intervals[priority] = min(interval, lan.MaxFrameInterval)
		}
	}
	return tiers
}

// chooseTier selects the lowest latency that fits, and reports whether no cheaper tier is left.
func (a *allocator) chooseTier(now time.Duration, input *allocatorInput, budget float64) bool {
	last := len(a.tiers) - 1
	if input.lossRate > maxLossForLastTier || input.isFaded {
		last--
	}
	if a.isDegraded() || a.tierIndex > last {
		a.tierIndex = last
		return true
	}
	getLoad := func(index int) float64 {
		rates := predictRates(input.lanes, &a.tiers[index])
		return (sum(rates[:]) + rates[schema.High]*float64(a.tiers[index].policy.CopyCount) + sum(input.backlog[:])/tierHold.Seconds()) / budget
	}
	for a.tierIndex < last && getLoad(a.tierIndex) > tierExitLoad {
		a.tierIndex++
	}
	if a.tierIndex == 0 || getLoad(a.tierIndex-1) > tierEntryLoad {
		a.tierTime = now
	} else if now-a.tierTime >= tierHold {
		a.tierIndex--
	}
	return a.tierIndex == last
}
