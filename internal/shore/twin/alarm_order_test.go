package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// orderFixture is a site with the rule "speed > 20", whose device writes one row per tick.
type orderFixture struct {
	*fixture
	device *testDevice
	live   *testSegment
}

func newOrderFixture(t *testing.T, onDelay time.Duration) *orderFixture {
	return newOrderFixtureWithRule(t, alarmrule.Rule{Name: "overspeed", Condition: "speed > 20", OnDelay: onDelay})
}

func newOrderFixtureWithRule(t *testing.T, rule alarmrule.Rule) *orderFixture {
	f, _ := newAlarmFixture(t, rule)
	device := newTestDevice(t, "a", newTestChannels())
	o := &orderFixture{fixture: f, device: device, live: device.startSegment(schema.High, false)}
	o.runNumber(10, time.Second, o.live)
	return o
}

// restart registers the device's next start, with the channel list that change makes.
func (o *orderFixture) restart(change func([]schema.Channel) []schema.Channel) protocol.Directive {
	o.device = o.device.restart(o.t, change(newTestChannels()))
	o.live = o.device.startSegment(o.device.schema.Channels[0].Priority, false)
	return o.register(o.device)
}

// startBackfill returns a segment of the present start for the rows that the start writer has written.
func (o *orderFixture) startBackfill(writer *testDevice) *testSegment {
	segment := o.device.startSegment(writer.schema.Channels[0].Priority, true)
	old := writer.startSegment(segment.header.Priority, true)
	old.id, old.encoder = segment.id, codec.NewEncoder(old.channels, segment.id.Hash())
	return old
}

// backfill sends, for the ticks from fromMs up to toMs, the rows that the start writer has written.
func (o *orderFixture) backfill(writer *testDevice, fromMs, toMs int64, number float64) {
	old := o.startBackfill(writer)
	for ; fromMs < toMs; fromMs += tickMs {
		o.save(old.encodeNumber(fromMs, number))
	}
}

func (o *orderFixture) sendCheckpoint() {
	o.apply(o.device.encodeControl(&protocol.Checkpoint{
		BootCount: o.device.register.BootCount, EndIndex: getRowIndex(o.nowMs),
	}))
}

// expectEvents compares the raises, clears and removals of the rule. Their times are relative to startMs.
func (o *orderFixture) expectEvents(expected ...string) {
	o.t.Helper()
	var actual []string
	for _, event := range o.readAlarmJournal() {
		if event.Alarm.Rule == "overspeed" && (event.Kind <= alarm.EventCleared || event.Kind == alarm.EventRemoved) {
			actual = append(actual, fmt.Sprint(event.Kind, " ", event.EffectiveMs-startMs))
		}
	}
	expect.Equal(o.t, "events", actual, expected)
}

func TestSamplesThatReachOnlyHistoryAreEvaluated(t *testing.T) {
	for name, offsetMs := range map[string]int64{"late": -hourMs, "future": hourMs} {
		t.Run(name, func(t *testing.T) {
			o := newOrderFixture(t, 0)
			o.restart(slices.Clone)
			o.live.nextRows = schema.FrameRows{IsStated: true, Start: 11, End: 12}
			o.save(o.live.encodeNumber(o.nowMs+offsetMs, 25))
			o.expectEvents(fmt.Sprint("raised ", 1100+offsetMs))
			expect.Equal(t, "late", o.getAlarm("a", "overspeed").Raise.IsLate, true)
			expect.Equal(t, "as-of", o.getValue("a", "speed").AsOfMs, startMs+1000)
		})
	}
}

// The device restarts during an outage, and its first live sample is older than the stream's as-of time.
func TestLateFirstSampleKeepsLateAlarm(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.advance(2000)
	o.restart(slices.Clone)
	o.live.parameters.Skip = schema.SkipInterruption
	o.live.nextRows = schema.FrameRows{IsStated: true, Start: 31, End: 31}
	o.save(o.live.encodeNumber(startMs-hourMs, 10))
	o.backfill(first, startMs+1100, startMs+2000, 10)
	o.backfill(first, startMs+2000, startMs+3000, 25)
	o.expectEvents("raised 2000")
}

func TestOnDelayContinuesAcrossChannelListChange(t *testing.T) {
	for name, change := range map[string]func(*schema.Channel){
		"priority": func(c *schema.Channel) { c.Priority = schema.Normal },
		"no unit":  func(c *schema.Channel) { c.Unit = "" },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrderFixture(t, 4*time.Second)
			o.runNumber(25, 3*time.Second, o.live)
			o.restart(func(channels []schema.Channel) []schema.Channel {
				change(&channels[0])
				return channels
			})
			o.live.parameters.Skip = schema.SkipInterruption
			o.runNumber(25, tickMs*time.Millisecond, o.live)
			o.live.parameters.Skip = schema.SkipNone
			o.runNumber(25, 3*time.Second, o.live)
			o.runNumber(10, time.Second, o.live)
			o.backfill(o.device, startMs+4100, startMs+4200, 25)
			o.expectEvents("raised 5100")
		})
	}
}

func TestFormerChannelKeepsItsLateAlarmUntilAcknowledged(t *testing.T) {
	for name, change := range map[string]func([]schema.Channel) []schema.Channel{
		"removed": func(channels []schema.Channel) []schema.Channel { return channels[1:] },
		"other unit": func(channels []schema.Channel) []schema.Channel {
			channels[0].Unit = "rad/s"
			return channels
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrderFixture(t, 0)
			first := o.device
			o.advance(2000)
			guards := []protocol.FormerGuards{{Channel: "speed", Guards: []float64{20}}}
			expect.Equal(t, "guards", o.restart(change).FormerGuards, guards)
			expect.Equal(t, "stream count", o.site.GetAlarms().ListRules()[0].StreamCount, 0)
			o.backfill(first, startMs+1100, startMs+3100, 25)
			o.sendCheckpoint()
			o.expectEvents("raised 1100")
			expect.Equal(t, "unit", o.getAlarm("a", "overspeed").Unit, "rpm")
			acknowledge := alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}}
			output := o.applyInput(Input{Commands: o.encodeAlarmCommand(acknowledge)})
			expect.Equal(t, "guards at the end", parseDirective(t, output.Replies[0]).FormerGuards, nil)
			o.expectEvents("raised 1100", "removed 3100")
		})
	}
}

func TestRemovedChannelKeepsALiveRaiseUntilAcknowledged(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	o.sendCheckpoint()
	o.expectEvents("raised 1100")
	o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
	o.sendCheckpoint()
	o.expectEvents("raised 1100", "removed 2100")
}

func TestChannelThatOnlyBackfillHasGetsGuardsAndRaisesLateAlarm(t *testing.T) {
	// Only the first condition also selects a channel of the registered list.
	for index, condition := range []string{"speed* > 20", "speed_backup > 20"} {
		o := newOrderFixture(t, 0)
		o.executeAlarmCommand(alarm.Command{
			Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "overspeed", Condition: condition}},
		})
		channels := newTestChannels()
		channels[0].Name = "speed_backup"
		unregistered := o.device.restart(t, channels)
		o.device = unregistered
		o.advance(2000)
		o.restart(slices.Clone)
		o.save(o.device.encodeControl(&protocol.SchemaUpload{Schema: unregistered.schema}))
		output := o.apply(o.startBackfill(unregistered).encodeNumber(startMs+1100, 25))
		expect.Equal(t, "rejected message count", len(output.Rejected), 1)
		// The second condition takes speed out of the rule, which still covers its earlier readings.
		expected := []protocol.FormerGuards{
			{Channel: "speed", Guards: []float64{20}}, {Channel: "speed_backup", Guards: []float64{20}},
		}
		expect.Equal(t, "guards", parseDirective(t, output.Replies[0]).FormerGuards, expected[1-index:])
		o.restoreSnapshot(o.takeSnapshot())
		o.backfill(unregistered, startMs+1100, startMs+3100, 25)
		o.sendCheckpoint()
		o.backfill(unregistered, startMs+1100, startMs+3100, 25)
		// The reading at 1100 has the edit's time, so the rule did not select it yet.
		o.expectEvents("raised 1200")
		o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed_backup"}})
		o.sendCheckpoint()
		o.backfill(unregistered, startMs+1100, startMs+3100, 25)
		o.expectEvents("raised 1200", "removed 3100")
	}
}

func TestChannelThatReturnsContinuesItsAlarm(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	o.restart(slices.Clone)
	o.runNumber(25, time.Second, o.live)
	o.runNumber(10, time.Second, o.live)
	o.sendCheckpoint()
	o.expectEvents("raised 1100", "cleared 3100")
}

func TestBackfillDecidesAWidenedSampleThatStraddlesTheThreshold(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.live.parameters.Level = 2
	o.runNumber(20.03, time.Second, o.live)
	o.expectEvents()
	o.backfill(o.device, startMs+1100, startMs+2100, 20.03)
	o.expectEvents("raised 1100")
}

func TestRemovedChannelKeepsItsAlarmPastAnEarlyCheckpoint(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.advance(2000)
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	o.save(o.device.encodeControl(&protocol.Checkpoint{BootCount: 1, EndIndex: getRowIndex(startMs + 1100)}))
	o.backfill(first, startMs+1100, startMs+3100, 25)
	o.expectEvents("raised 1100")
}

func TestRemovedChannelKeepsItsAlarmPastTheFirstCheckpointOfANewSpool(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.advance(2000)
	channels := newTestChannels()[1:]
	o.restart(func([]schema.Channel) []schema.Channel { return channels })
	inTransit := o.startBackfill(writer).encodeNumber(startMs+1100, 25)
	o.device = o.device.restart(t, channels)
	o.device.register.InstallationID++
	for o.register(o.device).Status != protocol.Accepted {
		o.nowMs += 1000
	}
	o.sendCheckpoint()
	o.save(inTransit)
	o.expectEvents("raised 1100")
}

func TestOlderCopyRepeatsNoAlarmOfARemovedChannel(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.runNumber(10, time.Second, o.live)
	writer, edited := *o.device, o.addDevice("b", newTestChannels()[1:]...)
	o.device.getRun().Lists = append(o.device.getRun().Lists,
		protocol.RunList{FirstIndex: getRowIndex(o.nowMs) + 1, SchemaHash: edited.schema.Hash})
	o.device.schema, o.device.register.SchemaHash = edited.schema, edited.schema.Hash
	o.register(o.device)
	o.advance(tickMs)
	o.sendCheckpoint()
	o.applyInput(Input{Commands: o.encodeAlarmCommand(
		alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})})
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	// Shore rejects the first frame, which lacks the guards of the removed channel.
	o.apply(o.startBackfill(&writer).encodeNumber(startMs+1100, 25))
	o.backfill(&writer, startMs+1100, startMs+2000, 25)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1100})
}
