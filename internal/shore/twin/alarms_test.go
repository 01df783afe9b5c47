package twin

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) executeAlarmCommand(command alarm.Command) {
	f.applyInput(Input{Commands: f.encodeAlarmCommand(command)})
}

func (f *fixture) commitConfig(config SiteConfig) {
	f.applyInput(Input{Configs: [][]byte{config.Append(nil)}})
}

func TestAlarmEventsExpireByUptime(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour, AlarmRetention: 3 * time.Hour})
	addRule := func(name string) {
		f.executeAlarmCommand(alarm.Command{
			Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: name, Condition: "speed > 1"}},
		})
	}
	expectSequences := func(expected ...uint64) {
		t.Helper()
		f.restoreSnapshot(f.takeSnapshot())
		expect.NoError(t, f.site.deleteExpiredAlarmEvents())
		var actual []uint64
		expect.NoError(t, f.site.ReadAlarmEvents(0, math.MinInt64, func(event *alarm.Event) bool {
			actual = append(actual, event.Sequence)
			return true
		}))
		expect.Equal(t, "sequences", actual, expected)
	}
	expectSequences()
	addRule("a")
	f.advance(2 * hourMs)
	addRule("b")
	f.nowMs += 1000 * 24 * hourMs
	f.apply()
	expectSequences(1, 2)
	f.advance(hourMs * 3 / 2)
	expectSequences(2)
	f.advance(2 * hourMs)
	expectSequences()
	addRule("c")
	expectSequences(3)
}

// Rules, guards, frames and snapshots are processed per device in parallel. The planned rule meets several units.
func TestAlarmsDoNotDependOnParallelism(t *testing.T) {
	hashes := map[int][]any{}
	for _, parallelism := range []int{1, 4} {
		t.Run(fmt.Sprint(parallelism), func(t *testing.T) {
			f := newFarm(t, 24, Options{Parallelism: parallelism})
			f.run(time.Second, 5)
			f.commitConfig(SiteConfig{
				Revision: 1, Rules: []alarmrule.Rule{{Name: "positive", Condition: "* > 0"}},
			})
			for _, condition := range []string{"wave_elevation > 0.1", "wave_elevation > 0"} {
				f.executeAlarmCommand(alarm.Command{
					Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "wave", Condition: condition}},
				})
				f.run(time.Second, 5)
			}
			var alarms []alarm.Alarm
			for a := range f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), false) {
				alarms = append(alarms, *a)
			}
			expect.Equal(t, "an alarm is active",
				slices.ContainsFunc(alarms, func(a alarm.Alarm) bool { return a.IsActive }), true)
			hashes[parallelism] = []any{hashValue(alarms), hashValue(f.takeSnapshot())}
		})
	}
	expect.Equal(t, "alarms and snapshot", hashes[4], hashes[1])
}

func TestEditedRuleKeepsItsUnit(t *testing.T) {
	newChannel := func(unit string) schema.Channel {
		return schema.Channel{Name: "oil", Unit: unit, Bound: 0.1, MaxBound: 0.1}
	}
	for _, edited := range []alarmrule.Rule{
		{Name: "hot", Condition: "oil > 90", Message: "Call the crew"}, {Name: "hot", Condition: "oil > 95"},
	} {
		f := newFixture(t, Options{})
		first, second := f.addDevice("a", newChannel("degC")), f.addDevice("b", newChannel("degC"))
		f.commitConfig(SiteConfig{
			Revision: 1, Rules: []alarmrule.Rule{{Name: "hot", Condition: "oil > 90"}},
		})
		first = first.restart(t, []schema.Channel{newChannel("degF")})
		f.register(first)
		f.commitConfig(SiteConfig{Revision: 2, Rules: []alarmrule.Rule{edited}})
		f.nowMs += tickMs
		f.save(first.startSegment(schema.High, false).encodeNumber(f.nowMs, 120),
			second.startSegment(schema.High, false).encodeNumber(f.nowMs, 97))
		var states []string
		for a := range f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), false) {
			states = append(states, fmt.Sprintf("%s %t %v", a.Device, a.IsActive, a.Cause))
		}
		expect.Equal(t, "alarms", states, []string{"a false other_unit", "b true "})
	}
}
