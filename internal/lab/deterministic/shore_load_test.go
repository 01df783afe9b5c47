package deterministic

import (
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The checker covers the announcements, the alarms and the completeness of history.
func TestAnyShoreLoadKeepsHighFreshAndLosesNothing(t *testing.T) {
	for _, name := range []string{"normal", "tags-200"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := workload.Options{Name: name, DeviceCount: 8, Seed: 1, Duration: time.Minute}
			farm := expect.Must(workload.Open(options))
			result, err := Run(t.Context(), Options{
				Workload: farm, Scenario: workload.Scenario{DurationS: 60, Link: linkemu.DefaultConditions()}, Seed: 1,
				GetShoreLoad: func(now time.Duration) link.LoadLevel {
					if now > time.Minute {
						return 0
					}
					return link.LoadLevel(rand.NewPCG(1, uint64(now/(3*time.Second))).Uint64())
				},
			})
			expect.NoError(t, err, result.Err(), farm.Close())
			if high, normal := result.Priorities.High, result.Priorities.Normal; high.FreshFraction < 0.999 ||
				high.NominalFraction < 1 || normal.LiveFraction > 0.9 {
				t.Errorf("high is %+v, and normal %+v; expected the first fresh and the second degraded", high, normal)
			}
		})
	}
}
