package deterministic

import (
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/lab/workload"
)

// addDeviceActions adds to a random scenario some device actions, and for some seeds replicas that start with slow
// clocks. Half of the actions fall into an outage, where only backfill shows their effect.
func addDeviceActions(options *Options) {
	random, scenario := rand.New(rand.NewPCG(options.Seed, 4)), &options.Scenario
	hasWrongReplicaClock := slices.ContainsFunc(scenario.Events, func(event workload.Event) bool {
		return event.Action == workload.ActionClockStep && event.TargetsReplica()
	})
	if random.IntN(6) == 0 && !hasWrongReplicaClock && !mayRepeatUnknownTimes(scenario.Events) {
		offsetS := choose[workload.Seconds](random, 1, 5, 60, tenYearsS)
		options.InitialReplicaClockOffset = -offsetS.Duration()
		scenario.Events = append(scenario.Events, workload.Event{
			AtS: workload.Seconds(1 + 15*random.Float64()), Action: workload.ActionClockStep,
			Target: workload.TargetAllReplicas, OffsetS: offsetS,
		})
	}
	for range random.IntN(4) {
		scenario.Events = append(scenario.Events, newDeviceActionEvents(random, options.Workload.Devices)...)
	}
	slices.SortStableFunc(scenario.Events, compareStarts)
}

// mayRepeatUnknownTimes reports whether events can leave no disk that knows which as-of times clients have seen.
func mayRepeatUnknownTimes(events []workload.Event) bool {
	return slices.ContainsFunc(events, destroysDeviceDisk) &&
		slices.ContainsFunc(events, func(event workload.Event) bool { return event.StartsEpoch() })
}

func newDeviceActionEvents(random *rand.Rand, devices []workload.Device) (events []workload.Event) {
	drawSeconds := func(limit float64) workload.Seconds { return workload.Seconds(random.Float64() * limit) }
	event := workload.Event{
		AtS: 5 + drawSeconds(17), ForS: new(drawSeconds(choose(random, 1.0, 6))),
		Action: choose(random, ActionDamageSpool, ActionChangePriorities, ActionRemoveChannels, ActionStepSourceClock),
		Target: choose(random, "device:"+choose(random, devices...).Name, "devices:100"),
	}
	if random.IntN(2) == 0 {
		leadS := drawSeconds(5)
		events = append(events, workload.Event{
			AtS: event.AtS - leadS, Action: workload.ActionLinkDown, ForS: new(leadS + drawSeconds(5)),
		})
	}
	count := 1
	switch event.Action {
	case ActionDamageSpool:
		event.AgeS, count = choose[workload.Seconds](random, 0, 3), choose(random, 1, 4, 12)
	case ActionStepSourceClock:
		event.OffsetS = choose[workload.Seconds](random, -tenYearsS, -3600, -5, -0.5, 5, tenYearsS)
		if random.IntN(2) == 0 {
			events = append(events, workload.Event{
				AtS: event.AtS - 0.1, Action: workload.ActionKill, Target: event.Target,
				ForS: new(workload.Seconds(0.2)),
			})
		}
	default:
		if random.IntN(2) == 0 {
			event.ForS = nil
		}
	}
	return append(events, slices.Repeat([]workload.Event{event}, count)...)
}
