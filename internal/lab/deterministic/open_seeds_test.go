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

func TestRightTimestampIsLiveAfterARecoveryWithClocksTenYearsBehind(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(14400620, addDeviceActions))
	expect.Failure(t, errors.Is(err, session.ErrTimestampBackward), "%.600v", err)
}
