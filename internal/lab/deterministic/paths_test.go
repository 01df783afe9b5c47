package deterministic

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// TestRandomPathFaults checks P1 to P5. With -seeds 1 it prints the faults and the nodes' logs.
func TestRandomPathFaults(t *testing.T) {
	for offset := range (*seedCount + 1) / 2 {
		t.Run(fmt.Sprint(*firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: *firstSeed + offset}
			if *seedCount == 1 {
				options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
			}
			_, err := RunRandomPaths(t.Context(), options)
			expect.NoError(t, err)
		})
	}
}

func TestGrayFaultOfATwinBlindsNoSubscriber(t *testing.T) {
	const leader, all = workload.TargetActiveReplica, workload.TargetAllReplicas
	impair := func(target, peer, direction, link string) workload.Event {
		return workload.Event{
			Action: workload.ActionImpair, Target: target, Peer: peer, Direction: direction, Link: []byte(link),
		}
	}
	for name, event := range map[string]workload.Event{
		"slow leader":       impair(leader, all, "both", `{"delay_ms": 250}`),
		"congested inbound": impair(leader, all, "in", `{"rate_kbps": 30}`),
		"congested leader":  impair(leader, all, "out", `{"rate_kbps": 60}`),
		"loss":              impair(all, all, "both", `{"loss_percent": 20}`),
		"one-way partition": impair(leader, all, "in", `{"loss_percent": 100}`),
		"partial partition": impair(leader, workload.TargetStandbyReplica, "both", `{"loss_percent": 100}`),
		"slow disk":         {Action: workload.ActionSlowDisk, Target: leader, DelayMs: 2000},
		"killed zone":       {Action: workload.ActionKill, Target: leader},
		"isolated zone":     {Action: workload.ActionIsolate, Target: leader},
	} {
		for _, roundTripMs := range []float64{0, 60} {
			t.Run(fmt.Sprint(name, " at ", roundTripMs, " ms"), func(t *testing.T) {
				t.Parallel()
				farm := expect.Must(workload.Open(workload.Options{
					Name: "storm", DeviceCount: 4, Duration: 12 * time.Second,
				}))
				event := event
				event.AtS, event.ForS = 4, new(workload.Seconds(6))
				scenario := workload.Scenario{
					DurationS: 12, Link: linkemu.DefaultConditions(), Events: []workload.Event{event},
				}
				scenario.ZoneRoundTripMs = roundTripMs
				result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: *firstSeed})
				expect.NoError(t, err, result.Err(), farm.Close())
				expect.Equal(t, "blind time in ms", result.BlindMsMax, 0)
			})
		}
	}
}
