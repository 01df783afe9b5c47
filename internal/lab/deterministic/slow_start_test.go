package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestValuesAreLiveSoonAfterTheRepairOfClocksThatStartedBehind(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 2, Duration: time.Minute}))
	result, err := Run(t.Context(), Options{
		Workload: farm, InitialReplicaClockOffset: -5 * time.Second,
		Scenario: workload.Scenario{DurationS: 60, Link: linkemu.DefaultConditions(), Events: []workload.Event{
			{AtS: 10, Action: workload.ActionClockStep, Target: workload.TargetAllReplicas, OffsetS: 5},
		}},
	})
	expect.NoError(t, err, result.Err(), farm.Close())
	// The repair comes after 10 of the 60 s, and the step 3 s later.
	if fraction := result.Priorities.High.FreshFraction; fraction < 0.73 {
		t.Errorf("high was fresh for %.2f of the time, expected at least 0.73", fraction)
	}
}
