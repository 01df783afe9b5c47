package deterministic

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const defaultGatewayDeviceCount = 30

var (
	gatewaySeedCount   = flag.Uint64("gateway-seeds", 1, "number of seeds per fault in the tests of the gateway choice")
	gatewayDeviceCount = flag.Int("gateway-devices", defaultGatewayDeviceCount, "number of devices in those tests")
)

// measureBlindTime returns the longest unbroken time, and the total time, for which a high value lagged by 2 s or more.
func measureBlindTime(result *Result) (longest, total time.Duration) {
	const interval = check.SampleIntervalMs * time.Millisecond
	var current time.Duration
	for _, sample := range result.Timeline {
		if sample.Priorities[schema.High].MaxLagMs < 2000 {
			current = 0
			continue
		}
		current, total = current+interval, total+interval
		longest = max(longest, current)
	}
	return longest, total
}

// gatewayRegressionSeeds holds, by fault, seeds in which a standby has chance losses or a trial meets a full link.
var gatewayRegressionSeeds = map[string][]uint64{"congested": {307, 316}, "lossy": {316}, "lossy-fade": {329}}

// runGatewayFault simulates 35 s for each seed. addFault adds a fault with a drawn start, and verify takes the result.
func runGatewayFault(
	t *testing.T, name, workloadName string, addFault func(*Options, time.Duration), verify func(*Result) error,
) {
	t.Helper()
	var seeds []uint64
	for offset := range *gatewaySeedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	if *gatewayDeviceCount == defaultGatewayDeviceCount {
		seeds = append(seeds, gatewayRegressionSeeds[name]...)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: workloadName, DeviceCount: *gatewayDeviceCount, Seed: seed, Duration: 35 * time.Second,
			}))
			options := Options{
				Workload: farm, Seed: seed, SkipHistory: true,
				Scenario: workload.Scenario{DurationS: 35, Link: linkemu.DefaultConditions()},
			}
			addFault(&options, time.Duration(4000+rand.New(rand.NewPCG(seed, 1)).IntN(2000))*time.Millisecond)
			result, err := Run(t.Context(), options)
			expect.NoError(t, err, result.Err(), farm.Close())
			longest, total := measureBlindTime(&result)
			t.Logf("%s: blind for %v, %v in total; %d switches", t.Name(), longest, total, result.GatewaySwitchCount)
			expect.NoError(t, verify(&result))
		})
	}
}

func TestDevicesLeaveAnImpairedGatewayOnce(t *testing.T) {
	const unlimitedKbps = 1e6
	lossy := linkemu.Conditions{RateKbps: unlimitedKbps, LossPercent: 50}
	down := linkemu.Conditions{RateKbps: unlimitedKbps, UplinkDown: true, DownlinkDown: true}
	deviceCount := float64(*gatewayDeviceCount)
	for name, impairment := range map[string]GatewayImpairment{
		"lossy":     {Uplink: lossy, Downlink: lossy},
		"delayed":   {Uplink: linkemu.Conditions{RateKbps: unlimitedKbps, DelayMs: 2000}},
		"throttled": {Uplink: linkemu.Conditions{RateKbps: 0.4 * deviceCount}},
		"stalled":   {Uplink: linkemu.Conditions{RateKbps: unlimitedKbps, MTUBytes: 300}},
		"flapping":  {Uplink: down, Downlink: down, OnTime: 1600 * time.Millisecond, OffTime: time.Second},
		"congested": {InboundLANKbps: 4 * deviceCount},
		"lossy-LAN": {LANLossPercent: 20},
	} {
		runGatewayFault(t, name, "normal", func(options *Options, start time.Duration) {
			options.GatewayImpairment = new(impairment)
			options.GatewayImpairment.Start = start
		}, func(result *Result) error {
			if _, total := measureBlindTime(result); total > 3*time.Second {
				return fmt.Errorf("the site was blind for %v, expected at most 3 s", total)
			}
			if result.GatewaySwitchCount > *gatewayDeviceCount {
				return fmt.Errorf("%d switches, expected at most one per device", result.GatewaySwitchCount)
			}
			return nil
		})
	}
}

func TestDevicesStayInAFaultOfBothGateways(t *testing.T) {
	changeLink := func(durationS workload.Seconds, format string, arguments ...any) workload.Event {
		link := fmt.Appendf(nil, format, arguments...)
		return workload.Event{Action: workload.ActionSetLink, Link: link, ForS: &durationS}
	}
	deviceCount := *gatewayDeviceCount
	for name, event := range map[string]workload.Event{
		"fade":         changeLink(20, `{"rate_kbps": %d}`, deviceCount),
		"deep-fade":    changeLink(20, `{"rate_kbps": %d}`, max(deviceCount/4, 12)),
		"short-queue":  changeLink(20, `{"rate_kbps": %d, "queue_ms": 50}`, deviceCount),
		"overload":     changeLink(28, `{"rate_kbps": %d}`, 2*deviceCount),
		"lossy-fade":   changeLink(20, `{"rate_kbps": %d, "loss_percent": 5, "loss_burst": 4}`, deviceCount),
		"loss":         changeLink(20, `{"loss_percent": 20}`),
		"heavy-loss":   changeLink(20, `{"loss_percent": 50}`),
		"delay":        changeLink(20, `{"delay_ms": 900}`),
		"long-delay":   changeLink(20, `{"delay_ms": 1500}`),
		"small-MTU":    changeLink(20, `{"mtu_bytes": 576}`),
		"short-outage": changeLink(1.4, `{"uplink_down": true, "downlink_down": true}`),
		"outage":       changeLink(8, `{"uplink_down": true, "downlink_down": true}`),
		"paused-shore": {
			Action: workload.ActionPause, Target: workload.TargetAllReplicas, ForS: new(workload.Seconds(3)),
		},
	} {
		workloadName := "normal"
		if name == "overload" {
			workloadName = "storm"
		}
		runGatewayFault(t, name, workloadName, func(options *Options, start time.Duration) {
			options.Scenario.Events = []workload.Event{event}
			options.Scenario.Events[0].AtS = workload.Seconds(start.Seconds())
		}, func(result *Result) error {
			if result.GatewaySwitchCount > 0 {
				return fmt.Errorf("%d switches, expected none", result.GatewaySwitchCount)
			}
			return nil
		})
	}
}

// With 150 devices most packets are large, and their loss resembles a collapse of the link's rate.
func TestHighIsBlindForUnderThreeSecondsWhenTheMTUShrinks(t *testing.T) {
	t.Parallel()
	const duration = 12 * time.Second
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 150, Seed: 1, Duration: duration}))
	scenario := workload.Scenario{DurationS: workload.Seconds(duration.Seconds()), Link: linkemu.DefaultConditions()}
	scenario.Events = []workload.Event{{AtS: 4, Action: workload.ActionSetLink, Link: []byte(`{"mtu_bytes": 576}`)}}
	result, err := Run(t.Context(), Options{Workload: farm, Seed: 1, SkipHistory: true, Scenario: scenario})
	expect.NoError(t, err, result.Err(), farm.Close())
	if _, total := measureBlindTime(&result); total > 3*time.Second || result.GatewaySwitchCount > 0 {
		t.Errorf("blind for %v with %d switches, expected at most 3 s and none", total, result.GatewaySwitchCount)
	}
}

// drawGatewayImpairment combines each kind of impairment with a chance of a third.
func drawGatewayImpairment(random *rand.Rand, options *Options) {
	drawTime := func(limit time.Duration) time.Duration { return time.Duration(1 + random.Int64N(int64(limit))) }
	drawPath := func() linkemu.Conditions {
		return linkemu.Conditions{
			RateKbps: choose(random, 1e6, 1e6, 8), DelayMs: choose(random, 0.0, 0, 2000),
			LossPercent: choose(random, 0.0, 0, 50), MTUBytes: choose(random, 0, 0, 300),
		}
	}
	impairment := &GatewayImpairment{
		Start: drawTime(randomDuration / 2), Duration: drawTime(randomDuration / 2),
		Uplink: drawPath(), Downlink: drawPath(),
		InboundLANKbps: choose(random, 0.0, 0, 12), LANLossPercent: choose(random, 0.0, 0, 20),
	}
	if random.IntN(3) == 0 {
		impairment.Uplink.UplinkDown, impairment.Downlink.DownlinkDown = random.IntN(2) == 0, true
		impairment.OnTime, impairment.OffTime = drawTime(4*time.Second), drawTime(2*time.Second)
	}
	options.GatewayImpairment = impairment
}

func TestImpairedGatewayUnderRandomFaults(t *testing.T) { runCombination(t, 31, drawGatewayImpairment) }

// The active gateway's uplink falls to 8 kbps, and the scenario has no event then.
func TestLagUntilDevicesLeaveAnImpairedGatewayBreaksNoPromise(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(15003002, 31, drawGatewayImpairment))
	expect.NoError(t, err)
}
