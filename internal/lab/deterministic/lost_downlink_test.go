package deterministic

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Run checks every value, age and flag, the alarms, and that history is complete once the downlink has returned.
func TestHighStaysCurrentWithoutADownlink(t *testing.T) {
	const duration = 60 * time.Second
	outage := workload.Event{AtS: 10, Action: workload.ActionLinkDown, Direction: "down"}
	outage.ForS = new(workload.Seconds(45))
	downTime := new(workload.Seconds(10))
	for name, test := range map[string]struct {
		workloadName, delivery string
		events                 []workload.Event
	}{
		"rows":      {workloadName: "storm"},
		"on change": {workloadName: "normal", delivery: workload.DeliveryOnChange},
		"the leader dies": {workloadName: "normal", events: []workload.Event{
			{AtS: 25, Action: workload.ActionKill, Target: workload.TargetActiveReplica, ForS: downTime},
		}},
		"the gateway dies": {workloadName: "normal", events: []workload.Event{
			{AtS: 25, Action: workload.ActionKill, Target: workload.TargetGateway, ForS: downTime},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: test.workloadName, DeviceCount: 8, Seed: 1, Duration: duration,
				Delivery: workload.Delivery{Mode: test.delivery},
			}))
			scenario := workload.Scenario{
				DurationS: workload.Seconds(duration.Seconds()), Link: linkemu.DefaultConditions(),
				Events: append([]workload.Event{outage}, test.events...),
			}
			result, err := Run(t.Context(), Options{
				Workload: farm, Seed: 1, Scenario: scenario,
				Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1},
			})
			expect.NoError(t, err, result.Err(), farm.Close())
			t.Log(measureBlindTime(&result))
			if longest, total := measureBlindTime(&result); longest > time.Second || total > 3*time.Second {
				t.Errorf("blind for %v, and %v in total; expected at most 1 s and 3 s", longest, total)
			}
		})
	}
}

func addLostDownlink(random *rand.Rand, options *Options) {
	addEvents(options, workload.Event{
		AtS: workload.Seconds(0.1 + 10*random.Float64()), ForS: new(workload.Seconds(4 + 15*random.Float64())),
		Action: workload.ActionLinkDown, Direction: "down",
	})
}

func TestLostDownlinkUnderRandomFaults(t *testing.T) { runCombination(t, 32, addLostDownlink) }

func TestAlarmsOfALostDownlinkUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 19) / 20 {
		seed := *firstSeed + offset
		runAlarmSeed(t, seed, func(options *Options) {
			addLostDownlink(rand.New(rand.NewPCG(seed, 33)), options)
			slices.SortStableFunc(options.Scenario.Events, compareStarts)
		})
	}
}
