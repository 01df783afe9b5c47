package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runOutage simulates two devices for 30 s, with a link outage from 5 to 20 s and events.
func runOutage(t *testing.T, options Options, events ...workload.Event) Result {
	t.Helper()
	options.Workload = expect.Must(workload.Open(workload.Options{
		Name: "storm", DeviceCount: 2, Duration: 30 * time.Second,
	}))
	options.Scenario = workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions(), Events: append(
		[]workload.Event{{AtS: 5, Action: workload.ActionLinkDown, ForS: new(workload.Seconds(15))}}, events...)}
	result, err := Run(t.Context(), options)
	expect.NoError(t, err, result.Err(), options.Workload.Close())
	return result
}

func TestDamagedByteDestroysOneRow(t *testing.T) {
	t.Parallel()
	result := runOutage(t, Options{},
		workload.Event{AtS: 15, Action: ActionDamageSpool, Target: "devices:100", AgeS: 5})
	if result.ReadingsDestroyed == 0 {
		t.Error("history lacks no reading, expected those of one row of each device")
	}
}

func TestChangedChannelListLosesNoReading(t *testing.T) {
	t.Parallel()
	control := runOutage(t, Options{})
	event := workload.Event{
		AtS: 10, Action: ActionChangePriorities, Target: "devices:100", ForS: new(workload.Seconds(15)),
	}
	expect.Equal(t, "history values", runOutage(t, Options{}, event).HistoryValuesChecked, control.HistoryValuesChecked)
	event.Action = ActionRemoveChannels
	if count := runOutage(t, Options{}, event).HistoryValuesChecked; count >= control.HistoryValuesChecked {
		t.Errorf("history has %d values after a removal of channels, expected fewer than %d", count,
			control.HistoryValuesChecked)
	}
}

func TestSourceClockBehindAtRestartLosesNoReading(t *testing.T) {
	t.Parallel()
	runOutage(t, Options{},
		workload.Event{AtS: 15, Action: workload.ActionKill, Target: "devices:100", ForS: new(workload.Seconds(0.2))},
		workload.Event{
			AtS: 15.1, Action: ActionStepSourceClock, Target: "devices:100", OffsetS: -3600,
			ForS: new(workload.Seconds(8)),
		})
}

func TestReplicasThatStartWithSlowClocksLoseNoReading(t *testing.T) {
	t.Parallel()
	runOutage(t, Options{InitialReplicaClockOffset: -5 * time.Second},
		workload.Event{AtS: 10, Action: workload.ActionClockStep, Target: workload.TargetAllReplicas, OffsetS: 5})
}

// The low lane has intervals of 10 s and of a minute, so its damaged rows have no sample of the slower channels.
func TestDamagedRowLeavesNoCertainGapInASlowChannel(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "tags-200", DeviceCount: 2, Duration: 130 * time.Second}))
	scenario := workload.Scenario{DurationS: 130, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		newTimedEvent(65, workload.ActionLinkDown, "", 40),
	}}
	for range 20 {
		scenario.Events = append(scenario.Events,
			workload.Event{AtS: 100, Action: ActionDamageSpool, Target: "devices:100", AgeS: 25})
	}
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario})
	expect.NoError(t, err, result.Err(), farm.Close())
	expect.Equal(t, "whether history lacks readings", result.ReadingsDestroyed > 0, true)
}
