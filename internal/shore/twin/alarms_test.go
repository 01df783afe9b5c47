package twin

import (
	"fmt"
	"math"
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
