//go:build faults

package deterministic

import (
	"math/rand/v2"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// drawReturningDiskCopy replaces the faults of a scenario by rollbacks of one device's disk during an outage, and a
// later return to a copy from that outage.
func drawReturningDiskCopy(options *Options) {
	random := rand.New(rand.NewPCG(options.Seed, 77))
	_ = options.Workload.Close()
	options.Workload = expect.Must(workload.Open(workload.Options{
		Name: "storm", DeviceCount: 1, Seed: options.Seed,
		BoundScale: choose(random, 1, 0.01), Duration: randomDuration,
	}))
	options.Scenario.Events, options.Scenario.Link.RateKbps = nil, 400
	drawSeconds := func(low, high workload.Seconds) workload.Seconds {
		return low + (high-low)*workload.Seconds(random.Float64())
	}
	cutS := drawSeconds(3, 9)
	addEvents(options, newTimedEvent(cutS, workload.ActionLinkDown, "", drawSeconds(4, 9)))
	if random.IntN(2) == 0 {
		addEvents(options, newTimedEvent(cutS+drawSeconds(0, 3), workload.ActionKill, "devices:100", 0.2))
	}
	atS := cutS + drawSeconds(2, 5)
	for range 1 + random.IntN(2) {
		rollback := newTimedEvent(atS, workload.ActionRollback, "devices:100", drawSeconds(0.05, 0.8))
		rollback.AgeS = drawSeconds(0.5, atS-1)
		addEvents(options, rollback)
		atS += drawSeconds(0.9, 2)
	}
	rollback := newTimedEvent(drawSeconds(20, 28), workload.ActionRollback, "devices:100", 0.3)
	rollback.AgeS = rollback.AtS - cutS - drawSeconds(0, 6)
	addEvents(options, rollback)
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
}

func TestReturningDiskCopyUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 99) / 100 {
		runAlarmSeed(t, *firstSeed+offset, drawReturningDiskCopy)
	}
}

func TestReturningDiskCopiesThatOnceFailed(t *testing.T) {
	// In 332 returned rows split an excursion that spans two restarts. In 334 an offline start begins in the alarm
	// zone while the other copy's alarm is active. In 362 backfill separates the next start's first excursion from its
	// live raise. In 792 that excursion can continue one of the other copy.
	for _, seed := range []uint64{332, 334, 362, 792} {
		runAlarmSeed(t, seed, drawReturningDiskCopy)
	}
	// A device runs on three copies of its disk, with damage and steps of its clocks.
	runAlarmSeed(t, 14400030, drawDenseFaultsWithLimits)
	// An older copy returns dropped rows of a channel whose alarm was removed with it.
	runAlarmSeed(t, 15003005, drawDenseFaultsWithLimits)
}
