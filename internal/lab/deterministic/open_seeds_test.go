//go:build faults

package deterministic

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// Cluster time lags by 3 s, and steps forward while the device is paused. A new epoch ends its connection before the
// heartbeats with that step.
func TestPausedDeviceAcceptsRightTimestampsAfterClusterTimeHasStepped(t *testing.T) {
	t.Parallel()
	_, err := RunRandom(t.Context(), Options{Seed: 97000079})
	expect.NoError(t, err)
}
