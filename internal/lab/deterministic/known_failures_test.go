//go:build faults

package deterministic

import (
	"context"
	"fmt"
	"testing"
)

// TestKnownFailingSeeds runs the seeds of the README's known issues, each of which is expected to fail. A failure is
// reported as a skip. A seed that passes is logged, since a change of timing can hide its bug as well as a fix can.
func TestKnownFailingSeeds(t *testing.T) {
	runAlarms := func(ctx context.Context, options Options) (Result, error) {
		return runStressed(ctx, newAlarmOptions(options.Seed, addDeviceActions))
	}
	for _, test := range []struct {
		name  string
		run   func(context.Context, Options) (Result, error)
		seeds []uint64
	}{
		{"alarms", runAlarms, []uint64{
			200050, 320285, 340105, 500091, 502083, 502094, 504027, 505008, 509063, 520313, 1240780, 9400144, 9400413,
		}},
		{"faults", RunRandom, []uint64{9400212, 9400376, 9400650}},
		{"decimation", RunRandomFade, []uint64{9400220}},
	} {
		for _, seed := range test.seeds {
			t.Run(fmt.Sprint(test.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				if _, err := test.run(t.Context(), Options{Seed: seed}); err != nil {
					t.Skipf("expected failure: %.200q", err)
				}
				t.Log("unexpected pass")
			})
		}
	}
}
