package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFrameWithoutRowsKeepsTheFormerRule(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(2000)
	o.setCondition("speed > 30")
	o.advance(90_000)
	o.reconnect()
	o.save(o.live.encodeTimes())
	o.backfill(o.device, startMs+1100, startMs+2100, 25)
	o.expectEvents("raised 1100")
}

func TestNewRuleRaisesNoEarlierExcursion(t *testing.T) {
	// The live value is fresh at the creation, or stale together with a live frame in transit.
	for ageMs, isBackfill := range map[int64]bool{1000: true, 30_000: false} {
		o := newOrderFixture(t, 0)
		o.executeAlarmCommand(alarm.Command{Action: alarm.RemoveRules, RuleNames: []string{"overspeed"}})
		o.advance(ageMs)
		o.setCondition("speed > 20")
		segment := o.live
		if isBackfill {
			segment = o.startBackfill(o.device)
		}
		o.save(segment.encodeNumber(startMs+1100, 25), segment.encodeNumber(startMs+1200, 10))
		o.nowMs += tickMs
		o.save(o.live.encodeNumber(o.nowMs, 25))
		o.expectEvents(fmt.Sprint("raised ", o.nowMs-startMs))
		expect.Equal(t, "undetermined", slices.Contains(o.listEventTimes("undetermined"), 1100), false)
	}
}

func TestDelayOfAnEditedRuleRestartsAtAGap(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules,
		Rules:  []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 5", OnDelay: 300 * time.Millisecond}},
	})
	o.advance(700)
	o.reconnect()
	o.runNumber(0, time.Second, o.live)
	o.expectEvents()
}

func (o *orderFixture) backfillRefusedRow(index uint64, timeMs int64, number float64) {
	segment := o.startBackfill(o.device)
	segment.nextRows = schema.FrameRows{IsStated: true, Start: index, End: index + 1}
	message := segment.encodeNumber(timeMs, number)
	frame := message.Payload[len(segment.header.Append(nil)):]
	segment.header.TimestampScope = 1
	message.Payload = append(protocol.AppendRowTags(segment.header.Append(nil), []protocol.RowTag{{Index: index}}),
		frame...)
	o.save(message)
}

func TestFutureTimestampMovesNoLaterReadingPastAnEdit(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(30_000)
	o.setCondition("speed > 30")
	o.backfillRefusedRow(11, startMs+hourMs, 10)
	o.backfill(o.device, startMs+1200, startMs+1300, 25)
	o.expectEvents("raised 1200")
}

func TestEditFollowsALiveValueWhoseClockIsAhead(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.live.parameters.Level = 1
	for index, number := range []float64{10, 10, 18, 10} {
		o.save(o.live.encodeNumber(startMs+1100+int64(index)*tickMs, number))
	}
	o.setCondition("speed > 15")
	o.backfill(o.device, startMs+1100, startMs+1300, 10)
	o.backfill(o.device, startMs+1300, startMs+1400, 18)
	o.expectEvents()
}

func TestBackfillThatLacksTheGuardOfANarrowedRuleIsSentAgain(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(2000)
	o.setCondition("site/b/speed > 20")
	output := o.apply(o.startBackfill(o.device).encodeNumber(startMs+1100, 20.001))
	expect.Equal(t, "rejected message count", len(output.Rejected), 1)
	expect.Equal(t, "controls", o.register(o.device).Controls, []protocol.ChannelControl{{Guards: []float64{20}}})
}

func TestNewRuleIgnoresEarlierLiveFramesOfAStreamThatWasNeverLive(t *testing.T) {
	f, segment := newAlarmFixture(t, overspeedRule)
	segment.nextRows = schema.FrameRows{IsStated: true, End: 1}
	f.save(segment.encodeNumber(f.nowMs-10_000, 25))
	expect.Equal(t, "unacknowledged", f.getAlarm("a", "overspeed").IsUnacknowledged, false)
}

func TestEditCoversRefusedRowsFromAStatedSpoolEndOn(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(10_000)
	o.setCondition("speed > 15")
	// At the first statement, a source can still deliver readings from before the edit.
	for _, index := range []uint64{11, 15} {
		o.advance(40_000)
		o.apply(o.device.encodeControl(&protocol.SpoolEnd{
			End: protocol.RowPosition{BootCount: o.device.register.BootCount, Index: index}, TimeMs: o.nowMs,
		}))
	}
	o.save(o.live.encodeTimes())
	for offset, number := range []float64{18, 10, 25, 10, 18} {
		o.backfillRefusedRow(uint64(11+offset), startMs-hourMs+int64(offset), number)
	}
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{2 - hourMs, 4 - hourMs})
}

func TestNewRuleCoversBackfillWithAClockBehindAfterALaterRowOfAnotherLane(t *testing.T) {
	f, _ := newAlarmFixture(t, overspeedRule)
	o := &orderFixture{fixture: f, device: newTestDevice(t, "a", newTestChannels())}
	other := o.device.startSegment(schema.Low, false)
	other.nextRows = schema.FrameRows{IsStated: true, End: 3}
	o.save(other.encodeNumber(o.nowMs, 0))
	segment := o.startBackfill(o.device)
	for index, number := range []float64{25, 10, 10, 25} {
		segment.nextRows = schema.FrameRows{IsStated: true, Start: uint64(index), End: uint64(index + 1)}
		o.save(segment.encodeNumber(startMs-hourMs+int64(index), number))
	}
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{3 - hourMs})
}

func TestJournalNamesTheSettingsThatAnEditHasChanged(t *testing.T) {
	o := newOrderFixture(t, time.Second)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules, Author: alarm.Author{Comment: "gusts"},
		Rules: []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 20", OnDelay: 5 * time.Second, Deadband: 0.5}},
	})
	events := o.readAlarmJournal()
	expect.Equal(t, "comment", events[len(events)-1].Comment, "gusts; on_delay from 1s to 5s; deadband from 0 to 0.5")
}
