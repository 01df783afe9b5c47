package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// BenchmarkAlarmRules times what holds the state machine while each of 48,000 streams has a rule.
func BenchmarkAlarmRules(b *testing.B) {
	f := newFarm(b, 600, Options{})
	f.run(time.Second, 5)
	set, remove := alarm.Command{Action: alarm.SetRules}, alarm.Command{Action: alarm.RemoveRules}
	for _, channel := range f.devices[0].schema.Channels {
		set.Rules = append(set.Rules, alarmrule.Rule{
			Name: channel.Name, Condition: channel.Name + " > 1e12", Deadband: 1,
		})
		remove.RuleNames = append(remove.RuleNames, channel.Name)
	}
	b.Run("SetAll", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			f.executeAlarmCommand(remove)
			b.StartTimer()
			f.executeAlarmCommand(set)
		}
	})
	f.executeAlarmCommand(set)
	expect.Equal(b, "stream count of a rule", f.site.GetAlarms().ListRules()[0].StreamCount, len(f.devices))
	b.Run("ChangeOne", func(b *testing.B) {
		for b.Loop() {
			set.Rules[0].Deadband++
			f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: set.Rules[:1]})
		}
	})
	b.Run("Snapshot", func(b *testing.B) {
		for b.Loop() {
			expect.Must(f.site.Snapshot())
		}
	})
}
