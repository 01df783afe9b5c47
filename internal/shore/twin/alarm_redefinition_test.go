package twin

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (o *orderFixture) acknowledgeAll() {
	o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/*/*"}})
}

// listUnacknowledged returns the channels on which the rule has an unacknowledged alarm.
func (o *orderFixture) listUnacknowledged() (channels []string) {
	for _, a := range o.listAllAlarms() {
		if a.Rule == "overspeed" && a.IsUnacknowledged {
			channels = append(channels, a.Channel)
		}
	}
	return channels
}

func TestChannelThatChangesWithItsRuleKeepsItsAlarms(t *testing.T) {
	for condition, change := range map[string]func(*schema.Channel){
		"speed > 0.5 Hz": func(c *schema.Channel) { c.Unit = "Hz" },
		"rate > 0.5 rpm": func(c *schema.Channel) { c.Name = "rate" },
	} {
		for _, isRuleFirst := range []bool{true, false} {
			t.Run(condition, func(t *testing.T) {
				o := newOrderFixture(t, 0)
				writer := o.device
				o.runNumber(25, time.Second, o.live)
				o.runNumber(10, time.Second, o.live)
				o.advance(3000)
				if isRuleFirst {
					o.setCondition(condition)
				}
				o.restart(func(channels []schema.Channel) []schema.Channel {
					change(&channels[0])
					return channels
				})
				o.setCondition(condition)
				o.runNumber(0.2, time.Second, o.live)
				expect.Equal(t, "unacknowledged", o.listUnacknowledged(), []string{"speed"})
				o.runNumber(0.7, time.Second, o.live)
				o.backfillExcursions(writer, startMs+6100, []int64{4})
				expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1100, 7100, 4000})
			})
		}
	}
}

func TestBackfillInAnotherUnitThanItsRuleIsUndetermined(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.setCondition("speed > 0.5 Hz")
	o.advance(3000)
	o.restart(func(channels []schema.Channel) []schema.Channel {
		channels[0].Unit = "Hz"
		return channels
	})
	o.runNumber(0.2, time.Second, o.live)
	o.backfill(writer, startMs+2000, startMs+2100, 10)
	o.expectEvents()
	expect.Equal(t, "undetermined", slices.Contains(o.listEventTimes("undetermined"), 2000), true)
}

func TestNarrowedRuleCoversOnlyEarlierReadings(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(10_000)
	o.setCondition("site/b/speed > 20")
	o.advance(60_000)
	o.acknowledgeAll()
	for _, a := range o.listAllAlarms() {
		expect.Equal(t, "listed alarm", []any{a.Device, a.GetState()}, []any{"", alarm.StateNormal})
	}
	expect.Equal(t, "guards", o.register(o.device).FormerGuards,
		[]protocol.FormerGuards{{Channel: "speed", Guards: []float64{20}}})
	endMs := o.nowMs
	o.reconnect()
	o.runNumber(25, time.Second, o.live)
	o.backfillExcursions(o.device, endMs, []int64{3, 20})
	o.sendCheckpoint()
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{3000})
	expect.Equal(t, "unacknowledged", o.listUnacknowledged(), []string{"speed"})
	expect.Equal(t, "guard count", len(o.register(o.device).FormerGuards), 0)
	o.acknowledgeAll()
	expect.Equal(t, "devices with alarms", o.site.alarms.GetDeviceCount(), 0)
}

func TestStreamThatReturnsToItsRuleHasNoRaiseInBetween(t *testing.T) {
	o := newOrderFixture(t, 0)
	for _, condition := range []string{"site/b/speed > 20", "site/c/speed > 20", "speed > 20"} {
		o.advance(3000)
		o.setCondition(condition)
	}
	o.advance(3000)
	endMs := o.nowMs
	o.reconnect()
	o.runNumber(10, time.Second, o.live)
	o.backfillExcursions(o.device, endMs, []int64{2, 5, 8, 11})
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{2000, 11000})
}

func TestNarrowedRuleEndsAnAcknowledgedAlarmAtOnce(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.acknowledgeAll()
	o.setCondition("site/b/speed > 20")
	o.runNumber(25, time.Second, o.live)
	o.expectEvents("raised 1100", "removed 2100")
	o.sendCheckpoint()
	expect.Equal(t, "devices with alarms", o.site.alarms.GetDeviceCount(), 0)
}

func TestReadingHoldsByTheIntervalOfItsOwnChannelList(t *testing.T) {
	for _, intervals := range [][2]time.Duration{{5 * time.Second, time.Second}, {time.Second, 5 * time.Second}} {
		o := newOrderFixture(t, 8*time.Second)
		var writers []*testDevice
		for _, interval := range intervals {
			o.restart(func(channels []schema.Channel) []schema.Channel {
				channels[0].Interval = interval
				return channels
			})
			writers = append(writers, o.device)
			o.advance(20_000)
		}
		segment := o.startBackfill(writers[0])
		for index := range uint64(3) {
			segment.nextRows = schema.FrameRows{IsStated: true, Start: 11 + index, End: 12 + index}
			o.save(segment.encodeNumber(startMs+5000*int64(1+index), 25))
		}
		expect.Equal(t, "raised", len(o.listEventTimes("raised")) > 0, intervals[0] == 5*time.Second)
	}
}

func TestEditThatStartsADelayHidesNoEarlierExcursion(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(1000)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules,
		Rules:  []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 5", OnDelay: time.Hour}},
	})
	o.backfill(o.device, startMs+1100, startMs+1500, 25)
	o.expectEvents("raised 1100")
}

func TestDelayOfAnEditedRuleStartsAtTheLiveValue(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules,
		Rules:  []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 5", OnDelay: time.Second}},
	})
	o.advance(800)
	o.runNumber(10, time.Second, o.live)
	o.expectEvents("raised 2000")
}

func TestReturningChannelDoesNotRaiseItsLastReadingAgain(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, 200*time.Millisecond, o.live)
	o.restart(func(channels []schema.Channel) []schema.Channel { return channels[1:] })
	o.sendCheckpoint()
	o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
	o.restart(slices.Clone)
	o.expectEvents("raised 1100", "removed 1300")
	o.runNumber(25, 200*time.Millisecond, o.live)
	o.expectEvents("raised 1100", "removed 1300", "raised 1300")
}
