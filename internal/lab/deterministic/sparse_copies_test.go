package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runSparseLink simulates deviceCount turbines with 20 tags at 1 Hz.
func runSparseLink(t *testing.T, deviceCount int, scenario workload.Scenario) Result {
	farm := expect.Must(workload.Open(workload.Options{
		Name: "tags-200", TagCount: 20, DeviceCount: deviceCount, Seed: 1, Duration: scenario.DurationS.Duration(),
	}))
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: 1, SkipHistory: true})
	expect.NoError(t, err, result.Err(), farm.Close())
	return result
}

func TestP2SparseLinkHidesTheLossOfAnyZone(t *testing.T) {
	for _, action := range []string{workload.ActionKill, workload.ActionPause, workload.ActionIsolate} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			scenario := workload.Scenario{DurationS: 100, Link: linkemu.Conditions{RateKbps: 256, DelayMs: 300}}
			scenario.ZoneRoundTripMs = 20
			for index := range 6 {
				scenario.Events = append(scenario.Events, workload.Event{
					AtS: 12 + 15.13*workload.Seconds(index), Action: action, ForS: new(workload.Seconds(6)),
					Target: []string{"zone:a", "zone:b", "zone:c"}[index%3],
				})
			}
			for _, deviceCount := range []int{2, 24} {
				expect.Equal(t, "blind time in ms", runSparseLink(t, deviceCount, scenario).BlindMsMax, 0)
			}
		})
	}
}

func TestP2SparseLinkOutlastsBurstsOfLoss(t *testing.T) {
	t.Parallel()
	result := runSparseLink(t, 12, workload.Scenario{
		DurationS: workload.Seconds((20 * time.Minute).Seconds()),
		Link:      linkemu.Conditions{RateKbps: 256, DelayMs: 300, JitterMs: 40, LossPercent: 1.5, LossBurst: 2},
	})
	if fresh := result.Priorities.High.FreshFraction; fresh < 0.999 {
		t.Errorf("high is %v fresh, expected at least 0.999", fresh)
	}
}
