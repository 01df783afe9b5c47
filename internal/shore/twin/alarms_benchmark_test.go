package twin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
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

// BenchmarkAlarmChatter reports the journal's growth while 500 streams at 10 Hz cross their thresholds with half of
// their readings. An operation is one minute.
func BenchmarkAlarmChatter(b *testing.B) {
	f, random := newChatterFixture(b, 50, 10), rand.New(rand.NewPCG(1, 2))
	runMinute := func() {
		for range 600 {
			f.writeRows(tickMs, func(int, int) float64 { return []float64{hot, cold}[random.IntN(2)] })
		}
		f.log = nil
	}
	measureJournal := func() (eventCount, byteCount float64) {
		expect.NoError(b, f.site.indexAlarmEvents(b.Context()), f.store.DB.Flush())
		lower, upper := f.store.NewKey('i'), f.store.NewKey('k')
		expect.NoError(b, f.store.DB.Compact(b.Context(), lower, upper, false))
		return float64(f.site.GetAlarms().Sequence), float64(expect.Must(f.store.DB.EstimateDiskUsage(lower, upper)))
	}
	runMinute()
	startCount, startBytes := measureJournal()
	for b.Loop() {
		runMinute()
	}
	eventCount, byteCount := measureJournal()
	b.ReportMetric((eventCount-startCount)/float64(b.N)/60, "events/s")
	b.ReportMetric((byteCount-startBytes)/float64(b.N)*24*60/1e6, "MB/day")
}

// BenchmarkAlarmReads has 48,000 alarms, and 2 million events in the journal.
func BenchmarkAlarmReads(b *testing.B) {
	f := newChatterFixture(b, 600, 80)
	f.fillAlarmJournal(2_000_000)
	for first := uint64(1); first < f.site.GetAlarms().Sequence; first += history.AlarmBlockSize {
		expect.NoError(b, f.site.indexAlarmBlock(first, f.site.GetAlarms().Sequence))
	}
	b.Run("OneStreamsJournal", func(b *testing.B) {
		for b.Loop() {
			f.searchAlarmEvents(
				AlarmQuery{Selection: alarm.Selection{{Device: "d7", Channel: "c7"}}, ToMs: math.MaxInt64}, 1000)
		}
	})
	b.Run("ListAll", func(b *testing.B) {
		for b.Loop() {
			_ = slices.Collect(f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), true))
		}
	})
}
