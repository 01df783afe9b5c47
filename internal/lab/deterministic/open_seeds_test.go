package deterministic

import (
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// expectAlarmSeedsToFail runs the scenarios of TestAlarmsUnderRandomFaults. journal/open/rows.md lists the symptoms.
func expectAlarmSeedsToFail(t *testing.T, seeds ...uint64) {
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runStressed(t.Context(), newAlarmOptions(seed, addDeviceActions))
			expect.Failure(t, err != nil, "%.600v", err)
		})
	}
}

func TestEachSkippedReadingIsInAGap(t *testing.T) {
	expectAlarmSeedsToFail(t, 600045, 602071, 602607, 602662, 602724)
}

func TestEachDestroyedReadingIsInALostGap(t *testing.T) { expectAlarmSeedsToFail(t, 602461) }

func TestSubscriberLearnsOfEachSkippedReading(t *testing.T) {
	expectAlarmSeedsToFail(t, 601030, 602633)
}

func TestTimestampIsRefusedOnlyIfItIsAhead(t *testing.T) { expectAlarmSeedsToFail(t, 601069) }
