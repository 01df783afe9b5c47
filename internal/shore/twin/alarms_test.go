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
	command.LagLimits = schema.DefaultLagLimits()
	f.applyInput(Input{Commands: [][]byte{(&Command{
		RequestID: fmt.Sprint(f.index), IssuedMs: f.nowMs, Operation: ChangeAlarms, Alarm: command,
	}).Append(nil)}})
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
			f.executeAlarmCommand(alarm.Command{
				Action: alarm.SetPlan, Generation: 1, Rules: []alarmrule.Rule{{Name: "positive", Condition: "* > 0"}},
			})
			for _, condition := range []string{"wave_elevation > 0.1", "wave_elevation > 0"} {
				f.executeAlarmCommand(alarm.Command{
					Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "wave", Condition: condition}},
				})
				f.run(time.Second, 5)
			}
			alarms, _ := f.site.ListAlarms(alarm.SelectAll(), false)
			expect.Equal(t, "an alarm is active",
				slices.ContainsFunc(alarms, func(a alarm.Alarm) bool { return a.IsActive }), true)
			hashes[parallelism] = []any{hashValue(alarms), hashValue(f.takeSnapshot())}
		})
	}
	expect.Equal(t, "alarms and snapshot", hashes[4], hashes[1])
}
