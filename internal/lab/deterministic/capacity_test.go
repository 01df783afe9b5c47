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

// newCapacityOptions returns a run with one long outage, a crash loop of up to 100 starts, and for some seeds a small
// spool, a short spool retention or a link that sheds lanes. With allowsPowerLosses, some of the crashes are those.
func newCapacityOptions(seed uint64, allowsPowerLosses bool) Options {
	random := rand.New(rand.NewPCG(seed, 5))
	drawSeconds := func(limit float64) workload.Seconds { return workload.Seconds(random.Float64() * limit) }
	options := Options{
		Seed: seed, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1},
		SpoolMaxBytes: choose[int64](random, 0, 128<<10, 256<<10), SpoolRetention: choose(random, 0, 0, 8*time.Second),
		Workload: expect.Must(workload.Open(workload.Options{
			Name: "storm", DeviceCount: 2, Seed: seed, BoundScale: choose(random, 1, 0.001), Duration: time.Minute,
		})),
		Scenario: workload.Scenario{DurationS: 60, Link: linkemu.DefaultConditions()},
	}
	events := []workload.Event{
		{AtS: 5 + drawSeconds(15), Action: workload.ActionLinkDown, Direction: "both", ForS: new(drawSeconds(30))},
		{
			AtS: 2, Action: workload.ActionSetLink, ForS: new(drawSeconds(50)),
			Link: fmt.Appendf(nil, `{"rate_kbps": %d}`, choose(random, 8, 20, 4000)),
		},
	}
	atS, hasPowerLosses := 3+drawSeconds(10), random.IntN(2) == 0 && allowsPowerLosses
	for range choose(random, 0, 3, 12, 100) {
		event := workload.Event{
			AtS: atS, Action: workload.ActionKill, Target: "devices:100", ForS: new(0.02 + drawSeconds(0.2)),
		}
		if hasPowerLosses && random.IntN(2) == 0 {
			event.Action, event.AgeS = workload.ActionRollback, 0.001
		}
		events, atS = append(events, event), atS+*event.ForS+0.02+drawSeconds(choose(random, 0.1, 0.1, 0.1, 1.4))
	}
	slices.SortStableFunc(events, compareStarts)
	options.Scenario.Events = slices.DeleteFunc(events, func(event workload.Event) bool { return event.AtS > 55 })
	return options
}

func TestCapacitiesUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 19) / 20 {
		t.Run(fmt.Sprint(*firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			_, err := runStressed(t.Context(), newCapacityOptions(*firstSeed+offset, false))
			expect.NoError(t, err)
		})
	}
}

func TestCapacitiesWithPowerLossesUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 19) / 20 {
		t.Run(fmt.Sprint(*firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			_, err := runStressed(t.Context(), newPowerLossOptions(*firstSeed+offset))
			expect.NoError(t, err)
		})
	}
}

// newPowerLossOptions returns the run of newCapacityOptions, in which about half of the crashes are power losses.
func newPowerLossOptions(seed uint64) Options {
	options, random := newCapacityOptions(seed, false), rand.New(rand.NewPCG(seed, 6))
	for index := range options.Scenario.Events {
		if event := &options.Scenario.Events[index]; event.Action == workload.ActionKill && random.IntN(2) == 0 {
			event.Action, event.AgeS = workload.ActionRollback, 0.001
		}
	}
	return options
}

func TestPowerLossOfARowThatALaneResumedWithLeavesNoGap(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCapacityOptions(72, true))
	expect.NoError(t, err)
}

// A full spool drops rows of a decimated frame, and refused timestamps follow them in that frame.
func TestRefusedRowsAfterDroppedLiveRowsRepeatNoAlarmUnmarked(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCapacityOptions(7000002, false))
	expect.NoError(t, err)
}

// In 7001006 the clock steps back among dropped rows. In 7001022 a skip splits the rows of a decimated frame.
func TestDroppedRowsReadAsLost(t *testing.T) {
	for _, seed := range []uint64{7001006, 7001022} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runStressed(t.Context(), newCapacityOptions(seed, false))
			expect.NoError(t, err)
		})
	}
}

// A device that starts once is decimated, and its spool overflows. In 14200011 and 14200059 a skip precedes the frame.
func TestLossOfDecimatedRowsLeavesNoFalseCertainGap(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{14200011, 14200025, 14200059} {
		_, err := runStressed(t.Context(), newCapacityOptions(seed, false))
		expect.NoError(t, err)
	}
}
