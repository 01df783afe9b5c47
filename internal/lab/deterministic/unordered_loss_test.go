package deterministic

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDroppedRowsAmongRepeatedTimestampsAreALostGap(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCapacityOptions(19, false))
	expect.NoError(t, err)
}

func TestReplacedSpoolWithOnlyRefusedRowsLeavesAnUncertainGap(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(18, 12, addUndisturbedPeriod))
	expect.NoError(t, err)
}

func TestTwoCopiesOfADiskRepeatNoAlarm(t *testing.T) {
	t.Parallel()
	options := newAlarmOptions(200050, addDeviceActions)
	options.ChecksMarkedRepeats = true
	_, err := runStressed(t.Context(), options)
	expect.Failure(t, err != nil && strings.Contains(err.Error(), "raised again"), "%.300v", err)
}

func TestLossBeforeTheFirstAcceptedSampleMarksNoDeliveredRow(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(8000109, addDeviceActions))
	expect.NoError(t, err)
}

func TestDamagedRowAtAClockStepMarksNoOtherGapAsLost(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(8000101, 14, addFade))
	expect.NoError(t, err)
}
