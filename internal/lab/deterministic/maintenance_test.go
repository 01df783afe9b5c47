package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newMaintenanceEvents takes one twin down, crashes or rolls back the other two meanwhile, and cuts one off just as the
// first returns.
func newMaintenanceEvents(random *rand.Rand) []workload.Event {
	drawSeconds := func(limit float64) workload.Seconds { return workload.Seconds(random.Float64() * limit) }
	drawReplica := func() string { return choose(random, workload.TargetActiveReplica, workload.TargetStandbyReplica) }
	start, length := 2+drawSeconds(3), 8+drawSeconds(8)
	events := []workload.Event{
		{AtS: start, Action: workload.ActionKill, Target: drawReplica(), ForS: &length},
		{
			AtS: start + length - drawSeconds(0.3), Target: drawReplica(), ForS: new(drawSeconds(5)),
			Action: choose(random, workload.ActionIsolate, workload.ActionPause),
		},
	}
	for atS := start + drawSeconds(3); atS < start+length+6; atS += drawSeconds(6) {
		events = append(events, workload.Event{
			AtS: atS, Action: choose(random, workload.ActionKill, workload.ActionRollback, workload.ActionRollback),
			Target: drawReplica(), ForS: new(drawSeconds(1)), AgeS: drawSeconds(float64(atS)),
		})
	}
	slices.SortStableFunc(events, compareStarts)
	return events
}

func TestRandomRollbacksDuringMaintenance(t *testing.T) {
	for offset := range (*seedCount + 2) / 3 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 3, Seed: seed, Duration: randomDuration,
			}))
			scenario := workload.Scenario{
				DurationS: workload.Seconds(randomDuration.Seconds()), Link: linkemu.DefaultConditions(),
				Events: newMaintenanceEvents(rand.New(rand.NewPCG(seed, 45))),
			}
			result, err := runStressed(t.Context(), Options{Seed: seed, Workload: farm, Scenario: scenario})
			expect.NoError(t, err)
			expect.Equal(t, "has read without a barrier", result.LocalReads > 0, true)
		})
	}
}
