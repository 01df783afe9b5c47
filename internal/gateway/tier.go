package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A tier is left above tierExitLoad and entered, after tierHold, below tierEntryLoad.
	tierExitLoad  = 0.85
	tierEntryLoad = 0.72
	tierHold      = 2 * time.Second
	// A High interval above minLastInterval is used only if it leaves time for one repair. Shorter ones
	// cost too many bytes to be forced.
	minLastInterval = 500 * time.Millisecond

	// While lanes are degraded although the link would be below recoveryLoad, Normal and Low send
	// recoverySpeedup times as often, so that their estimates, and then their bounds, return sooner.
	// A backlog of recoveryBacklog ends that at once.
	recoveryLoad    = 0.7
	recoverySpeedup = 4
	recoveryBacklog = time.Second
)

// tier is a trade of latency for bytes that leaves every bound and every lag limit intact.
type tier struct {
	intervals [schema.PriorityCount]time.Duration
	policy    send.Policy
}

// tierTable runs from the lowest latency to the fewest bytes. High's interval of 0 sends each row at
// once. The other lanes' intervals are shares of their lag limits.
var tierTable = []struct {
	highInterval time.Duration
	lagShare     float64
	policy       send.Policy
}{
	{0, 0.05, send.Policy{CopyCount: 2}},
	{0, 0.1, send.Policy{CopyCount: 2}},
	{0, 0.2, send.Policy{CopyCount: 1}},
	{200 * time.Millisecond, 0.2, send.Policy{CopyCount: 1, BatchDelay: 20 * time.Millisecond}},
	{300 * time.Millisecond, 0.3, send.Policy{BatchDelay: 30 * time.Millisecond}},
	{500 * time.Millisecond, 0.4, send.Policy{BatchDelay: 30 * time.Millisecond}},
	{600 * time.Millisecond, 0.4, send.Policy{BatchDelay: 30 * time.Millisecond}},
	{700 * time.Millisecond, 0.4, send.Policy{BatchDelay: 30 * time.Millisecond}},
	{800 * time.Millisecond, 0.4, send.Policy{BatchDelay: 30 * time.Millisecond}},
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
	maxInterval := max(a.limits[schema.High]-input.repairTime, minLastInterval)
	for a.tiers[last].intervals[schema.High] > maxInterval {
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

// applyRecovery sets a.current to the chosen tier, with shorter intervals during a recovery. It goes by
// the bytes that were sent, because the estimates are what lags.
func (a *allocator) applyRecovery(now time.Duration, input *allocatorInput, budget float64) {
	a.current = a.tiers[a.tierIndex]
	faster := a.current
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		faster.intervals[priority] = (faster.intervals[priority] / recoverySpeedup).Round(time.Millisecond)
	}
	if sum(input.backlog[:]) > budget*recoveryBacklog.Seconds() {
		a.recoveryEnd = 0
	} else if a.isDegraded() {
		load := input.liveRate
		if now >= a.recoveryEnd {
			after, before := predictRates(input.lanes, &faster), predictRates(input.lanes, &a.current)
			load += sum(after[:]) - sum(before[:])
		}
		if load < budget*recoveryLoad {
			a.recoveryEnd = now + tierHold
		}
	}
	if now < a.recoveryEnd {
		a.current = faster
	}
}
