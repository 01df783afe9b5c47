package deterministic

import (
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// maxClusterTimeLeadMs is how far cluster time may be ahead while most wall clocks are not.
const maxClusterTimeLeadMs = 50

// maxClusterTimeLagMs is how far cluster time may be behind and still count as right.
const maxClusterTimeLagMs = 50

func stepsAllReplicaClocks(event workload.Event) bool {
	return event.Action == workload.ActionClockStep && event.Target == workload.TargetAllReplicas
}

// mayClusterTimeLag reports whether the scenario can start all replicas with most clocks behind.
// Right timestamps can then be future ones.
func (s *simulation) mayClusterTimeLag() bool {
	return s.InitialReplicaClockOffset < 0 || slices.ContainsFunc(s.Scenario.Events, func(event workload.Event) bool {
		return stepsAllReplicaClocks(event) && event.OffsetS < 0
	})
}

// getMaxClockLeadMs returns how far the events until now have set most replica clocks ahead.
func (s *simulation) getMaxClockLeadMs() (leadMs int64) {
	for _, event := range s.Scenario.Events {
		if stepsAllReplicaClocks(event) && s.start+event.AtS.Duration() <= s.now {
			leadMs = max(leadMs, (s.InitialReplicaClockOffset + event.OffsetS.Duration()).Milliseconds())
		}
	}
	return leadMs
}

// isTimestampWrong reports whether a device's own timestamp that is errorMs ahead is further off than cluster time.
func (s *simulation) isTimestampWrong(errorMs int64) bool {
	return max(errorMs-s.getMaxClockLeadMs(), -errorMs) > maxTimestampErrorMs
}

// clusterTimeState compares the replicas' cluster time with true time, if mayClusterTimeLag holds.
type clusterTimeState struct {
	// isLagging is the result of a leader's latest comparison, and hasLagged that of any.
	isLagging, hasLagged bool
	// lastLagAt is the time of the latest comparison that found a lag.
	lastLagAt time.Duration
	// laggingEras holds the eras in which a comparison found one. A step of cluster time starts an era.
	laggingEras []clock.Era
}

func (s *simulation) observeClusterTime(status *core.Status, timeMs int64) {
	state, isLagging := &s.clusterTime, s.getTrueTimeMs()-timeMs > maxClusterTimeLagMs && s.mayClusterTimeLag()
	if status.IsLeader {
		state.isLagging = isLagging
	}
	if isLagging {
		state.hasLagged, state.lastLagAt = true, s.now
		state.laggingEras = slices.Compact(append(state.laggingEras, status.Era))
	}
}

// observeHeartbeat counts the consecutive heartbeats with a right cluster time.
func (d *deviceProcess) observeHeartbeat(heartbeat *lan.Heartbeat) {
	if slices.Contains(d.clusterTime.laggingEras, heartbeat.Era) {
		d.writer.rightHeartbeatCount = 0
	} else if heartbeat.ClusterTimeLowerMs != 0 {
		d.writer.rightHeartbeatCount++
	}
}

// mayUseLaggingTime reports whether cluster time lags, or has lagged and the device need not know of its step yet.
func (d *deviceProcess) mayUseLaggingTime() bool {
	const mappingHeartbeatCount = int(2 * time.Second / lan.HeartbeatInterval)
	return d.clusterTime.isLagging || d.clusterTime.hasLagged && d.writer.rightHeartbeatCount < mappingHeartbeatCount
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
