//go:build faults

package deterministic

import (
	"errors"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// An operator acknowledges the alarm of a removed channel, which removes it. The channel returns while its last value
// is fresh, so that value raises the alarm again. The checker allows one raise per reading.
func TestCheckerAcceptsASecondRaiseOfAReadingAfterItsAlarmWasRemoved(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(97000002, func(options *Options) {
		addDeviceActions(options)
		options.HasOperators = true
	}))
	expect.Failure(t, err != nil && strings.Contains(err.Error(), "raised again"), "%.600v", err)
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
	_, err := runStressed(t.Context(), newAlarmOptions(98000000, addSortedCleanStops))
	expect.Failure(t, err != nil && strings.Contains(err.Error(), "Reason:lost IsUncertain:true"), "%.600v", err)
}

func TestPowerLossesInAnOutageLeaveNoLostGapBetweenSavedRows(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newPowerLossOptions(99000002))
	expect.Failure(t, err != nil && strings.Contains(err.Error(), "Reason:lost IsUncertain:true"), "%.600v", err)
}
