package deterministic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/lab/workload"
)

// RunRandomPaths is RunRandom with the twins in distant zones, and with impaired paths between them and slow disks.
func RunRandomPaths(ctx context.Context, options Options) (Result, error) {
	random := rand.New(rand.NewPCG(options.Seed, 0x7061746873))
	farm, err := openWithModels(&options, workload.Options{
		Name: choose(random, "storm", "bad-inputs"), DeviceCount: 3, Seed: options.Seed, Duration: randomDuration,
	}, modelLeadTime)
	if err != nil {
		return Result{}, err
	}
	options.Workload, options.Scenario = farm, newRandomScenario(random, farm.Devices)
	options.Scenario.ZoneRoundTripMs = choose(random, 0.0, 20, 60, 150)
	for range 1 + random.IntN(4) {
		options.Scenario.Events = append(options.Scenario.Events, newRandomPathEvent(random))
	}
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
	return runStressed(ctx, options)
}

func newRandomPathEvent(random *rand.Rand) workload.Event {
	event := workload.Event{
		AtS:    workload.Seconds(random.Float64() * 0.9 * randomDuration.Seconds()),
		ForS:   new(workload.Seconds(random.Float64() * choose(random, 1.0, 5, 20))),
		Target: choose(random, workload.TargetActiveReplica, workload.TargetStandbyReplica, workload.TargetAllReplicas),
	}
	if random.IntN(4) == 0 {
		event.Action, event.DelayMs = workload.ActionSlowDisk, choose(random, 100.0, 500, 2000)
		return event
	}
	event.Action, event.Direction = workload.ActionImpair, choose(random, "in", "out", "both")
	event.Peer = choose(random, workload.TargetAllReplicas, workload.TargetAllReplicas, workload.TargetStandbyReplica)
	event.Link = []byte(choose(random,
		fmt.Sprintf(`{"loss_percent": %d}`, choose(random, 5, 20, 50)), `{"loss_percent": 100}`,
		fmt.Sprintf(`{"delay_ms": %d, "jitter_ms": %d}`, choose(random, 100, 250, 1000), choose(random, 0, 50)),
		fmt.Sprintf(`{"rate_kbps": %d}`, choose(random, 20, 100, 300)),
		`{"reorder_percent": 20, "duplicate_percent": 10}`))
	return event
}
