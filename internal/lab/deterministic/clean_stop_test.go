package deterministic

import (
	"math/rand/v2"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// addCleanStops makes most stops of devices clean, and adds restarts. Half of the seeds have them after a restore.
func addCleanStops(random *rand.Rand, options *Options) {
	options.CleanStopShare = 0.8
	addDeviceActions(options)
	startS := workload.Seconds(20 * random.Float64())
	if restore := newRollbackEvent(random); random.IntN(2) == 0 && options.InitialReplicaClockOffset == 0 &&
		!slices.ContainsFunc(options.Scenario.Events, func(event workload.Event) bool {
			return event.StartsEpoch() || event.Action == workload.ActionClockStep && event.TargetsReplica()
		}) {
		addEvents(options, restore)
		startS, options.WipesForeignDisks = restore.AtS+*restore.ForS, true
	}
	for range 1 + random.IntN(3) {
		addEvents(options, workload.Event{
			AtS: startS + workload.Seconds(7*random.Float64()), Action: workload.ActionKill, Target: "devices:100",
			ForS: new(workload.Seconds(choose(random, 0.01, 0.01, 2))),
		})
	}
}

func TestCleanStopsOfDevicesUnderRandomFaults(t *testing.T) { runCombination(t, 51, addCleanStops) }

func TestAlarmsAcrossCleanStopsUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 19) / 20 {
		runAlarmSeed(t, *firstSeed+offset, addSortedCleanStops)
	}
}

func addSortedCleanStops(options *Options) {
	addCleanStops(rand.New(rand.NewPCG(options.Seed, 51)), options)
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
}

func TestCleanRestartLeavesACertainGap(t *testing.T) {
	t.Parallel()
	runScripted(t, Options{CleanStopShare: 1}, newTimedEvent(4, workload.ActionKill, "devices:100", 2))
}

// The restart precedes the restore's end, the device's registration after it, or the end of its backfill.
func TestRowsAreNeverNoDataAfterARestoreAndACleanRestart(t *testing.T) {
	t.Parallel()
	for _, restartS := range []workload.Seconds{10.1, 11, 11.8, 12.6, 13.4, 15} {
		restore := newTimedEvent(10, workload.ActionRestore, workload.TargetAllReplicas, 0.2)
		restore.AgeS = 6
		runScripted(t, Options{CleanStopShare: 1, ChecksPendingRows: true}, restore,
			newTimedEvent(restartS, workload.ActionKill, "devices:100", 0.3))
	}
}

// In this seed a disk returns to a closed copy, after a start that has written two rows without reaching shore.
func TestRollbackToAClosedSpoolLeavesAnUncertainGap(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(81003003, 51, addCleanStops))
	expect.NoError(t, err)
}
