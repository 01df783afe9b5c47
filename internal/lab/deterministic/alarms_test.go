package deterministic

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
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

func TestAlarmsUnderRandomFaultsThatOnceFailed(t *testing.T) {
	// In 100283 and 100415 a resumed sample precedes refused ones. In 100619 a rolled-back disk uses indexes again. In
	// 100692 a delay meets an estimated time. In 100833 and 100925 an earlier start registers late. In 100219, 100259
	// and 100794 an estimate follows a damaged header. In 100659 two estimates overlap.
	for _, seed := range []uint64{
		100180, 100219, 100259, 100283, 100415, 100619, 100659, 100692, 100794, 100833, 100925, 200271,
		200378,
	} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 200148 and 200944 a clock steps back among pending rows. In 200288 ended incarnations wait for a channel list.
	// In 200331 and 200728 a row is damaged among refused ones. In the others a loss meets a changed channel list.
	for _, seed := range []uint64{200148, 200288, 200331, 200728, 200944, 310063, 320008, 320207, 320478} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 320142, 320380, 330192 and 410173 rows are dated in the future. In 320484 and 330290 unsynced rows are
	// damaged. In 410067 a loss spans a clock step. In 410145 a lost frame omits refused samples. In 410152 only
	// backfill shows a channel list.
	for _, seed := range []uint64{320142, 320380, 320484, 330192, 330290, 410067, 410145, 410152, 410173} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 510039 cluster time lags. In 510107 lost rows follow future ones. In 510208 a new spool has other priorities.
	for _, seed := range []uint64{510039, 510107, 510208} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 100151 the last row of a live frame is damaged, and refused ones follow it.
	runAlarmSeed(t, 100151, addDeviceActions)
	runAlarmSeed(t, 320285, addDeviceActions)
	// In 330219 refused rows follow a lost live row. The others have failed with checkpoints ignored.
	for _, seed := range []uint64{330219, 500105, 504057, 602494} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In these the channel list that an ended start has waited for arrives while the running one is silent.
	for _, seed := range []uint64{502069, 512057} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 502094 and 520313 a rolled-back disk uses a boot count again. In 500091 it sends estimates of measured times.
	// In 502083 a crash lies between future times. In 9400144 all rows of a removed channel are lost.
	for _, seed := range []uint64{
		340105, 500091, 502083, 502094, 504027, 505008, 520313, 1240780, 9400144, 9400413,
	} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In these the timestamps step back at a crash or a rollback that destroys the last rows or their channel list.
	for _, seed := range []uint64{600045, 602071, 602461, 602607, 602662, 602724} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 601030 and 602633 a corrupt replica rejects a frame. In 601069 a paused device hears of a new era.
	for _, seed := range []uint64{601030, 601069, 602633} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 81003007 damage destroys the accepted rows on both sides of refused ones.
	runAlarmSeed(t, 81003007, addDeviceActions)
	// In 81007243 a wiped disk has sent a part of its refused rows. In 81007032 it ends with such rows. In 81007038 a
	// start's clock steps back to its first timestamp.
	runAlarmSeed(t, 81007243, addDeviceActions)
	runAlarmSeed(t, 81007032, addSortedReconfigurations)
	runAlarmSeed(t, 81007038, addSortedCleanStops)
	// In 8000229 a stream's first backfill is that of a later start, whose clock is behind.
	runAlarmSeed(t, 8000229, addDeviceActions)
	// In 200050 a device runs on two copies of its disk in turn.
	runAlarmSeed(t, 200050, addDeviceActions)
	// These were drawn without clock steps, guards and device actions.
	// In 950047 a disk fault destroys the end of an excursion. In 950050 and 950189 only backfill brings a
	// stream's last readings. In 950267 an unsaved live frame precedes the rows that wait for backfill.
	// In 971487 a disk fault destroys the end of an excursion that a decimated lane has raised.
	// In 5020434 a replaced installation returns, and an excursion spans the replacement.
	for _, seed := range []uint64{950047, 950050, 950189, 950267, 971487, 5020434} {
		runAlarmSeed(t, seed, func(options *Options) {
			options.Scenario.Events = slices.DeleteFunc(options.Scenario.Events, func(event workload.Event) bool {
				return event.Action == workload.ActionGuards || event.Action == workload.ActionClockStep
			})
		})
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
