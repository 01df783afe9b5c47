package deterministic

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAlarmsUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 2) / 3 {
		runAlarmSeed(t, *firstSeed+offset, addDeviceActions)
	}
}

// A device runs on two copies of its disk in turn, and its clock steps in between. The outcome depends on the timing,
// which Options.Seed varies.
func TestAlarmsOfTwoDiskCopiesAroundAClockStep(t *testing.T) {
	t.Parallel()
	for offset := range uint64(12) {
		options := newAlarmOptions(509063, addDeviceActions)
		options.Seed += offset
		_, err := runStressed(t.Context(), options)
		expect.NoError(t, err)
	}
}

// newAlarmOptions returns a run in which changeScenario follows the draw of the faults. Odd seeds have tight bounds on
// a slow link, so that lanes are decimated and shed.
func newAlarmOptions(seed uint64, changeScenario func(*Options)) Options {
	options := Options{Seed: seed, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1}}
	options.Workload = expect.Must(workload.Open(workload.Options{
		Name: "storm", DeviceCount: 4, Seed: seed, BoundScale: []float64{1, 0.01}[seed%2], Duration: randomDuration,
	}))
	options.Scenario = newRandomScenario(rand.New(rand.NewPCG(seed, 3)), options.Workload.Devices)
	if seed%2 == 1 {
		options.Scenario.Link.RateKbps = 60
	}
	changeScenario(&options)
	for index := range options.Scenario.Events {
		// A rule takes two of a stream's guards.
		event := &options.Scenario.Events[index]
		event.GuardCount = min(event.GuardCount, schema.MaxGuardCount-2)
	}
	return options
}

// runAlarmSeed starts a subtest. With -seeds 1 it prints the faults and the nodes' logs.
func runAlarmSeed(t *testing.T, seed uint64, changeScenario func(*Options)) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		options := newAlarmOptions(seed, changeScenario)
		if *seedCount == 1 {
			options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
			t.Logf("replica clocks start at %v; scenario: %s", options.InitialReplicaClockOffset,
				expect.Must(json.Marshal(options.Scenario)))
		}
		result, err := runStressed(t.Context(), options)
		expect.NoError(t, err)
		t.Logf("%d excursions, %+v", result.ExcursionsChecked, result.Alarms)
	})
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

// A restarted device writes a time again after its channels have changed lanes. A widened sample describes both rows.
func TestWidenedSampleOfTwoLanesBreaksNoPromise(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(15003129, addDeviceActions))
	expect.NoError(t, err)
}
