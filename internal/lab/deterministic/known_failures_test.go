//go:build faults

package deterministic

import (
	"fmt"
	"testing"
)

// TestKnownFailingSeeds runs the seeds of the README's known issues, each of which is expected to fail. A failure is
// reported as a skip. A seed that passes is logged, since a change of timing can hide its bug as well as a fix can.
func TestKnownFailingSeeds(t *testing.T) {
	for _, seed := range []uint64{200050, 509063} {
		t.Run(fmt.Sprint("alarms/", seed), func(t *testing.T) {
			t.Parallel()
			if _, err := runStressed(t.Context(), newAlarmOptions(seed, addDeviceActions)); err != nil {
				t.Skipf("expected failure: %.200q", err)
			}
			t.Log("unexpected pass")
		})
	}
}
