package deterministic

import (
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/lab/workload"
)

// maxClusterTimeLeadMs is how far cluster time may be ahead while most wall clocks are not.
const maxClusterTimeLeadMs = 50

func stepsAllReplicaClocks(event workload.Event) bool {
	return event.Action == workload.ActionClockStep && event.Target == workload.TargetAllReplicas
}

// mayClusterTimeLag reports whether the scenario can start all replicas with most clocks behind.
// Right timestamps can then be future ones.
func (s *simulation) mayClusterTimeLag() bool {
	return s.InitialReplicaClockOffset < 0 || slices.ContainsFunc(s.Scenario.Events, stepsAllReplicaClocks)
}

// newShoreClockEvents cuts the power of all replicas while two or three of their clocks are behind:
// before the cut, at the start, or both.
func newShoreClockEvents(random *rand.Rand) []workload.Event {
	cutAt := workload.Seconds(8 + 6*random.Float64())
	downS := workload.Seconds(random.Float64() * choose(random, 1.0, 10))
	stepAt := choose(random, cutAt-7, cutAt+downS/2)
	stepS := max(cutAt+downS+choose(random, -downS/2, 4, 30)-stepAt, downS)
	offsetS := choose[workload.Seconds](random, 1, 5, 60, tenYearsS)
	events := []workload.Event{
		{AtS: cutAt, Action: workload.ActionKill, Target: workload.TargetAllReplicas, ForS: &downS},
		{
			AtS: stepAt, Action: workload.ActionClockStep, Target: workload.TargetAllReplicas, OffsetS: -offsetS,
			ForS: &stepS,
		},
	}
	if random.IntN(2) == 0 {
		oneRightClock := events[1]
		oneRightClock.Target, oneRightClock.OffsetS = workload.TargetStandbyReplica, offsetS
		events = append(events, oneRightClock)
	}
	return events
}

// newDeviceClockEvents starts the devices twice while no gateway knows cluster time, the second time
// with another clock. A rollback by 0 s is a power loss.
func newDeviceClockEvents(random *rand.Rand) []workload.Event {
	const devices = "devices:100"
	start := workload.Seconds(2 + 14*random.Float64())
	cutS, downS := workload.Seconds(5+3*random.Float64()), workload.Seconds(0.2)
	offsetS := choose[workload.Seconds](random, -tenYearsS, -45, -1, 1, 45, tenYearsS)
	stepAt := start + choose[workload.Seconds](random, 0, 3.1, 3.1)
	return []workload.Event{
		{AtS: start, Action: workload.ActionLinkDown, Direction: "both", ForS: &cutS},
		{AtS: start, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: &downS},
		{AtS: start, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: &downS},
		{AtS: start, Action: workload.ActionKill, Target: devices, ForS: &downS},
		{AtS: stepAt, Action: workload.ActionClockStep, Target: devices, OffsetS: offsetS, ForS: new(2 * cutS)},
		{
			AtS: start + 3, Action: choose(random, workload.ActionKill, workload.ActionRollback), Target: devices,
			ForS: &downS,
		},
	}
}
