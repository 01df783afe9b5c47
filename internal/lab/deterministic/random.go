package deterministic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	randomDuration = 30 * time.Second
	tenYearsS      = 10 * 365 * 24 * 3600
)

// RunRandom simulates a small site under a workload, a link and overlapping faults that
// options.Seed selects. It fails on a broken promise, and if the site does not recover once the
// faults end.
func RunRandom(ctx context.Context, options Options) (Result, error) {
	seed := options.Seed
	random := rand.New(rand.NewPCG(seed, 1))
	selection := workload.Options{
		Name: choose(random, "storm", "bad-inputs"), DeviceCount: 3 + random.IntN(3), Seed: seed,
		BoundScale: choose(random, 1, 1, 0.01), Duration: randomDuration,
	}
	farm, err := openWithModels(&options, selection, modelLeadTime)
	if err != nil {
		return Result{}, err
	}
	options.Workload, options.Scenario = farm, newRandomScenario(random, farm.Devices)
	return runStressed(ctx, options)
}

// RunRandomFade is RunRandom with tight bounds and a fade, which make the gateway decimate lanes for most of the run.
func RunRandomFade(ctx context.Context, options Options) (Result, error) {
	random := rand.New(rand.NewPCG(options.Seed, 2))
	farm, err := openWithModels(&options, workload.Options{
		Name: choose(random, "storm", "bad-inputs", "storm-offsets"), DeviceCount: 8, Seed: options.Seed,
		BoundScale: 0.001, Duration: randomDuration,
	}, 0)
	if err != nil {
		return Result{}, err
	}
	options.Workload, options.Scenario = farm, newRandomScenario(random, farm.Devices)
	fade := workload.Event{
		AtS: 1, Action: workload.ActionSetLink, ForS: new(workload.Seconds(0.9 * randomDuration.Seconds())),
		Link: fmt.Appendf(nil, `{"rate_kbps": %d}`, choose(random, 20, 30, 50)),
	}
	index, _ := slices.BinarySearchFunc(options.Scenario.Events, fade, compareStarts)
	options.Scenario.Events = slices.Insert(options.Scenario.Events, index, fade)
	return runStressed(ctx, options)
}

func runStressed(ctx context.Context, options Options) (Result, error) {
	options.Stress = true
	delayFaults(&options)
	result, err := Run(ctx, options)
	// Only a rollback of the site together with the devices' disks can destroy both copies of every reading.
	events := options.Scenario.Events
	mayBeEmpty := result.ReadingsDestroyed > 0 && slices.ContainsFunc(events, destroysDeviceDisk) &&
		slices.ContainsFunc(events, func(event workload.Event) bool { return event.StartsEpoch() })
	if err == nil && result.HistoryValuesChecked == 0 && !mayBeEmpty {
		err = errors.New("history is empty")
	}
	if err = errors.Join(err, result.Err(), options.Workload.Close()); err != nil {
		return result, fmt.Errorf("seed %d: %w", options.Seed, err)
	}
	return result, nil
}

func compareStarts(a, b workload.Event) int { return cmp.Compare(a.AtS, b.AtS) }

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func newRandomScenario(random *rand.Rand, devices []workload.Device) workload.Scenario {
	scenario := workload.Scenario{DurationS: workload.Seconds(randomDuration.Seconds()), Link: linkemu.Conditions{
		RateKbps:         choose(random, 100.0, 400, 4000),
		DelayMs:          choose(random, 300.0, 300, 5),
		JitterMs:         choose(random, 0.0, 30),
		LossPercent:      choose(random, 0.0, 1, 5, 20),
		LossBurst:        choose(random, 1.0, 4),
		DuplicatePercent: choose(random, 0.0, 5),
		ReorderPercent:   choose(random, 0.0, 10),
		MTUBytes:         choose(random, 0, 0, 1420, 576),
	}}
	scenario.SourceSkewS = choose[workload.Seconds](random, 0, 0, 0.2, 0.45, 1.2, 1.99)
	if random.IntN(4) == 0 {
		scenario.Events = newShoreClockEvents(random)
	}
	isReplicaClockWrong := len(scenario.Events) > 0
	if random.IntN(4) == 0 {
		scenario.Events = append(scenario.Events, newDeviceClockEvents(random)...)
	}
	for range 1 + random.IntN(10) {
		event := newRandomEvent(random, devices)
		// Cluster time tolerates one wrong replica clock.
		if event.Action == workload.ActionClockStep && event.Target == workload.TargetActiveReplica {
			if isReplicaClockWrong {
				event.Target = workload.TargetGateway
			}
			isReplicaClockWrong = true
		}
		scenario.Events = append(scenario.Events, event)
	}
	if random.IntN(4) == 0 {
		scenario.Events = append(scenario.Events, newQuorumEvents(random)...)
	}
	rollbackCount := choose(random, 0, 0, 0, 1, 1, 2)
	if slices.ContainsFunc(scenario.Events, stepsAllReplicaClocks) &&
		slices.ContainsFunc(scenario.Events, destroysDeviceDisk) {
		rollbackCount = 0 // No disk would be left that knows the as-of times which the timeline repeats.
	}
	for range rollbackCount {
		scenario.Events = append(scenario.Events, newRollbackEvent(random))
	}
	avoidForeignDisks(scenario.Events)
	slices.SortStableFunc(scenario.Events, compareStarts)
	return scenario
}

func newRollbackEvent(random *rand.Rand) workload.Event {
	start := workload.Seconds((0.1 + 0.8*random.Float64()) * randomDuration.Seconds())
	return workload.Event{
		AtS:    start,
		Action: choose(random, workload.ActionRestore, workload.ActionRecover),
		Target: workload.TargetAllReplicas,
		AgeS:   start * workload.Seconds(random.Float64()),
		ForS:   new(workload.Seconds(random.Float64() * choose(random, 0.5, 5))),
	}
}

// avoidForeignDisks turns a replica's rollback to before a restore into a wipe. That disk would belong to
// another deployment, and the replica would rightly stay apart until an operator wipes it.
// A recovery can return to the deployment from before a restore, and so has the same effect.
func avoidForeignDisks(events []workload.Event) {
	hasRestore := slices.ContainsFunc(events, func(e workload.Event) bool { return e.Action == workload.ActionRestore })
	for index := range events {
		event := &events[index]
		isCrossed := func(other workload.Event) bool {
			return other.StartsEpoch() && event.AtS-event.AgeS <= other.AtS && other.AtS <= event.AtS
		}
		if event.Action == workload.ActionRollback && event.TargetsReplica() && hasRestore &&
			slices.ContainsFunc(events, isCrossed) {
			event.Action = workload.ActionWipe
		}
	}
}

// newQuorumEvents returns a sequence that independent draws rarely give: one follower falls
// behind, the other loses what it acknowledged meanwhile, and then the leader stops.
func newQuorumEvents(random *rand.Rand) []workload.Event {
	start := workload.Seconds(3 + 15*random.Float64())
	lagS := workload.Seconds(3)
	downS := workload.Seconds(0.05)
	stopS := workload.Seconds(5)
	return []workload.Event{
		{
			AtS: start, Action: choose(random, workload.ActionIsolate, workload.ActionPause),
			Target: workload.TargetStandbyReplica, ForS: &lagS,
		},
		{
			AtS: start + 2.9, Action: choose(random, workload.ActionRollback, workload.ActionWipe),
			Target: workload.TargetStandbyReplica, ForS: &downS, AgeS: 3,
		},
		{
			AtS: start + 2.9, Action: choose(random, workload.ActionKill, workload.ActionPause),
			Target: workload.TargetActiveReplica, ForS: &stopS,
		},
	}
}

func newRandomEvent(random *rand.Rand, devices []workload.Device) workload.Event {
	length := workload.Seconds(random.Float64() * choose(random, 0.5, 3, 12))
	event := workload.Event{AtS: workload.Seconds(random.Float64() * 0.9 * randomDuration.Seconds()), ForS: &length}
	replica := choose(random, workload.TargetActiveReplica, workload.TargetStandbyReplica)
	device := choose(random, "device:"+choose(random, devices...).Name, "devices:100")
	event.Action = choose(random, workload.ActionKill, workload.ActionKill, workload.ActionPause, workload.ActionPause,
		workload.ActionWipe, workload.ActionRollback, workload.ActionIsolate, workload.ActionClockStep,
		workload.ActionDiverge, workload.ActionLinkDown, workload.ActionSetLink, workload.ActionSetLink,
		workload.ActionGuards)
	switch event.Action {
	case workload.ActionKill, workload.ActionPause:
		event.Target = choose(random, replica, replica, workload.TargetAllReplicas, workload.TargetGateway, device)
	case workload.ActionWipe, workload.ActionRollback, workload.ActionDiverge:
		event.Target = choose(random, replica, replica, device)
		event.AgeS = event.AtS * workload.Seconds(random.Float64())
	case workload.ActionIsolate:
		event.Target = choose(random, replica, workload.TargetGateway)
	case workload.ActionGuards:
		event.GuardCount = choose(random, 1, schema.MaxGuardCount)
	case workload.ActionClockStep:
		event.Target = choose(random, workload.TargetActiveReplica, device)
		event.OffsetS = choose[workload.Seconds](random, -tenYearsS, -5, -0.5, 0.5, 5, tenYearsS)
	case workload.ActionLinkDown:
		event.Direction = choose(random, "up", "down", "both")
	case workload.ActionSetLink:
		event.Link = fmt.Appendf(nil, `{"rate_kbps": %d, "loss_percent": %d}`, choose(random, 20, 40, 80),
			choose(random, 0, 5, 20))
		if random.IntN(2) == 0 {
			event.Link = fmt.Appendf(nil, `{"mtu_bytes": %d, "jitter_ms": %d}`, 576+random.IntN(924),
				choose(random, 0, 300))
		}
	}
	return event
}
