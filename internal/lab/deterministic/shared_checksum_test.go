package deterministic_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/deterministic"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Frames share checksums only on a link that is short of capacity, where few random scenarios corrupt a predictor.
// With wide bounds a frame of a corrupted predictor still decodes, so only the checksum shows the fault.
func TestRandomFaultsOfPredictorsUnderSharedChecksums(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "normal", DeviceCount: 40, Seed: seed, BoundScale: 10, Duration: 20 * time.Second,
			}))
			link := linkemu.Conditions{RateKbps: 20, DelayMs: 300, LossPercent: float64(5 * (seed % 2))}
			scenario := workload.Scenario{DurationS: 20, Link: link}
			for index, device := range farm.Devices[:3] {
				atS := workload.Seconds(7 + 3*index)
				scenario.Events = append(scenario.Events,
					workload.Event{AtS: atS, Action: workload.ActionDiverge, Target: "device:" + device.Name},
					workload.Event{AtS: atS + 1, Action: workload.ActionDiverge, Target: workload.TargetActiveReplica},
					workload.Event{AtS: atS + 2, Action: workload.ActionDiverge, Target: workload.TargetStandbyReplica},
				)
			}
			options := deterministic.Options{Workload: farm, Scenario: scenario, Seed: seed, SkipHistory: true}
			result, err := deterministic.Run(t.Context(), options)
			if err = errors.Join(err, result.Err(), farm.Close()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			expect.Equal(t, "divergences", result.Status.Divergences, 3)
		})
	}
}
