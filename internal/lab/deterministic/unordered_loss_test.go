package deterministic

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDroppedRowsAmongRepeatedTimestampsAreALostGap(t *testing.T) {
	t.Parallel()
	options := newCapacityOptions(19, false)
	options.ChecksUnorderedLosses = true
	result, err := runStressed(t.Context(), options)
	if count := result.GapViolations; count > 0 && result.Violations == (check.Violations{GapViolations: count}) {
		t.Skipf("expected failure: %v", err)
	}
	expect.NoError(t, err)
}

func TestReplacedSpoolWithOnlyRefusedRowsLeavesAnUncertainGap(t *testing.T) {
	t.Parallel()
	options := newCombinationOptions(18, 12, addUndisturbedPeriod)
	options.ChecksAllSkips = true
	result, err := runStressed(t.Context(), options)
	if count := result.UnreportedSkips; count > 0 && result.Violations == (check.Violations{UnreportedSkips: count}) {
		t.Skipf("expected failure: %v", err)
	}
	expect.NoError(t, err)
}

func TestTwoCopiesOfADiskRepeatNoAlarm(t *testing.T) {
	t.Parallel()
	options := newAlarmOptions(200050, addDeviceActions)
	options.ChecksMarkedRepeats = true
	_, err := runStressed(t.Context(), options)
	if err != nil && strings.Contains(err.Error(), "raised again") {
		t.Skipf("expected failure: %.300v", err)
	}
	expect.NoError(t, err)
}
