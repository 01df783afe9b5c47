package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runScripted simulates two devices in normal weather for 20 s, with events.
func runScripted(t *testing.T, options Options, events ...workload.Event) {
	t.Helper()
	options.Workload = expect.Must(workload.Open(workload.Options{
		Name: "normal", DeviceCount: 2, Duration: 20 * time.Second,
	}))
	options.Scenario = workload.Scenario{DurationS: 20, Link: linkemu.DefaultConditions(), Events: events}
	_, err := runStressed(t.Context(), options)
	expect.NoError(t, err)
}

func newTimedEvent(atS workload.Seconds, action, target string, forS workload.Seconds) workload.Event {
	return workload.Event{AtS: atS, Action: action, Target: target, ForS: &forS}
}

// One follower falls behind, the other loses what it has acknowledged meanwhile, and then the leader stops.
func TestRolledBackReplicaElectsNoLeaderThatLacksSavedRows(t *testing.T) {
	t.Parallel()
	rollback := newTimedEvent(6.9, workload.ActionRollback, workload.TargetStandbyReplica, 0.05)
	rollback.AgeS = 3
	runScripted(t, Options{}, newTimedEvent(4, workload.ActionIsolate, workload.TargetStandbyReplica, 3), rollback,
		newTimedEvent(6.9, workload.ActionKill, workload.TargetActiveReplica, 5))
}

// The devices start without cluster time, and their disks return to a copy from before they measured their clocks.
func TestRolledBackDeviceRepeatsNoSavedRowWithAnEstimatedTime(t *testing.T) {
	t.Parallel()
	killGateway := newTimedEvent(3, workload.ActionKill, workload.TargetGateway, 0.2)
	rollback := newTimedEvent(15, workload.ActionRollback, "devices:100", 0.2)
	rollback.AgeS = 9
	runScripted(t, Options{UsesDeviceClocks: true}, newTimedEvent(3, workload.ActionLinkDown, "", 4), killGateway,
		killGateway, newTimedEvent(3, workload.ActionKill, "devices:100", 0.2), rollback)
}
