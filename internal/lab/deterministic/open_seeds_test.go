//go:build faults

package deterministic

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/edge/session"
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

// Cluster time lags by 3 s, and steps forward while the device is paused.
func TestPausedDeviceAcceptsRightTimestampsAfterClusterTimeHasStepped(t *testing.T) {
	t.Parallel()
	_, err := RunRandom(t.Context(), Options{Seed: 97000079})
	expect.Failure(t, errors.Is(err, session.ErrTimestampFuture), "%.600v", err)
}

// Damage takes accepted rows among the rows of a refused extent, and refused ones. The spool cannot tell which are
// which, so it reports an uncertain loss of refused samples for both.
func TestDamagedAcceptedRowsAmongRefusedOnesLeaveNoOtherLostGap(t *testing.T) {
	t.Parallel()
	options := newAlarmOptions(98000000, addSortedCleanStops)
	options.Seed = 98000003 // These faults show the bug in about one timing of five.
	expectOnlyViolations(t, options, "Reason:lost IsUncertain:true")
}

func TestPowerLossesInAnOutageLeaveNoLostGapBetweenSavedRows(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newPowerLossOptions(99000002), "Reason:lost IsUncertain:true")
}

// Damage takes a row from the moment of a change of the channel list, after a rollback of the disk and a recovery.
func TestDamagedRowAtAChangeOfTheChannelListIsInALostGap(t *testing.T) {
	t.Parallel()
	expectOnlyViolations(t, newAlarmOptions(openOperatorSeed, addOperators), "no lost gap for the destroyed reading")
}
