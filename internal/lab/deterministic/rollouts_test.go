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

// runRollouts halves every bound of deviceCount turbines after 2 s, and restores it after 15 s.
func runRollouts(deviceCount int, seed uint64, events ...workload.Event) (Result, error) {
	return runRolloutsOnLink(deviceCount, seed, linkemu.DefaultConditions(), 0.5, events...)
}

// runRolloutsOnLink is runRollouts with boundFactor for the first rollout. A boundFactor of 1 changes no bound.
func runRolloutsOnLink(
	deviceCount int, seed uint64, link linkemu.Conditions, boundFactor float64, events ...workload.Event,
) (Result, error) {
	farm := expect.Must(workload.Open(workload.Options{
		Name: "normal", DeviceCount: deviceCount, Seed: seed, Duration: 30 * time.Second,
	}))
	result, err := Run(context.Background(), Options{
		Workload: farm, Seed: seed,
		Rollouts: []Rollout{{At: 2 * time.Second, BoundFactor: boundFactor}, {At: 15 * time.Second, BoundFactor: 1}},
		Scenario: workload.Scenario{DurationS: 30, Link: link, Events: events},
	})
	return result, errors.Join(err, result.Err(), farm.Close())
}

func TestRolloutOfEveryBoundBlindsNobody(t *testing.T) {
	t.Parallel()
	result, err := runRollouts(20, 1)
	expect.NoError(t, err)
	expect.Equal(t, "blind time in ms", result.BlindMsMax, 0)
	expect.Equal(t, "values after an interruption", result.InterruptedValues, 0)
	expect.Equal(t, "downloads of the two lists", result.Rollout.ListDownloadCount, 2)
	expect.Equal(t, fmt.Sprintf("done in %v, within 10 s", result.Rollout.Duration),
		result.Rollout.Duration < 10*time.Second, true)
}

// A lane whose bounds change sends nothing until shore has accepted the new list, which takes one round trip.
func TestRolloutOfAHighBoundBlindsNobodyOnALongRoundTrip(t *testing.T) {
	t.Parallel()
	link := linkemu.DefaultConditions()
	link.DelayMs, link.LossPercent = 800, 0
	control := expect.Must(runRolloutsOnLink(3, 1, link, 1))
	expect.Equal(t, "blind time in ms without a changed bound", control.BlindMsMax, 0)
	result := expect.Must(runRolloutsOnLink(3, 1, link, 0.5))
	expect.Failure(t, result.BlindMsMax > 0, "blind for %d ms", result.BlindMsMax)
}

func addRollouts(random *rand.Rand, options *Options) {
	var at time.Duration
	for range 3 {
		at += time.Duration(random.Int64N(int64(8 * time.Second)))
		options.Rollouts = append(options.Rollouts, Rollout{At: at, BoundFactor: choose(random, 0.25, 0.5, 1)})
	}
}

// A run ends only once shore has every node's report of the last revision.
func TestRolloutsUnderRandomFaults(t *testing.T) { runCombination(t, 47, addRollouts) }

// BenchmarkRollout measures 600 turbines in virtual time.
func BenchmarkRollout(b *testing.B) {
	outage := new(workload.Seconds(5))
	for name, events := range map[string][]workload.Event{
		"no fault":      nil,
		"leader killed": {{AtS: 19, Action: workload.ActionKill, Target: "replica:active"}},
		"link cut":      {{AtS: 19, Action: workload.ActionLinkDown, ForS: outage}},
		"restore":       {{AtS: 19, Action: workload.ActionRestore, AgeS: 5}},
	} {
		b.Run(name, func(b *testing.B) {
			for seed := *firstSeed; b.Loop(); seed++ {
				result, err := runRollouts(600, seed, events...)
				expect.NoError(b, err)
				b.Logf("seed %d: done in %v, blind for %d ms, high lag at most %d ms", seed, result.Rollout.Duration,
					result.BlindMsMax, result.Priorities.High.LagMsMax)
			}
		})
	}
}
