package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newBackupLinkOptions returns the faults of RunRandom on a site with a backup link, and more faults of both links.
func newBackupLinkOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 46))
	farm := expect.Must(workload.Open(workload.Options{
		Name: choose(random, "storm", "bad-inputs"), DeviceCount: 3 + random.IntN(3), Seed: seed,
		BoundScale: choose(random, 1, 0.01, 0.001), Duration: randomDuration,
	}))
	scenario := newRandomScenario(random, farm.Devices)
	scenario.BackupLink = &workload.BackupLink{Conditions: linkemu.Conditions{
		RateKbps: choose(random, 32.0, 64, 128, 4000), DelayMs: choose(random, 50.0, 600),
		JitterMs: choose(random, 0.0, 100), LossPercent: choose(random, 0.0, 1, 10), MTUBytes: choose(random, 0, 576),
	}}
	// A declared least delay is true, or so high that every round trip refutes it.
	for _, conditions := range []*linkemu.Conditions{&scenario.Link, &scenario.BackupLink.Conditions} {
		conditions.MinDelayMs = choose(random, 0, conditions.DelayMs, conditions.DelayMs, 2000)
	}
	for range 1 + random.IntN(4) {
		event := workload.Event{
			AtS: workload.Seconds(27 * random.Float64()), Action: workload.ActionLinkDown,
			Direction: choose(random, "up", "down", "both"), Target: choose(random, "", "", workload.TargetBackupLink),
			ForS: new(workload.Seconds(random.Float64() * choose(random, 1.0, 5, 20))),
		}
		if random.IntN(4) == 0 {
			event.Action, event.Direction = workload.ActionSetLink, ""
			event.Link = fmt.Appendf(nil, `{"loss_percent": %d, "rate_kbps": %d}`, choose(random, 1, 50),
				choose(random, 8, 30))
		}
		scenario.Events = append(scenario.Events, event)
	}
	slices.SortStableFunc(scenario.Events, compareStarts)
	return Options{Seed: seed, Workload: farm, Scenario: scenario, BackupBudget: choose[uint64](random, 0, 0, 60_000)}
}

func TestRandomFaultsWithABackupLink(t *testing.T) {
	// In 78000061 devices move to a gateway that has not heard of the other's bytes.
	seeds := []uint64{78000061}
	for offset := range (*seedCount + 3) / 4 {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newBackupLinkOptions(seed)
			result, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
			// A rollback of shore together with a restart of the gateways loses the count.
			if size := result.Links[backupLinkName].TotalBytes; options.BackupBudget > 0 &&
				size > int64(options.BackupBudget) && !slices.ContainsFunc(options.Scenario.Events, resetsBudgets) {
				t.Errorf("the backup link carried %d bytes, expected at most %d", size, options.BackupBudget)
			}
		})
	}
}

// resetsBudgets reports whether event can start another day of cluster time, or lose shore's count of bytes.
func resetsBudgets(event workload.Event) bool {
	return event.StartsEpoch() || stepsAllReplicaClocks(event)
}

func TestP2HighStaysFreshAndUnflaggedOnASatelliteBackup(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 24, Seed: 1,
		Duration: time.Minute}))
	scenario := workload.Scenario{
		DurationS: 60, Link: linkemu.DefaultConditions(),
		BackupLink: &workload.BackupLink{Conditions: linkemu.Conditions{RateKbps: 64, DelayMs: 600, LossPercent: 1}},
		Events: []workload.Event{
			{AtS: 10, Action: workload.ActionLinkDown, Direction: "both", ForS: new(workload.Seconds(30))},
		},
	}
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: 1})
	expect.NoError(t, err, result.Err(), farm.Close())
	if high := result.Priorities.High; high.FreshFraction < 0.99 || high.UnflaggedFraction < 0.99 {
		t.Errorf("high is %v fresh and %v unflagged, expected 0.99", high.FreshFraction, high.UnflaggedFraction)
	}
	intervals := result.Links[backupLinkName].Intervals
	expect.Equal(t, "the backup is idle 17 s after the recovery", slices.Max(intervals[570:]) < 200, true)
}

func TestSlowLinkFlagsNoFreshValue(t *testing.T) {
	for _, minDelayMs := range []float64{0, 600} {
		t.Run(fmt.Sprint(minDelayMs), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "normal", DeviceCount: 60, Seed: 1, Duration: 30 * time.Second,
			}))
			link := linkemu.Conditions{RateKbps: 48, DelayMs: 600, MinDelayMs: minDelayMs}
			result, err := Run(t.Context(), Options{
				Workload: farm, Scenario: workload.Scenario{DurationS: 30, Link: link}, Seed: 1, SkipHistory: true,
			})
			expect.NoError(t, err, result.Err(), farm.Close())
			if high := result.Priorities.High; high.UnflaggedFraction < 0.98 {
				t.Errorf("high is %v fresh but %v unflagged, expected 0.98", high.FreshFraction, high.UnflaggedFraction)
			}
		})
	}
}

func TestDevicesRegisterOnALinkThatPromptAcknowledgementsWouldFill(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		farm := expect.Must(workload.Open(workload.Options{DeviceCount: 60, Seed: seed, Duration: time.Second}))
		link := linkemu.Conditions{RateKbps: 10, DelayMs: 300, LossPercent: 1}
		result, err := Run(t.Context(), Options{
			Workload: farm, Scenario: workload.Scenario{DurationS: 1, Link: link}, Seed: seed, SkipHistory: true,
		})
		expect.NoError(t, err, result.Err(), farm.Close())
	}
}
