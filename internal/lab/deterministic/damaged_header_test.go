package deterministic

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// A spool is damaged shortly before a recovery, and history then ends with an uncertain lost gap.
func TestDamagedSpoolLeavesNoGapAfterTheLastRow(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(100219, addDeviceActions))
	if err != nil && !strings.Contains(err.Error(), "IsUncertain:true} between the samples") {
		t.Fatal(err)
	}
	expect.Failure(t, err != nil, "%v", err)
}
