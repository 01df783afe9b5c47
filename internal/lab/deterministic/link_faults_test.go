package deterministic_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/deterministic"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runEvents simulates 30 s of deviceCount turbines on the default link, and fails on a broken promise.
func runEvents(t *testing.T, deviceCount int, events ...workload.Event) deterministic.Result {
	t.Helper()
	farm := expect.Must(workload.Open(workload.Options{
		Name: "normal", DeviceCount: deviceCount, Seed: 1, Duration: 30 * time.Second,
	}))
	scenario := workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions(), Events: events}
	result, err := deterministic.Run(t.Context(), deterministic.Options{Workload: farm, Scenario: scenario, Seed: 1})
	if err = errors.Join(err, result.Err(), farm.Close()); err != nil {
		t.Fatal(err)
	}
	return result
}

func expectHighLag(t *testing.T, result deterministic.Result, limit time.Duration) {
	t.Helper()
	if lag := time.Duration(result.Priorities.High.LagMsMax) * time.Millisecond; lag > limit {
		t.Errorf("the lag of high reached %v, expected at most %v", lag, limit)
	}
}

func TestBurstOfGuardsAppliesAcrossAGatewayFailover(t *testing.T) {
	t.Parallel()
	result := runEvents(t, 60,
		workload.Event{AtS: 5, Action: workload.ActionGuards, GuardCount: schema.MaxGuardCount},
		workload.Event{
			AtS: 5.4, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: new(workload.Seconds(5)),
		},
		workload.Event{AtS: 20, Action: workload.ActionKill, Target: workload.TargetGateway},
	)
	expectHighLag(t, result, time.Second)
	if result.GuardTime > 5*time.Second {
		t.Errorf("the guards were applied after %v, expected at most 5 s", result.GuardTime)
	}
}

func TestDevicesLeaveAGatewayThatIsCutOffFromShore(t *testing.T) {
	t.Parallel()
	result := runEvents(t, 10, workload.Event{AtS: 5, Action: workload.ActionIsolate, Target: workload.TargetGateway})
	// The gateway notices after 1.5 s, the devices wait for 0.4 s, and their frames take 0.4 s.
	expectHighLag(t, result, 3*time.Second)
}

func TestHighIsFreshSoonAfterTheMTUShrinks(t *testing.T) {
	t.Parallel()
	result := runEvents(t, 60,
		workload.Event{AtS: 5, Action: workload.ActionSetLink, Link: json.RawMessage(`{"mtu_bytes": 576}`)})
	expectHighLag(t, result, 4*time.Second)
}

func TestJitterAndADelayStepDegradeNothing(t *testing.T) {
	t.Parallel()
	result := runEvents(t, 30,
		workload.Event{AtS: 5, Action: workload.ActionSetLink, Link: json.RawMessage(`{"jitter_ms": 300}`)},
		workload.Event{
			AtS: 20, Action: workload.ActionSetLink, Link: json.RawMessage(`{"jitter_ms": 0, "delay_ms": 600}`),
		},
	)
	expectHighLag(t, result, 2*time.Second)
	expect.Equal(t, "announcements", result.Status.Announcements, 0)
}

// High precedes a Register on the link, and a new epoch rejects every frame until it has the Register.
func TestRejectedKeyframesDoNotDelayTheRegistrationInAFade(t *testing.T) {
	t.Parallel()
	result := runEvents(t, 100,
		workload.Event{
			AtS: 0, Action: workload.ActionSetLink, Link: json.RawMessage(`{"rate_kbps": 40}`),
			ForS: new(workload.Seconds(29)),
		},
		workload.Event{
			AtS: 6, Action: workload.ActionRecover, Target: workload.TargetAllReplicas, AgeS: 2,
			ForS: new(workload.Seconds(1)),
		})
	if count := result.Status.RejectedFrames; count > 500 {
		t.Errorf("shore rejected %d frames of 100 devices, expected at most 500", count)
	}
}
