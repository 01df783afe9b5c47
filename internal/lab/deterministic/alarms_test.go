package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Odd seeds have tight bounds on a slow link, so that lanes are decimated and shed.
func TestAlarmsUnderRandomFaults(t *testing.T) {
	// In 950047 a disk fault destroys the end of an excursion. In 950050 and 950189 only backfill brings a
	// stream's last readings. In 950267 an unsaved live frame precedes the rows that wait for backfill.
	// In 971487 a disk fault destroys the end of an excursion that a decimated lane has raised.
	// In 5020434 a replaced installation returns, and an excursion spans the replacement.
	seeds := []uint64{950047, 950050, 950189, 950267, 971487, 5020434}
	for offset := range (*seedCount + 2) / 3 {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			farm := expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 4, Seed: seed, BoundScale: []float64{1, 0.01}[seed%2],
				Duration: randomDuration,
			}))
			scenario := newRandomScenario(random, farm.Devices)
			if seed%2 == 1 {
				scenario.Link.RateKbps = 60
			}
			// The rules take two of a stream's guards, and a wrong timestamp is not evaluated.
			scenario.Events = slices.DeleteFunc(scenario.Events, func(event workload.Event) bool {
				return event.Action == workload.ActionGuards || event.Action == workload.ActionClockStep
			})
			result, err := runStressed(t.Context(), Options{
				Seed: seed, Workload: farm, Scenario: scenario, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1},
			})
			expect.NoError(t, err)
			t.Logf("%d excursions, %+v", result.ExcursionsChecked, result.Alarms)
		})
	}
}

func TestLinkCutRaisesOneAlarmAndThenLateOnes(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 6, Duration: time.Minute}))
	scenario := workload.Scenario{DurationS: 60, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		{AtS: 10, Action: workload.ActionLinkDown, Direction: "both", ForS: new(workload.Seconds(30))},
	}}
	result, err := Run(t.Context(), Options{
		Workload: farm, Scenario: scenario, Alarms: truth.AlarmLevel{Quantile: 0.99, DeviceCount: 1},
	})
	expect.NoError(t, err, result.Err(), farm.Close())
	// The link alarm is also raised before the workload, while the devices have no readings.
	if counts := result.Alarms; counts.Link != 2 || counts.Device != 0 || counts.Late == 0 ||
		result.ExcursionsChecked == 0 {
		t.Errorf("%d excursions raised %+v; expected 2 link alarms, no device alarm and some late ones",
			result.ExcursionsChecked, counts)
	}
}
