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

func TestSubscriberLearnsOfEachSkippedReading(t *testing.T) {
	expectAlarmSeedsToFail(t, 601030, 602633)
}

// The outcome depends on the timing, which Options.Seed varies.
func TestTimestampIsRefusedOnlyIfItIsAhead(t *testing.T) {
	t.Parallel()
	var err error
	for offset := uint64(0); offset < 40 && err == nil; offset++ {
		options := newAlarmOptions(601069, addDeviceActions)
		options.Seed += offset
		_, err = runStressed(t.Context(), options)
	}
	expect.Failure(t, err != nil, "%.600v", err)
}
