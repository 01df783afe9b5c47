package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The site moves to the second gateway, and then one device restarts and takes the first. A share in
// proportion to one device does not even carry that gateway's keepalives.
func TestP2DeviceAloneOnAGatewayStaysFreshOnASlowLink(t *testing.T) {
	t.Parallel()
	farm, err := workload.Open(workload.Options{DeviceCount: 100, Duration: 40 * time.Second, Seed: 1})
	expect.NoError(t, err)
	scenario := farm.Scenario
	scenario.Link.RateKbps = 128
	scenario.Events = []workload.Event{
		{AtS: 1, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: new(workload.Seconds(2))},
		{AtS: 12, Action: workload.ActionKill, Target: "device:wtg0001", ForS: new(workload.Seconds(1))},
	}
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: 1, SkipHistory: true})
	expect.NoError(t, err)
	expect.NoError(t, result.Err())
	for _, sample := range result.Timeline {
		if high := sample.Priorities[schema.High]; sample.TimeMs > result.StartMs+25_000 && high.MaxLagMs > 3000 {
			t.Fatalf("high lag is %d ms after %d ms", high.MaxLagMs, sample.TimeMs-result.StartMs)
		}
	}
}
