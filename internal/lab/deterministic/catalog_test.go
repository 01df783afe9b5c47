package deterministic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runWithCatalog runs three turbines without faults for durationS, with the options that edit sets.
func runWithCatalog(durationS workload.Seconds, edit func(*Options)) (Result, error) {
	farm := expect.Must(workload.Open(workload.Options{
		Name: "normal", DeviceCount: 3, Seed: 1, Duration: durationS.Duration(),
	}))
	options := Options{
		Workload: farm, Seed: 1, UsesCatalog: true, Stress: true,
		Scenario: workload.Scenario{DurationS: durationS, Link: linkemu.DefaultConditions()},
	}
	edit(&options)
	result, err := Run(context.Background(), options)
	return result, errors.Join(err, result.Err(), farm.Close())
}

func TestCatalogTakesPublishedAndInstalledRevisionsAndRefusesARival(t *testing.T) {
	t.Parallel()
	result, err := runWithCatalog(20, func(options *Options) {
		options.Rollouts = []Rollout{
			{At: time.Second, BoundFactor: 0.5, HasRival: true, SettingsBytes: 600_000},
			{At: 10 * time.Second, BoundFactor: 1, IsInstalled: true, SettingsBytes: 600_000},
		}
	})
	expect.NoError(t, err)
	expect.Equal(t, "refused rivals", result.Rollout.RefusedRivalCount, 1)
	expect.Equal(t, "a twin has copied from a peer", result.Rollout.PeerCopyCount > 0, true)
}

func TestCatalogUnderRandomFaults(t *testing.T) {
	runCombination(t, 4702, func(random *rand.Rand, options *Options) {
		options.UsesCatalog = true
		addRollouts(random, options)
		for index := range options.Rollouts {
			rollout := &options.Rollouts[index]
			rollout.IsInstalled, rollout.HasRival = random.IntN(3) == 0, random.IntN(2) == 0
			rollout.SettingsBytes = choose(random, 0, 0, 530_000)
		}
	})
}

func listNodeNames(options *Options) []string {
	names := []string{"twin-1", "twin-2", "twin-3", getGatewayName(0), getGatewayName(1)}
	for _, device := range options.Workload.Devices {
		names = append(names, device.Name)
	}
	return names
}

func TestOlderReleaseWorksUntilTheActivationAndIsRefusedAfterIt(t *testing.T) {
	t.Parallel()
	result, err := runWithCatalog(60, func(options *Options) {
		names := listNodeNames(options)
		// twin-1 returns before twin-3 has the newer release, and each role once more after the activation.
		for index, step := range []struct {
			nodeIndex int
			isNewer   bool
		}{
			{0, true}, {1, true}, {0, false}, {2, true}, {3, true}, {4, true}, {5, true}, {6, true}, {7, true},
			{0, true}, {0, true}, {1, false}, {3, false}, {5, false}, {6, true}, {5, true}, {3, true},
		} {
			options.ReleaseChanges = append(options.ReleaseChanges,
				ReleaseChange{time.Duration(index) * 3 * time.Second, names[step.nodeIndex], step.isNewer})
		}
	})
	expect.NoError(t, err)
	expect.Equal(t, fmt.Sprintf("refusals %+v", result.Upgrade), result.Upgrade, UpgradeResult{1, 1})
}

// Each node upgrades at a random time, and a third of them go back and upgrade again.
func TestUpgradesUnderRandomFaults(t *testing.T) {
	runCombination(t, 4703, func(random *rand.Rand, options *Options) {
		options.UsesCatalog = true
		for _, name := range listNodeNames(options) {
			var at time.Duration
			for index := range choose(random, 1, 1, 3) {
				at += time.Duration(random.Int64N(int64(randomDuration / 3)))
				options.ReleaseChanges = append(options.ReleaseChanges, ReleaseChange{at, name, index != 1})
			}
		}
	})
}

// A rollout lengthens the retention. Twins that lose their disks then start with the plan that precedes it.
func TestTwinsWithAFormerRevisionExpireNothing(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runWithCatalog(45, func(options *Options) {
				options.Seed, options.Retention, options.FormerRetention = seed, time.Hour, 15*time.Second
				options.Rollouts = []Rollout{{At: time.Second, BoundFactor: 1}}
				addEvents(options,
					workload.Event{
						AtS: 20, Action: workload.ActionWipe, Target: workload.TargetStandbyReplica,
						ForS: new(workload.Seconds(1)),
					},
					workload.Event{AtS: 28, Action: workload.ActionRestore, AgeS: 2, ForS: new(workload.Seconds(3))})
			})
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		})
	}
}
