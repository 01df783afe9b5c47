package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// A start's rows get estimated times among the samples of the start before it, and the disk is then replaced twice.
func TestRowsOfADiskThatIsReplacedTwiceAreLostAtTheirStatedTimes(t *testing.T) {
	t.Parallel()
	result, err := RunRandom(t.Context(), Options{Seed: 78000311})
	expect.NoError(t, err, result.Err())
	_, err = runStressed(t.Context(), newAlarmOptions(602761, addDeviceActions))
	expect.NoError(t, err)
}

// The second start runs in an outage with a clock that is 18 s behind. The third runs on a copy of its disk with a
// clock that is 6 s behind, so it estimates times among the first start's samples. It states them, and is wiped before
// it has sent the rows.
func TestRowsThatOnlyARolledBackDiskHasEstimatedAreLost(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 1, Duration: 40 * time.Second}))
	downS, device := workload.Seconds(0.2), "devices:100"
	scenario := workload.Scenario{DurationS: 40, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		{AtS: 20, Action: workload.ActionLinkDown, Direction: "both", ForS: new(workload.Seconds(6))},
		{AtS: 20, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: &downS},
		{AtS: 20, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: &downS},
		{AtS: 20, Action: workload.ActionKill, Target: device, ForS: &downS},
		{AtS: 20.1, Action: workload.ActionClockStep, Target: device, OffsetS: -18, ForS: new(workload.Seconds(3))},
		{AtS: 24, Action: workload.ActionRollback, Target: device, AgeS: 0.5, ForS: &downS},
		{AtS: 24.1, Action: workload.ActionClockStep, Target: device, OffsetS: -6, ForS: new(workload.Seconds(3))},
		{AtS: 29, Action: workload.ActionWipe, Target: device, ForS: &downS},
	}}
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, UsesDeviceClocks: true, Stress: true})
	expect.NoError(t, err, result.Err(), farm.Close())
	expect.Equal(t, "whether history lacks readings", result.ReadingsDestroyed > 0, true)
}
