package twin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (o *orderFixture) setCondition(condition string) {
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "overspeed", Condition: condition}},
	})
}

// reconnect starts a live segment after the rows that an outage has left for backfill.
func (o *orderFixture) reconnect() {
	o.live = o.device.startSegment(schema.High, false)
	// The gap before its first frame can then have any sample.
	o.live.parameters.Omissions.IsStated = false
}

// listEventTimes returns the effective times of the rule's events of kind, relative to startMs.
func (o *orderFixture) listEventTimes(kind string) (timesMs []int64) {
	for _, event := range o.readAlarmJournal() {
		if event.Alarm.Rule == "overspeed" && event.Kind.String() == kind {
			timesMs = append(timesMs, event.EffectiveMs-startMs)
		}
	}
	return timesMs
}

func TestBackfillIsEvaluatedByTheRuleOfItsTime(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(1900)
	o.setCondition("speed > 30")
	o.advance(2000)
	o.setCondition("speed > 15")
	expect.Equal(t, "guards", o.register(o.device).Controls[0].Guards, []float64{15, 20, 30})
	o.advance(2100)
	o.reconnect()
	o.runNumber(10, time.Second, o.live)
	for index, number := range []float64{25, 10, 25, 10, 18, 10} {
		fromMs := startMs + 1100 + int64(index)*1000
		o.backfill(o.device, fromMs, fromMs+1000, number)
	}
	o.expectEvents("raised 1100", "raised 5100")
	var conditions []string
	for _, event := range o.readAlarmJournal() {
		if event.Kind == alarm.EventRaised && event.Alarm.Rule == "overspeed" {
			conditions = append(conditions, event.Alarm.Condition)
		}
	}
	expect.Equal(t, "conditions", conditions, []string{"speed > 20", "speed > 15"})
	o.sendCheckpoint()
	expect.Equal(t, "guards at the end", o.register(o.device).Controls[0].Guards, []float64{15})
}

func TestOutageChangesNoRaiseUnderRandomEdits(t *testing.T) {
	listRaiseSeconds := func(t *testing.T, seed uint64, hasOutage bool) (seconds []int64) {
		o, random := newOrderFixture(t, 0), rand.New(rand.NewPCG(seed, 0))
		outageStart, skipped := random.IntN(4), []func(){}
		for step := range 10 {
			number, fromMs := float64(15+10*random.IntN(3)), o.nowMs
			for range 2 {
				if hasOutage && step >= outageStart && step < outageStart+5 {
					o.advance(1000)
					o.reconnect()
					endMs := o.nowMs
					skipped = append(skipped, func() { o.backfill(o.device, fromMs, endMs, number) })
				} else {
					o.runNumber(number, time.Second, o.live)
				}
				if o.nowMs < fromMs+1000 {
					o.setCondition(fmt.Sprint("speed > ", 20+10*random.IntN(2)))
				}
			}
		}
		for _, sendBackfill := range skipped {
			sendBackfill()
		}
		timesMs := o.listEventTimes("raised")
		if corrections := o.listEventTimes("corrected"); len(corrections) > 0 {
			timesMs[slices.Index(timesMs, int64(outageStart+5)*2000+1100)] = corrections[0]
		}
		for _, timeMs := range slices.Sorted(slices.Values(timesMs)) {
			seconds = append(seconds, timeMs/1000)
		}
		return seconds
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			expect.Equal(t, "raises", listRaiseSeconds(t, seed, true), listRaiseSeconds(t, seed, false))
		})
	}
}

func TestEditReachesAStreamWhoseClockIsBehind(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(hourMs)
	o.setCondition("speed > 5")
	for range 70 {
		o.nowMs += 1000
		o.save(o.live.encodeNumber(o.nowMs-hourMs, 10))
	}
	expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, true)
}

func TestReadingBeforeMoreEditsThanAreKeptIsUndetermined(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(1000)
	for index := range 40 {
		o.setCondition(fmt.Sprint("speed > ", 21+index%2))
	}
	o.reconnect()
	o.runNumber(10, time.Second, o.live)
	o.backfill(o.device, startMs+1100, startMs+1200, 25)
	o.expectEvents()
	expect.Equal(t, "undetermined", o.listEventTimes("undetermined"), []int64{1100})
}

func TestBackfillCorrectsTheTimeOfARaise(t *testing.T) {
	// The last delay starts in the outage, and ends after it.
	for _, delayMs := range []int64{0, 1000, 3000} {
		o := newOrderFixture(t, time.Duration(delayMs)*time.Millisecond)
		o.advance(3000)
		o.reconnect()
		o.runNumber(25, 4*time.Second, o.live)
		o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
		o.backfill(o.device, startMs+1100, startMs+2100, 10)
		o.backfill(o.device, startMs+2100, startMs+4100, 25)
		o.expectEvents(fmt.Sprint("raised ", 4100+delayMs))
		expect.Equal(t, "corrections", o.listEventTimes("corrected"), []int64{2100 + delayMs})
		shown := o.getAlarm("a", "overspeed")
		expect.Equal(t, "raise", []any{shown.Raise.TimeMs - startMs, shown.Raise.IsLate, shown.GetState()},
			[]any{2100 + delayMs, true, alarm.StateAcknowledged})
	}
}

func TestBackfillThatOvertakesAGuardIsSentAgain(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(2000)
	output := o.apply(o.startBackfill(o.device).encodeNumber(startMs+1100, 20.001))
	expect.Equal(t, "rejected message count", len(output.Rejected), 1)
	segment := o.startBackfill(o.device)
	segment.parameters.Overrides = []schema.Override{{Guards: parseDirective(t, output.Replies[0]).Controls[0].Guards}}
	o.save(segment.encodeNumber(startMs+1100, 20.001))
	o.expectEvents("raised 1100")
}

func TestFinalSampleThatStraddlesTheThresholdIsJournaled(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.advance(1000)
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	o.backfill(writer, startMs+1100, startMs+1200, 20.001)
	expect.Equal(t, "undetermined", o.listEventTimes("undetermined"), []int64{1100})
}

func TestNewRuleIgnoresBackfillBeforeItsFirstValue(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{Action: alarm.RemoveRules, RuleNames: []string{"overspeed"}})
	writer := o.device
	o.reconnect()
	o.live.header.TimestampScope, o.live.parameters.Level = 7, 1
	o.runNumber(10, tickMs*time.Millisecond, o.live)
	o.runNumber(25, tickMs*time.Millisecond, o.live)
	o.restart(slices.Clone)
	o.setCondition("speed > 20")
	segment := o.startBackfill(writer)
	rows := schema.RowTable{Width: len(segment.channels)}
	for index, number := range []float64{10, 25, 25} {
		qualities, values := rows.AppendRow(startMs + 1100 + int64(index)*tickMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
	}
	message := segment.encodeRows(&rows)
	frame := message.Payload[len(segment.header.Append(nil)):]
	segment.header.TimestampScope = 7
	message.Payload = append(protocol.AppendRowTags(segment.header.Append(nil), nil), frame...)
	o.save(message)
	o.expectEvents("raised 1200")
}

func TestUnitThatOnlyBackfillHasRaisesLateAlarm(t *testing.T) {
	o := newOrderFixture(t, 0)
	changeUnit := func(channels []schema.Channel) []schema.Channel {
		channels[0].Unit = "rad/s"
		return channels
	}
	o.restart(changeUnit)
	o.sendCheckpoint()
	unregistered := o.device.restart(t, newTestChannels())
	o.device = unregistered
	o.advance(2000)
	o.restart(changeUnit)
	o.apply(o.startBackfill(unregistered).encodeNumber(startMs+1100, 25))
	o.backfill(unregistered, startMs+1100, startMs+3100, 25)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1100})
	o.sendCheckpoint()
	o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
	expect.Equal(t, "unit at the end", o.getAlarm("a", "overspeed").Unit, "rad/s")
}

func TestLateRaiseFromBeforeSilencingNeedsAnAcknowledgement(t *testing.T) {
	for second, expected := range map[int64]bool{2: true, 4: false} {
		o := newOrderFixture(t, 0)
		o.advance(2500)
		o.executeAlarmCommand(alarm.Command{Action: alarm.Suppress, Streams: []string{"site/a/speed"}})
		o.advance(2500)
		o.backfillExcursions(o.device, o.nowMs, []int64{second})
		o.executeAlarmCommand(alarm.Command{Action: alarm.Unsuppress, Streams: []string{"site/a/speed"}})
		expect.Equal(t, "unacknowledged", o.getAlarm("a", "overspeed").IsUnacknowledged, expected)
	}
}

func TestEditThatClearsTheAlarmHidesNoEarlierExcursion(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.advance(1000)
	o.setCondition("speed > 30")
	for index, number := range []float64{25, 10, 25, 10} {
		timeMs := startMs + 2100 + int64(index)*tickMs
		o.backfill(o.device, timeMs, timeMs+tickMs, number)
	}
	o.expectEvents("raised 1100", "cleared 2000", "raised 2300", "cleared 2400")
}

func TestReadingsInTransitDoNotReverseAnEdit(t *testing.T) {
	for _, isDecimated := range []bool{false, true} {
		o := newOrderFixture(t, 0)
		o.nowMs += 500
		o.setCondition("speed > 5")
		if isDecimated {
			o.live.parameters.Level, o.live.parameters.Decimated = schema.MaxLevel, true
		}
		for index := range int64(8) {
			o.save(o.live.encodeNumber(startMs+1100+index*tickMs, 10))
			o.nowMs += tickMs
		}
		o.expectEvents("raised 1000")
	}
}

func TestReaddedDeviceWithPendingRowsRepeatsNoAlarmInItsRefill(t *testing.T) {
	o := newOrderFixture(t, 0)
	for _, number := range []float64{10, 25, 10} {
		o.runNumber(number, time.Second, o.live)
	}
	o.sendCheckpoint()
	o.advance(1000)
	o.reconnect()
	o.runNumber(10, time.Second, o.live)
	o.commitConfig(SiteConfig{Revision: 2, RemovedDevices: []string{"a"}})
	o.advance(5000)
	o.commitConfig(SiteConfig{Revision: 3})
	o.backfill(o.device, startMs+2100, startMs+3100, 25)
	o.backfill(o.device, startMs+3100, startMs+4500, 10)
	o.backfill(o.device, startMs+4500, startMs+4700, 25)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{2100, 4500})
}

func TestPlannedDeviceThatNeverRegistersGetsADeviceAlarm(t *testing.T) {
	o := newOrderFixture(t, 0)
	setPlan := func(names ...string) {
		config := SiteConfig{Revision: o.site.config.Revision + 1}
		for name := range strings.SplitSeq("abcdef", "") {
			config.Devices = append(config.Devices, PlannedDevice{name, slices.Contains(names, name)})
		}
		o.commitConfig(config)
	}
	expectActive := func(expected ...string) {
		t.Helper()
		var devices []string
		for _, a := range o.listAllAlarms() {
			if a.IsActive {
				devices = append(devices, a.Device)
			}
		}
		expect.Equal(t, "devices with an active alarm", devices, expected)
	}
	// The devices of a new site need not be installed yet.
	setPlan("a")
	o.runNumber(10, 70*time.Second, o.live)
	expectActive()
	setPlan("a", "b", "c", "d", "e", "f")
	o.runNumber(10, 40*time.Second, o.live)
	timely := o.addDevice("d").startSegment(schema.High, false)
	o.runNumber(10, time.Second, o.live)
	expectActive()
	o.runNumber(10, 30*time.Second, o.live, timely)
	expectActive("b", "c", "e", "f")
	setPlan("a", "b", "d", "e", "f")
	expectActive("b", "e", "f")
	// Most devices now await their first frame, which is no failure of the link.
	for _, name := range []string{"b", "e", "f"} {
		o.addDevice(name)
	}
	o.runNumber(10, time.Second, o.live, timely)
	expectActive()
}

func TestBoundOfARaiseContainsItsReadingIfTheDelaySpansAGap(t *testing.T) {
	// The live readings alone are shorter than the delay, or raise the alarm before backfill corrects it.
	for _, liveCount := range []int{9, 15} {
		o := newOrderFixture(t, time.Second)
		o.advance(700)
		o.reconnect()
		for index := range liveCount {
			o.runNumber(30+10*float64(index), tickMs*time.Millisecond, o.live)
		}
		o.backfill(o.device, startMs+1100, startMs+1900, 30)
		if raise := o.getAlarm("a", "overspeed").Raise; raise.TimeMs != startMs+2100 ||
			raise.Value-raise.Bound > 60 || raise.Value+raise.Bound < 60 || raise.Value-raise.Bound <= 20 {
			t.Errorf("the raise is %+v, expected the reading 60 at %d", raise, startMs+2100)
		}
	}
}

func TestBackfillCorrectsTheValueOfARaiseBetweenDecimatedSamples(t *testing.T) {
	o := newOrderFixture(t, 500*time.Millisecond)
	o.live.parameters.Decimated, o.live.parameters.Overrides = true, []schema.Override{{Guards: []float64{20}}}
	o.save(o.live.encodeNumber(o.nowMs, 25))
	o.nowMs += 1000
	o.save(o.live.encodeNumber(o.nowMs, 40))
	if raise := o.getAlarm("a", "overspeed").Raise; raise.TimeMs != startMs+1600 || raise.HasValue() {
		t.Errorf("before backfill the raise is %+v, expected one at %d without a value", raise, startMs+1600)
	}
	o.backfill(o.device, startMs+1100, startMs+1200, 25)
	o.backfill(o.device, startMs+1200, startMs+2200, 40)
	expect.Equal(t, "corrections", o.listEventTimes("corrected"), []int64{1600})
	if raise := o.getAlarm("a", "overspeed").Raise; !raise.HasValue() || raise.Value+raise.Bound < 40 || raise.IsLate {
		t.Errorf("the raise is %+v, expected a live one with the reading 40", raise)
	}
}
