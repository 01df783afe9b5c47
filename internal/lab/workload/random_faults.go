package workload

import (
	"encoding/json"
	"math/rand/v2"
	"time"
)

// randomFaults are the kinds that DrawFaults draws from. A replica's rollback is not among them,
// because copying a long run's disk pauses each replica for seconds.
var randomFaults = []Event{
	{Action: ActionKill, Target: TargetActiveReplica},
	{Action: ActionKill, Target: TargetStandbyReplica},
	{Action: ActionKill, Target: TargetAllReplicas},
	{Action: ActionPause, Target: TargetActiveReplica},
	{Action: ActionPause, Target: TargetStandbyReplica},
	{Action: ActionIsolate, Target: TargetActiveReplica},
	{Action: ActionWipe, Target: TargetActiveReplica},
	{Action: ActionDiverge, Target: TargetStandbyReplica},
	{Action: ActionClockStep, Target: TargetActiveReplica, OffsetS: 86400},
	{Action: ActionKill, Target: TargetGateway},
	{Action: ActionPause, Target: TargetGateway},
	{Action: ActionIsolate, Target: TargetGateway},
	{Action: ActionSetLink, Link: json.RawMessage(`{"mtu_bytes":1280}`)},
	{Action: ActionKill, Target: "devices:2"},
	{Action: ActionPause, Target: "devices:2"},
	{Action: ActionDiverge, Target: "devices:2"},
	{Action: ActionLinkDown, Direction: "both"},
	{Action: ActionLinkDown, Direction: "down"},
	{Action: ActionSetLink, Link: json.RawMessage(`{"rate_kbps":400}`)},
	{Action: ActionSetLink, Link: json.RawMessage(`{"loss_percent":10,"loss_burst":4}`)},
}

// DrawFaults returns one random fault per interval of a run of duration, after a first interval
// without one. Each starts in the first quarter of its interval and lasts 5 to 30% of it, so faults
// do not overlap and about half of the interval is left for recovery.
func DrawFaults(seed uint64, interval, duration time.Duration) []Event {
	random := rand.New(rand.NewPCG(seed, 0))
	drawSeconds := func(low, high float64) Seconds {
		return Seconds(
			time.Duration((low + (high-low)*random.Float64()) * float64(interval)).Round(
				100 * time.Millisecond).Seconds())
	}
	var events []Event
	for start := interval; start+interval <= duration; start += interval {
		event := randomFaults[random.IntN(len(randomFaults))]
		event.AtS = Seconds(start.Seconds()) + drawSeconds(0, 0.25)
		if event.Action != ActionDiverge {
			event.ForS = new(drawSeconds(0.05, 0.3))
		}
		events = append(events, event)
	}
	return events
}
