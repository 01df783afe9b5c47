package twin

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var overspeedRule = alarmrule.Rule{Name: "overspeed", Condition: "speed > 20"}

// newAlarmFixture returns a site with rules, and the live high segment of its device a. At the end of the test it
// requires that a site which is restored from a snapshot after each entry has the same alarms.
func newAlarmFixture(t *testing.T, rules ...alarmrule.Rule) (*fixture, *testSegment) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Epoch: firstEpoch, Capabilities: capability.AlarmEpisodes})
	segment := f.addDevice("a").startSegment(schema.High, false)
	f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: rules})
	f.nowMs += tickMs
	t.Cleanup(func() {
		restored := newFixture(t, Options{})
		for _, input := range f.log {
			expect.Must(restored.site.Apply(input))
			restored.restoreSnapshot(restored.takeSnapshot())
		}
		expect.Equal(t, "the journal after snapshots", restored.readAlarmJournal(), f.readAlarmJournal())
		expect.Equal(t, "the alarms after snapshots", restored.listAllAlarms(), f.listAllAlarms())
		expect.Equal(t, "the rules after snapshots", restored.site.GetAlarms().ListRules(),
			f.site.GetAlarms().ListRules())
	})
	return f, segment
}

func (f *fixture) readAlarmJournal() (events []alarm.Event) {
	expect.NoError(f.t, f.site.ReadAlarmEvents(0, math.MinInt64, func(event *alarm.Event) bool {
		events = append(events, *event)
		return true
	}))
	return events
}

func (f *fixture) listAllAlarms() (alarms []alarm.Alarm) {
	for listed := range f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), true) {
		alarms = append(alarms, *listed)
	}
	return alarms
}

func (f *fixture) getAlarm(device, rule string) alarm.Alarm {
	f.t.Helper()
	alarms := f.listAllAlarms()
	index := slices.IndexFunc(alarms, func(a alarm.Alarm) bool { return a.Device == device && a.Rule == rule })
	if index < 0 {
		f.t.Fatalf("device %q has no alarm %q: %+v", device, rule, alarms)
	}
	return alarms[index]
}

// encodeNumber returns a frame with one row, in which every float channel reads number.
func (s *testSegment) encodeNumber(timeMs int64, number float64) protocol.Message {
	rows := schema.RowTable{Width: len(s.channels)}
	qualities, values := rows.AppendRow(timeMs)
	for column := range s.channels {
		qualities[column] = schema.Good
		if math.IsNaN(number) {
			qualities[column] = schema.SensorFault
		} else if s.channels[column].Kind == schema.Float {
			values[column] = schema.FloatValue(number)
		}
	}
	return s.encodeRows(&rows)
}

// runNumber saves an entry with number from each of segments at each tick for duration.
func (f *fixture) runNumber(number float64, duration time.Duration, segments ...*testSegment) {
	f.t.Helper()
	for endMs := f.nowMs + duration.Milliseconds(); f.nowMs < endMs; f.nowMs += tickMs {
		var messages []protocol.Message
		for _, segment := range segments {
			messages = append(messages, segment.encodeNumber(f.nowMs, number))
		}
		f.save(messages...)
	}
}

func (f *fixture) encodeAlarmCommand(command alarm.Command) [][]byte {
	return [][]byte{(&Command{
		RequestID: fmt.Sprint(f.index), IssuedMs: f.nowMs, Operation: ChangeAlarms, Alarm: command,
	}).Append(nil)}
}

func TestAcknowledgementSkipsARaiseOfItsOwnEntry(t *testing.T) {
	f, segment := newAlarmFixture(t, overspeedRule)
	acknowledge := alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}}
	f.applyInput(Input{
		Messages: []protocol.Message{segment.encodeNumber(f.nowMs, 25)}, Commands: f.encodeAlarmCommand(acknowledge),
	})
	expect.Equal(t, "unacknowledged after the raise's entry", f.getAlarm("a", "overspeed").IsUnacknowledged, true)
	f.executeAlarmCommand(acknowledge)
	expect.Equal(t, "unacknowledged after a later entry", f.getAlarm("a", "overspeed").IsUnacknowledged, false)
}

func TestFutureSampleIsNoLiveValueOfAnAlarm(t *testing.T) {
	f, segment := newAlarmFixture(t, overspeedRule)
	f.runNumber(10, time.Second, segment)
	f.nowMs += 3000
	f.save(segment.encodeNumber(f.nowMs+clock.MaxSkew.Milliseconds()+1, 10))
	expect.Equal(t, "cause", f.getAlarm("a", "overspeed").Cause, alarm.CauseStale)
}

func TestAlarmIsUndeterminedOnceItsValueIsStale(t *testing.T) {
	for name, invalidate := range map[string]func(*fixture, *testSegment){
		"new era":   func(f *fixture, _ *testSegment) { f.era = 7; f.apply() },
		"new epoch": func(f *fixture, _ *testSegment) { f.applyInput(Input{Epoch: secondEpoch, IsRollback: true}) },
		"shed lane": func(f *fixture, segment *testSegment) {
			segment.parameters.Shed = true
			f.save(segment.encodeTimes())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, segment := newAlarmFixture(t, overspeedRule)
			f.runNumber(25, time.Second, segment)
			expect.Equal(t, "cause before", f.getAlarm("a", "overspeed").Cause, alarm.CauseNone)
			f.nowMs += 300
			invalidate(f, segment)
			status := f.getAlarm("a", "overspeed").Status
			expect.Equal(t, "active and cause", []any{status.IsActive, status.Cause}, []any{true, alarm.CauseStale})
		})
	}
}

func TestOnlyALaterPlanOrARollbackReplacesThePlannedRules(t *testing.T) {
	f, _ := newAlarmFixture(t, overspeedRule)
	newRules := func(threshold int) []alarmrule.Rule {
		return []alarmrule.Rule{{Name: "planned", Condition: fmt.Sprint("power > ", threshold)}}
	}
	expectThreshold := func(revision uint64, threshold, expected int) {
		t.Helper()
		f.commitConfig(SiteConfig{Revision: revision, Rules: newRules(threshold)})
		f.restoreSnapshot(f.takeSnapshot())
		expect.Equal(t, "condition", f.getAlarm("a", "planned").Condition, fmt.Sprint("power > ", expected))
	}
	expectThreshold(2, 10, 10)
	expectThreshold(2, 11, 10)
	f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: newRules(13)})
	expectThreshold(1, 12, 10)
	expectThreshold(3, 14, 14)
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	expectThreshold(1, 15, 15)
}

func TestChangeOfThresholdRestartsTheOnDelay(t *testing.T) {
	rule := alarmrule.Rule{Name: "overspeed", Condition: "speed > 20", OnDelay: time.Second}
	f, segment := newAlarmFixture(t, rule)
	f.runNumber(25, 800*time.Millisecond, segment)
	rule.Condition = "speed > 30"
	f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{rule}})
	f.runNumber(35, 800*time.Millisecond, segment)
	expect.Equal(t, "active after 800 ms above the new threshold", f.getAlarm("a", "overspeed").IsActive, false)
	f.runNumber(35, 400*time.Millisecond, segment)
	expect.Equal(t, "active after 1,200 ms", f.getAlarm("a", "overspeed").IsActive, true)
}

func TestChangeOfUnitRemovesTheAlarm(t *testing.T) {
	f, segment := newAlarmFixture(t, overspeedRule)
	f.runNumber(25, time.Second, segment)
	channels := newTestChannels()
	channels[0].Unit = "rad/s"
	device := newTestDevice(t, "a", newTestChannels())
	device = device.restart(t, channels)
	f.register(device)
	f.saveCheckpoint(device)
	f.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
	status := f.getAlarm("a", "overspeed").Status
	expect.Equal(t, "active and unacknowledged", []bool{status.IsActive, status.IsUnacknowledged}, []bool{false, false})
}

// The raise falls between two entries, and a later event repeats its fields.
func TestRaiseNamesTheLastReadingOfItsOnDelay(t *testing.T) {
	f, segment := newAlarmFixture(t, alarmrule.Rule{Name: "overspeed", Condition: "speed > 20", OnDelay: 150e6})
	firstMs := f.nowMs
	f.nowMs += 5000
	for index, number := range []float64{25, 27, 10, math.NaN(), 10} {
		f.save(segment.encodeNumber(firstMs+int64(index)*tickMs, number))
	}
	raise := f.getAlarm("a", "overspeed").Raise
	if raise.TimeMs != firstMs+150 || !raise.IsLate || math.Abs(raise.Value-27) > raise.Bound || raise.Bound == 0 {
		t.Errorf("the raise is %+v, expected a late one at %d with the reading 27", raise, firstMs+150)
	}
}

func TestNarrowerReportsWaitUntilAWiderAlarmHasRecovered(t *testing.T) {
	f, a := newAlarmFixture(t, overspeedRule)
	b, c := f.addDevice("b").startSegment(schema.High, false), f.addDevice("c").startSegment(schema.High, false)
	limits := schema.DefaultLagLimits()
	limits[schema.High] = time.Second
	f.commitConfig(SiteConfig{
		LagLimits: limits, Rules: []alarmrule.Rule{{Name: "hot", Condition: "site/c/temperature > 90"}},
	})
	expectActive := func(device, rule string, expected bool) {
		t.Helper()
		expect.Equal(t, rule+" is active", f.getAlarm(device, rule).IsActive, expected)
	}
	countReports := func() int {
		return len(slices.DeleteFunc(f.readAlarmJournal(), func(event alarm.Event) bool {
			return event.Kind != alarm.EventUndetermined || event.Alarm.Rule != "hot"
		}))
	}
	f.runNumber(10, time.Second, a, b, c)
	f.runNumber(10, 4500*time.Millisecond)
	expectActive("", alarmrule.LinkName, true)
	f.runNumber(10, 29*time.Second, a, b)
	expectActive("", alarmrule.LinkName, false)
	expectActive("c", alarmrule.DeviceName, false)
	f.runNumber(10, 2*time.Second, a, b)
	expectActive("c", alarmrule.DeviceName, true)
	f.runNumber(10, 29*time.Second, a, b, c)
	expectActive("c", alarmrule.DeviceName, false)
	expect.Equal(t, "reports of the stale stream", countReports(), 0)
	f.runNumber(10, 2*time.Second, a, b, c)
	expect.Equal(t, "reports of the stale stream after 30 s", countReports(), 1)
}
