package deterministic

import (
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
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

// The seed's last rollback returns a device to a copy of its disk that has run offline. No journal can then be exact
// (check.TestNoUnmarkedJournalFitsBothOrdersOfTwoDiskCopies), so it must mark each repeat. Without that, it has none.
func TestOnlyTwoCopiesOfADiskInTurnRepeatAnAlarm(t *testing.T) {
	t.Parallel()
	result, err := runStressed(t.Context(), newAlarmOptions(200050, addDeviceActions))
	expect.NoError(t, err)
	expect.Equal(t, "whether raises are marked", result.Alarms.PossibleRepeats > 0, true)

	options := newAlarmOptions(200050, addDeviceActions)
	options.Scenario.Events = slices.DeleteFunc(options.Scenario.Events, func(event workload.Event) bool {
		return event.Action == workload.ActionRollback && event.Target == "device:wtg0001"
	})
	options.ChecksMarkedRepeats = true
	_, err = runStressed(t.Context(), options)
	expect.NoError(t, err)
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

// Damage takes accepted rows among the rows of a refused extent, and refused ones.
func TestDamagedAcceptedRowsAmongRefusedOnesLeaveNoOtherLostGap(t *testing.T) {
	t.Parallel()
	options := newAlarmOptions(98000000, addSortedCleanStops)
	options.Seed = 98000003 // These faults showed the bug in about one timing of five.
	_, err := runStressed(t.Context(), options)
	expect.NoError(t, err)
}
