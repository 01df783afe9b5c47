//go:build faults

package deterministic

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// expectOnlyViolations is expect.Failure for a run whose only errors are violations that all contain symptom.
func expectOnlyViolations(t *testing.T, options Options, symptom string) {
	t.Helper()
	violationCount := 0
	options.OnViolation = func(description string) {
		if violationCount++; !strings.Contains(description, symptom) {
			t.Errorf("the violation %q lacks %q", description, symptom)
		}
	}
	result, err := runStressed(t.Context(), options)
	if violationCount == 0 || err.Error() != fmt.Sprintf("seed %d: %v", options.Seed, result.Err()) {
		expect.NoError(t, err)
	}
	expect.Failure(t, violationCount > 0, "%.600v", err)
}

// Cluster time lags by 3 s, and steps forward while the device is paused. A new epoch ends its connection before the
// heartbeats with that step.
func TestPausedDeviceAcceptsRightTimestampsAfterClusterTimeHasStepped(t *testing.T) {
	t.Parallel()
	_, err := RunRandom(t.Context(), Options{Seed: 97000079})
	expect.NoError(t, err)
}

// A start's first scan has a sample of a slow channel. A rollback destroys the next, which is half an interval later.
func TestDestroyedReadingBeforeItsChannelWasDueIsInAGap(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newSlowLaneOptions(15000000), "has neither a sample nor a gap")
}

// Cluster time steps back, and a wipe destroys rows whose times lie between the samples of the run before.
func TestDestroyedRowsAmongTheSamplesOfAnotherRunAreInAGap(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newCombinationOptions(15003014, 9, addClocksAhead), "has neither a sample nor a gap")
}

// After a step of the clock, the damaged row is 1 ms from its neighbours.
func TestDamagedRowBetweenCloseSamplesIsACertainLoss(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newAlarmOptions(15004129, addDeviceActions), "Reason:lost IsUncertain:true")
}

// The window starts at the horizon, 50 ms before the first sample that is retained.
func TestWindowAtTheHorizonIsAsCompleteAsItsHistory(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newCombinationOptions(15006006, 49, addSealingAndExpiry), "but its history gives")
}

func TestDeviceIsLiveWithinTenSecondsOfTheLastFault(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newCombinationOptions(15006013, 14, addFade), "P2: ")
}

// A start never learns cluster time on one copy of the disk, and does on another. Both send its first rows.
func TestRowWithAnEstimatedTimeIsStoredOnceAfterAnotherCopyHasMeasuredIt(t *testing.T) {
	t.Parallel()
	options := newAlarmOptions(854, func(options *Options) {
		_ = options.Workload.Close()
		options.Workload = expect.Must(workload.Open(workload.Options{
			Name: "storm", DeviceCount: 1, Seed: options.Seed, Duration: randomDuration,
		}))
		options.Scenario.Events, options.Scenario.Link.RateKbps = nil, 400
		addEvents(options, newTimedEvent(3.94, workload.ActionLinkDown, "", 4.35),
			newTimedEvent(6.1, workload.ActionKill, "devices:100", 0.2))
		for _, times := range [][3]workload.Seconds{{8.71, 0.08, 0.77}, {10.17, 0.23, 2.8}, {26.07, 0.3, 17.49}} {
			rollback := newTimedEvent(times[0], workload.ActionRollback, "devices:100", times[1])
			rollback.AgeS = times[2]
			addEvents(options, rollback)
		}
	})
	expectOnlyViolations(t, options, "history holds 2 samples")
}

// A device crashes before it has learned of a restore, and writes for only 0.4 s more.
func TestLastRowIsLiveAfterARestoreAndACrash(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(14200024, 51, addCleanStops))
	expect.Failure(t, errors.Is(err, ErrNoProgress) && strings.Contains(err.Error(), "last row live"), "%.600v", err)
}

func TestRightTimestampIsLiveAfterARecoveryWithClocksTenYearsBehind(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(14400620, addDeviceActions))
	expect.Failure(t, errors.Is(err, session.ErrTimestampBackward), "%.600v", err)
}
