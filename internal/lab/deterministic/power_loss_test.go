package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// A rollback by 1 s is a power loss. Its rows are in history until the site returns to a state from before them,
// but only in the lanes that had sent them.
func TestRowsThatOnlyShoreHadAreLostAfterARestore(t *testing.T) {
	t.Parallel()
	downS := workload.Seconds(0.5)
	for _, test := range []struct {
		action                  string
		deviceDownS, backupAgeS workload.Seconds
		isLossStated            bool
	}{
		{workload.ActionRollback, downS, 15, true}, {workload.ActionRollback, downS, 3, true},
		{workload.ActionKill, downS, 15, false},
		// The device starts after the restore, so nobody tells it which rows shore had.
		{workload.ActionRollback, 12, 15, true}, {workload.ActionKill, 12, 15, false},
	} {
		farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 1, Duration: 30 * time.Second}))
		scenario := workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions(), Events: []workload.Event{
			{AtS: 10, Action: test.action, Target: "devices:100", AgeS: 1, ForS: &test.deviceDownS},
			{
				AtS: 20, Action: workload.ActionRestore, Target: workload.TargetAllReplicas, AgeS: test.backupAgeS,
				ForS: &downS,
			},
		}}
		result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario})
		expect.NoError(t, err, result.Err(), farm.Close())
		expect.Equal(t, "whether rows are lost", result.Status.LastLossMs != 0, test.isLossStated)
		expect.Equal(t, "whether history lacks readings", result.ReadingsDestroyed > 0, test.isLossStated)
	}
}

func TestAlarmsCoverTheRowsOfANewerDiskCopyThatReturns(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "storm", DeviceCount: 2, Duration: 30 * time.Second}))
	downS := workload.Seconds(0.5)
	scenario := workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		{AtS: 8, Action: workload.ActionLinkDown, Direction: "both", ForS: new(workload.Seconds(5))},
		{AtS: 12, Action: workload.ActionRollback, Target: "device:wtg0001", AgeS: 8, ForS: &downS},
		{AtS: 20, Action: workload.ActionRollback, Target: "device:wtg0001", AgeS: 8.5, ForS: &downS},
	}}
	result, err := Run(t.Context(), Options{
		Workload: farm, Scenario: scenario, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1},
	})
	expect.NoError(t, err, result.Err(), farm.Close())
}

// The lanes of each device stop at different rows, and it writes no more. Only its checkpoint shows that the lanes
// which trail have nothing left to send.
func TestRollbackAfterTheLastRowLeavesNoPendingGap(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{
		Name: "storm", DeviceCount: 4, Seed: 1, Duration: 10 * time.Second,
	}))
	scenario := workload.Scenario{DurationS: 10, Link: linkemu.DefaultConditions()}
	for index, device := range farm.Devices {
		scenario.Events = append(scenario.Events, workload.Event{
			AtS: 8.8 + 0.3*workload.Seconds(index), Action: workload.ActionRollback, Target: "device:" + device.Name,
			AgeS: 5, ForS: new(workload.Seconds(1.5)),
		})
	}
	_, err := runStressed(t.Context(), Options{Workload: farm, Scenario: scenario})
	expect.NoError(t, err)
}

// The ledger has more finished ranges than it keeps, and one of them follows pending rows of its run.
func TestPowerLossesInAnOutageLeaveNoLostGapBetweenSavedRows(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newPowerLossOptions(99000002))
	expect.NoError(t, err)
}
