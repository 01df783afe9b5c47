package twin

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAlarmFollowsTheStaleLimitOfANewChannelList(t *testing.T) {
	o := newOrderFixture(t, 0)
	for _, interval := range []time.Duration{time.Hour, time.Second, time.Hour} {
		o.advance(20_000)
		o.restart(func(channels []schema.Channel) []schema.Channel {
			channels[0].Interval = interval
			return channels
		})
		o.restoreSnapshot(o.takeSnapshot())
		expect.Equal(t, "stale", o.getAlarm("a", "overspeed").Cause == alarm.CauseStale, interval == time.Second)
	}
}

func TestEditedRuleEvaluatesTheLiveValue(t *testing.T) {
	o := newOrderFixture(t, 0)
	for _, condition := range []string{"speed > 5", "speed > 6", "speed > 15"} {
		o.executeAlarmCommand(alarm.Command{
			Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "overspeed", Condition: condition}},
		})
	}
	o.expectEvents("raised 1000", "cleared 1000")
}

func TestAcknowledgementRemovesTheAlarmOfARemovedChannel(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	o.sendCheckpoint()
	o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
	o.expectEvents("raised 1100", "removed 2100")
}

// writeFirstChannel gives only d0/c0 a reading each second.
func (f *chatterFixture) writeFirstChannel(count int) {
	for range count {
		f.nowMs += 1000
		rows := schema.RowTable{Width: 2}
		qualities, values := rows.AppendRow(f.nowMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(cold)
		f.save(f.segments[0].encodeRows(&rows))
	}
}

func (f *chatterFixture) hasEvent(kind alarm.EventKind, device, channel string) bool {
	return slices.ContainsFunc(f.listAlarmEvents(), func(event alarm.Event) bool {
		return event.Kind == kind && event.Alarm.Device == device && event.Alarm.Channel == channel
	})
}

func TestLinkAlarmHidesNothingOfARunningDevice(t *testing.T) {
	f := newChatterFixture(t, 3, 2)
	f.write(1, cold)
	f.writeFirstChannel(40)
	expect.Equal(t, "link alarm", f.hasEvent(alarm.EventRaised, "", ""), true)
	expect.Equal(t, "dead channel reported", f.hasEvent(alarm.EventUndetermined, "d0", "c1"), true)
	f.advance(10_000)
	expect.Equal(t, "device alarms",
		[]bool{f.hasEvent(alarm.EventRaised, "d0", ""), f.hasEvent(alarm.EventRaised, "d1", "")}, []bool{true, false})
}

func TestPausesWithoutAnAlarmHideNoDeadChannel(t *testing.T) {
	f := newChatterFixture(t, 3, 2)
	f.write(1, cold)
	all := f.segments
	for range 4 {
		for second := range 10 {
			f.segments = all[1:]
			f.write(1, cold)
			if f.segments = all; second >= 6 {
				f.nowMs -= 1000
				f.writeFirstChannel(1)
			}
		}
	}
	expect.Equal(t, "device alarm", f.hasEvent(alarm.EventRaised, "d0", ""), false)
	expect.Equal(t, "dead channel reported", f.hasEvent(alarm.EventUndetermined, "d0", "c1"), true)
}

func TestAlarmOfASlowChannelIsAsFreshAsItsValue(t *testing.T) {
	makeSlow := func(channels []schema.Channel) []schema.Channel {
		channels[0].Interval = time.Hour
		return channels
	}
	for name, test := range map[string]struct {
		change   func(*orderFixture)
		expected alarm.Cause
	}{
		"shedding ends": {change: func(o *orderFixture) {
			for _, o.live.parameters.Shed = range []bool{true, false} {
				o.save(o.live.encodeTimes())
				o.advance(1000)
			}
		}},
		"channel returns": {change: func(o *orderFixture) {
			o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
			o.restart(makeSlow)
		}},
		"backfill supersedes it": {expected: alarm.CauseStale, change: func(o *orderFixture) {
			o.advance(1000)
			o.backfill(o.device, o.nowMs, o.nowMs+tickMs, 12)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrderFixture(t, 0)
			o.restart(makeSlow)
			o.runNumber(10, time.Second, o.live)
			test.change(o)
			expect.Equal(t, "cause", o.getAlarm("a", "overspeed").Cause, test.expected)
		})
	}
}

func TestBoundOfARaiseContainsALargeInteger(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.setCondition("counter > 1e15")
	rows := schema.RowTable{Width: len(o.live.channels)}
	o.nowMs += tickMs
	qualities, values := rows.AppendRow(o.nowMs)
	qualities[2], values[2] = schema.Good, 1<<60+1
	o.save(o.live.encodeRows(&rows))
	raise := o.getAlarm("a", "overspeed").Raise
	expect.Equal(t, "value and bound", []float64{raise.Value, raise.Bound}, []float64{1 << 60, 128})
}

func TestSequenceBeyondTheJournalAcknowledgesNothing(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}, ThroughSequence: o.site.GetAlarms().Sequence + 1,
	})
	expect.Equal(t, "unacknowledged", o.getAlarm("a", "overspeed").IsUnacknowledged, true)
}
