package endtoend_test

import "testing"

// TestBenchPlaysImpairments has faults without a healthy alternative, so that each must make the subscribers blind,
// and an outage, which is no blind time.
func TestBenchPlaysImpairments(t *testing.T) {
	t.Parallel()
	const cut = `"action": "impair", "link": {"loss_percent": 100}, `
	for name, fields := range map[string]string{
		"devices":  cut + `"target": "devices:100", "peer": "gateway:all", "direction": "out"`,
		"gateways": cut + `"target": "gateway:all", "peer": "replica:all", "direction": "out"`,
		"twins":    cut + `"target": "replica:all", "peer": "replica:all"`,
		"clients":  cut + `"target": "clients", "peer": "replica:all", "direction": "in"`,
		"disks":    `"action": "slow_disk", "target": "replica:all", "delay_ms": 6000`,
		"outage":   `"action": "link_down"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runBench(t, "--trace", writeTrace(t, `{"duration_s": 8, "zone_round_trip_ms": 4,
				"link": {"delay_ms": 20}, "readers": {"subscribers": 1, "point_reads_per_s": 10},
				"events": [{"at_s": 2, `+fields+`}]}`))
			fault := result.Phases[1]
			if fault.HighLagMsMax < 4000 || (fault.BlindMsMax >= 2000) != (name != "outage") {
				t.Errorf("the lag reached %d ms, and the blind time %d ms", fault.HighLagMsMax, fault.BlindMsMax)
			}
		})
	}
}
