package deterministic

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// No retransmission meets the lag limit on this link, so the gateway sends parity. The second link session lasts longer
// than the first, and so uses all of its block numbers again.
func TestRestoreOnAThinLinkLosesNoRow(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "normal", DeviceCount: 3, Seed: seed, BoundScale: 10, Duration: time.Minute,
			}))
			scenario := workload.Scenario{
				DurationS: 60, Link: linkemu.Conditions{RateKbps: 16, DelayMs: 450, LossPercent: 1},
				Events: []workload.Event{{
					AtS: 15 + workload.Seconds(seed)/7, Action: workload.ActionRestore,
					Target: workload.TargetAllReplicas, AgeS: 10, ForS: new(workload.Seconds(3)),
				}},
			}
			result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: seed})
			if err = errors.Join(err, result.Err(), farm.Close()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		})
	}
}
