package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReconfigurationWithoutAFaultInterruptsNoLane(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "storm", DeviceCount: 3, Duration: 30 * time.Second}))
	scenario := workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		{AtS: 8, Action: ActionRemoveChannels, Target: "devices:100", ForS: new(workload.Seconds(10))},
	}}
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, ReconfiguresDevices: true})
	expect.NoError(t, err, result.Err(), farm.Close())
	expect.Equal(t, "values after an interruption", result.InterruptedValues, 0)
}

func addReconfigurations(random *rand.Rand, options *Options) {
	options.ReconfiguresDevices = true
	for range 3 {
		addEvents(options, workload.Event{
			AtS: workload.Seconds(1 + 20*random.Float64()), ForS: new(workload.Seconds(8 * random.Float64())),
			Action: choose(random, ActionChangePriorities, ActionRemoveChannels), Target: "devices:50",
		})
	}
}

func TestReconfigurationUnderRandomFaults(t *testing.T) { runCombination(t, 15, addReconfigurations) }

// In these seeds a list moves channels to other lanes, and is replaced or lost before each lane has sent a frame.
func TestShortLivedChannelListLeavesAGap(t *testing.T) {
	for _, seed := range []uint64{47, 91, 332, 342} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runStressed(t.Context(), newCombinationOptions(seed, 15, addReconfigurations))
			expect.NoError(t, err)
		})
	}
}

func TestAlarmsAcrossReconfigurationUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 19) / 20 {
		runAlarmSeed(t, *firstSeed+offset, addSortedReconfigurations)
	}
}

// In this seed a disk is rolled back to before a list that moves channels back from other lanes.
func TestUnknownEndOfARunStartsAfterTheSamplesOfEarlierLists(t *testing.T) {
	runAlarmSeed(t, 152, addSortedReconfigurations)
}

func addSortedReconfigurations(options *Options) {
	addReconfigurations(rand.New(rand.NewPCG(options.Seed, 15)), options)
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
}

// In this seed a channel returns to the list while refused samples of an earlier list are pending.
func TestNewAlarmPointEvaluatesPendingRefusedSamples(t *testing.T) {
	runAlarmSeed(t, 523, addSortedReconfigurations)
}

// In this seed a disk is wiped before shore has a list that removed channels for one row.
func TestWipedRowOfAnUnknownListIsAnUncertainLoss(t *testing.T) {
	runAlarmSeed(t, 393, addSortedReconfigurations)
}

// In this seed the estimated times of a wiped run lie among the samples of the run before it.
func TestWipedRowsAreLostAtTheirEstimatedTimes(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(496, 15, addReconfigurations))
	expect.NoError(t, err)
}

// A protocol.Run has 16 lists. The channels that return at 7 s are in earlier ones, and not in the last that shore has.
func TestRowsOfManyListsThatShoreLacksArePending(t *testing.T) {
	restore := newTimedEvent(19, workload.ActionRestore, workload.TargetAllReplicas, 0.2)
	restore.AgeS = 14
	for _, fault := range []workload.Event{restore, newTimedEvent(5, workload.ActionLinkDown, "", 14)} {
		t.Run(fault.Action, func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 1, BoundScale: 0.01, Duration: 35 * time.Second,
			}))
			options := Options{Workload: farm, ReconfiguresDevices: true, ChecksWindows: true}
			options.Scenario = workload.Scenario{DurationS: 35, Link: linkemu.DefaultConditions()}
			options.Scenario.Link.RateKbps = 30
			addEvents(&options, fault, newTimedEvent(2, ActionRemoveChannels, "devices:100", 5))
			for index := range 9 {
				atS := workload.Seconds(10 + index)
				addEvents(&options, newTimedEvent(atS, ActionChangePriorities, "devices:100", 0.5))
			}
			slices.SortStableFunc(options.Scenario.Events, compareStarts)
			_, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
		})
	}
}
