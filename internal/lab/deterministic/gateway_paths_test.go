package deterministic

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// TestScenarioImpairsAGatewaysPaths impairs both gateways, so that each supported fault must blind the subscriber.
func TestScenarioImpairsAGatewaysPaths(t *testing.T) {
	for fields, isSupported := range map[string]bool{
		`"peer": "replica:all", "direction": "out", "link": {"delay_ms": 3000}`:     true,
		`"peer": "devices:100", "direction": "in", "link": {"rate_kbps": 4}`:        true,
		`"peer": "devices:100", "link": {"loss_percent": 80}`:                       true,
		`"peer": "devices:100", "direction": "out", "link": {"loss_percent": 80}`:   false,
		`"peer": "twin:twin-1", "direction": "both", "link": {"loss_percent": 100}`: false,
	} {
		farm := expect.Must(workload.Open(workload.Options{DeviceCount: 2, Duration: 10 * time.Second}))
		scenario := farm.Scenario
		expect.NoError(t, json.Unmarshal([]byte(`{"events": [{"at_s": 2, "for_s": 6, "action": "impair",
			"target": "gateway:all", `+fields+`}]}`), &scenario))
		result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, SkipHistory: true})
		switch {
		case !isSupported && (err == nil || !strings.Contains(err.Error(), "use bench")):
			t.Errorf("%s: the error is %v; expected a refusal", fields, err)
		case isSupported && (err != nil || result.Err() != nil || result.BlindMsMax < 1000):
			t.Errorf("%s: the blind time is %d ms, with the errors %v and %v", fields, result.BlindMsMax, err,
				result.Err())
		}
	}
}
