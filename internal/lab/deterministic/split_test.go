package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The site moves to the second gateway, and then half of its devices restart and dial the first.
func TestP2DevicesThatRestartInAFadeJoinTheOthersOnOneGateway(t *testing.T) {
	t.Parallel()
	farm, err := workload.Open(workload.Options{DeviceCount: 100, Duration: 30 * time.Second, Seed: 1})
	expect.NoError(t, err)
	scenario := farm.Scenario
	scenario.Events = []workload.Event{
		{AtS: 1, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: new(workload.Seconds(2))},
		{AtS: 4, Action: workload.ActionSetLink, Link: []byte(`{"rate_kbps": 80, "loss_percent": 0}`)},
		{AtS: 15, Action: workload.ActionKill, Target: "devices:50", ForS: new(workload.Seconds(0.5))},
	}
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: 1, SkipHistory: true})
	expect.NoError(t, err)
	expect.NoError(t, result.Err())
	for _, gateway := range result.Status.Gateways {
		if gateway.DeviceCount != 0 && gateway.DeviceCount != 100 {
			t.Errorf("%s has %d devices, expected all or none", gateway.Name, gateway.DeviceCount)
		}
	}
	for _, sample := range result.Timeline {
		if high := sample.Priorities[schema.High]; sample.TimeMs > result.StartMs+20_000 && high.MaxLagMs >= 2000 {
			t.Fatalf("high lag is %d ms after %d ms", high.MaxLagMs, sample.TimeMs-result.StartMs)
		}
	}
}
