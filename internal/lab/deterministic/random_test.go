package deterministic

import (
	"flag"
	"fmt"
	"log/slog"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var (
	seedCount = flag.Uint64("seeds", 24, "number of seeds that TestRandomFaults runs")
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
)

// TestRandomFaults checks P1 to P5. With -seeds 1 it prints the faults and the nodes' logs.
func TestRandomFaults(t *testing.T) {
	// In 310140 a channel's last sample arrives by backfill, and later rows are lost. In 9400376 two losses share
	// indexes. In 9400650 a power loss takes less than an interval. In 7000313 a loss report starts among saved rows.
	// In 9700853 the link returns with a heartbeat of a new era, shortly before a recovery. In 77000351 a skip
	// holds only a refused row.
	seeds := []uint64{310140, 9400212, 9400376, 9400650, 7000313, 9700853, 77000351}
	if *seedCount == 1 {
		seeds = nil
	}
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var logger *slog.Logger
			if *seedCount == 1 {
				logger = slog.New(slog.NewTextHandler(t.Output(), nil))
			}
			if _, err := RunRandom(t.Context(), Options{Seed: seed, Logger: logger}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// The simulated sites are smaller than those for which a replica asks for a peer's state by default.
func TestRandomFaultsWithFastForward(t *testing.T) {
	for offset := range (*seedCount + 3) / 4 {
		t.Run(fmt.Sprint(*firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: *firstSeed + offset, MinFastForwardBytes: 1}
			if _, err := RunRandom(t.Context(), options); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestRandomFaultsUnderDecimation(t *testing.T) {
	var skipCount atomic.Int64
	fadeSeedCount := (*seedCount + 3) / 4
	t.Cleanup(func() {
		if fadeSeedCount > 5 && skipCount.Load() == 0 {
			t.Error("no seed skipped a reading, expected decimation")
		}
	})
	// In 5020761 a restarted device's first live frame of a new epoch follows samples of a replaced segment.
	// In 9700038 an outage follows a fade that has left old frames unsaved.
	seeds := []uint64{5020761, 9400220, 9700038}
	for offset := range fadeSeedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := RunRandomFade(t.Context(), Options{Seed: seed})
			if err != nil {
				t.Fatal(err)
			}
			skipCount.Add(result.SkipsChecked)
		})
	}
}

func TestDecimationHidesNoEvent(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{
		Name: "bad-inputs", DeviceCount: 8, Seed: *firstSeed, BoundScale: 0.001, Duration: randomDuration,
	}))
	scenario := workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		{AtS: 1, Action: workload.ActionSetLink, Link: []byte(`{"rate_kbps": 40}`), ForS: new(workload.Seconds(28))},
	}}
	result, err := runStressed(t.Context(), Options{Seed: *firstSeed, Workload: farm, Scenario: scenario})
	expect.NoError(t, err)
	// The checker accepts any skip that a frame attributes to an interruption, and this run has no cause for one.
	expect.Equal(t, "values after an interruption", result.InterruptedValues, 0)
	if result.SkipsChecked == 0 {
		t.Error("no reading was skipped, expected decimation")
	}
}

func TestSeedReproducesItsRunAtAnyParallelism(t *testing.T) {
	var previous Result
	for seed := range uint64(3) {
		first, firstErr := RunRandom(t.Context(), Options{Seed: seed})
		second, secondErr := RunRandom(t.Context(), Options{Seed: seed, Parallelism: 4})
		if firstErr != nil || secondErr != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("seed %d: runs differ or fail: %v, %v\n%+v\n%+v", seed, firstErr, secondErr, first.Status,
				second.Status)
		}
		if reflect.DeepEqual(first.Uplink, previous.Uplink) {
			t.Errorf("seed %d sent the same traffic as the previous seed", seed)
		}
		previous = first
	}
}

// The second recovery starts from a disk that does not know of the first. A replica then returns with a
// disk that names the first recovery's lineage, which must not replace the second's.
func TestLaterRecoveryOutranksAnIndependentEarlierOne(t *testing.T) {
	for seed := range uint64(6) {
		farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 1, Duration: 20 * time.Second}))
		downS, all := workload.Seconds(0.5), workload.TargetAllReplicas
		scenario := workload.Scenario{DurationS: 20, Link: linkemu.DefaultConditions(), Events: []workload.Event{
			{AtS: 4, Action: workload.ActionRecover, Target: all, AgeS: 2, ForS: &downS},
			{AtS: 9, Action: workload.ActionRecover, Target: all, AgeS: 6, ForS: &downS},
			{AtS: 14, Action: workload.ActionRollback, Target: workload.TargetStandbyReplica, AgeS: 6, ForS: &downS},
		}}
		result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: seed})
		expect.NoError(t, err, result.Err(), farm.Close())
	}
}

// An isolated leader still appends blocks, whose truncated chunk indexes rely on its successor's acknowledgements.
// Run fails on the divergences that follow if a recovery from its disk commits them.
func TestRecoveryDiscardsADeposedLeadersUnconfirmedEntries(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 3, Duration: 6 * time.Second,
			}))
			link := linkemu.Conditions{RateKbps: 4000, DelayMs: 5, DuplicatePercent: 5, LossPercent: 20, LossBurst: 4}
			isolatedS, downS := workload.Seconds(1), workload.Seconds(0.5)
			scenario := workload.Scenario{DurationS: 6, Link: link, Events: []workload.Event{
				{AtS: 2, Action: workload.ActionIsolate, Target: workload.TargetActiveReplica, ForS: &isolatedS},
				{AtS: 4, Action: workload.ActionRecover, Target: workload.TargetAllReplicas, AgeS: 1.65, ForS: &downS},
			}}
			result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: seed})
			expect.NoError(t, err, result.Err(), farm.Close())
		})
	}
}
