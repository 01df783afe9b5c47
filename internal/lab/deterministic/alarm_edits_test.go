package deterministic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRuleEditsUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 5) / 6 {
		runAlarmSeed(t, *firstSeed+offset, addAlarmEdits)
	}
}

func TestCorrectionOfAnEditsRaiseIsJustifiedAfterARollback(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(42000027, addAlarmEdits))
	expect.NoError(t, err)
}

// addAlarmEdits adds up to three edits, half of them in an outage. Each changes the thresholds of some rules, restricts
// others to one device, and creates further ones.
func addAlarmEdits(options *Options) {
	addDeviceActions(options)
	random, scenario := rand.New(rand.NewPCG(options.Seed, 5)), &options.Scenario
	options.InitialReplicaClockOffset, scenario.SourceSkewS = 0, 0
	// The rules need the room of the other guards.
	scenario.Events = slices.DeleteFunc(scenario.Events, func(event workload.Event) bool {
		return event.StartsEpoch() || event.Action == workload.ActionClockStep ||
			event.Action == ActionStepSourceClock || event.Action == workload.ActionGuards
	})
	var atS workload.Seconds
	for range 1 + random.IntN(3) {
		atS += workload.Seconds(1 + 8*random.Float64())
		edit := AlarmEdit{At: atS.Duration()}
		level := truth.AlarmLevel{Quantile: choose(random, 0.3, 0.5, 0.9), DeviceCount: 1}
		for index, rule := range expect.Must(truth.ListAlarmRules(options.Workload, siteName, "rule-", level)) {
			if index > 0 && random.IntN(4) == 0 {
				continue
			}
			rule.Name = choose(random, "", "", "new-") + rule.Name
			device := choose(random, "*", "*", choose(random, options.Workload.Devices...).Name)
			rule.Condition = strings.Replace(rule.Condition, "*", device, 1)
			rule.OnDelay = choose(random, rule.OnDelay, 0, time.Second)
			rule.Checked.OnDelayMs = rule.OnDelay.Milliseconds()
			edit.Rules = append(edit.Rules, rule)
		}
		options.AlarmEdits = append(options.AlarmEdits, edit)
		if random.IntN(2) == 0 {
			leadS := min(atS, workload.Seconds(8*random.Float64()))
			scenario.Events = append(scenario.Events, workload.Event{
				AtS: atS - leadS, Action: workload.ActionLinkDown,
				ForS: new(leadS + workload.Seconds(5*random.Float64())),
			})
		}
	}
	slices.SortStableFunc(scenario.Events, compareStarts)
}

// Each edit meets readings in transit on some of the 320 streams, whatever the timing.
func TestRepeatedEditsOfEveryRuleRaiseEachExcursionOnce(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1}}
			options.Workload = expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 4, Seed: 1, BoundScale: 0.01, Duration: 30 * time.Second,
			}))
			options.Scenario = workload.Scenario{DurationS: 30, Link: linkemu.DefaultConditions()}
			options.Scenario.Link.RateKbps = []float64{30, 30, 4000}[seed]
			for index := range 6 {
				level := truth.AlarmLevel{Quantile: []float64{0.3, 0.7}[index%2], DeviceCount: 1}
				options.AlarmEdits = append(options.AlarmEdits, AlarmEdit{
					At:    time.Duration(6+4*index) * time.Second,
					Rules: expect.Must(truth.ListAlarmRules(options.Workload, siteName, "rule-", level)),
				})
			}
			_, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
		})
	}
}

// The edit judges the live values of the slower lanes, which are still fresh, while 3 s of readings wait at the
// devices.
func TestEditInAnOutageRepeatsNoExcursion(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{
		Name: "storm", DeviceCount: 16, Seed: 1, BoundScale: 0.01, Duration: 10 * time.Second,
	}))
	scenario := workload.Scenario{DurationS: 10, Link: linkemu.DefaultConditions(), Events: []workload.Event{
		{AtS: 4, Action: workload.ActionLinkDown, ForS: new(workload.Seconds(3.5))},
	}}
	rules := expect.Must(truth.ListAlarmRules(farm, siteName, "rule-", truth.AlarmLevel{Quantile: 0.3, DeviceCount: 1}))
	_, err := runStressed(t.Context(), Options{
		Workload: farm, Scenario: scenario, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1},
		AlarmEdits: []AlarmEdit{{At: 7 * time.Second, Rules: rules}},
	})
	expect.NoError(t, err)
}
