package twin

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startEpisode returns a fixture whose only alarm chatters, is clear and is acknowledged.
func startEpisode(t *testing.T) *chatterFixture {
	f := newChatterFixture(t, 1, 1)
	f.write(12, hot, cold)
	f.applyAction(alarm.Acknowledge, "site/d0/c0")
	f.seenSequence = f.site.GetAlarms().Sequence
	expect.Equal(t, "chattering", f.getAlarm("d0", "hot").IsChattering, true)
	return f
}

func TestExcursionAfterAQuietMinuteIsRaised(t *testing.T) {
	f := startEpisode(t)
	f.write(60, cold)
	f.write(1, hot, cold)
	f.expectEvents(slices.Concat([]string{"settled hot normal 1"}, oneExcursion)...)
}

func TestAcknowledgementThroughAnEarlierEventLeavesALaterDemand(t *testing.T) {
	f := startEpisode(t)
	for _, demandAcknowledgement := range []func(){
		func() { f.write(125, 150) },
		func() {
			f.applyAction(alarm.Shelve, "site/d0/c0")
			f.applyAction(alarm.Unshelve, "site/d0/c0")
		},
	} {
		seen := f.getAlarm("d0", "hot").Raise.Sequence
		demandAcknowledgement()
		for _, sequence := range []uint64{seen, f.getAlarm("d0", "hot").Raise.Sequence} {
			expect.Equal(t, "unacknowledged", f.getAlarm("d0", "hot").IsUnacknowledged, true)
			f.executeAlarmCommand(alarm.Command{Streams: []string{"site/d0/c0"}, ThroughSequence: sequence})
		}
		expect.Equal(t, "unacknowledged at last", f.getAlarm("d0", "hot").IsUnacknowledged, false)
		expect.Equal(t, "the value is the standing one", f.getAlarm("d0", "hot").Raise.Value > 149, true)
	}
}

// backfillExcursions sends the rows of writer from 1.1 s up to endMs, with an excursion in each of seconds.
func (o *orderFixture) backfillExcursions(writer *testDevice, endMs int64, seconds []int64) {
	segment := o.startBackfill(writer)
	for timeMs := int64(startMs + 1100); timeMs < endMs; timeMs += tickMs {
		number := 10.0
		if slices.Contains(seconds, (timeMs-startMs)/1000) {
			number = 25
		}
		o.save(segment.encodeNumber(timeMs, number))
	}
}

func TestBackfilledChatterAbsorbsNoRaiseOutsideItsEpisode(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer, seconds := o.device, []int64{100}
	for index := range int64(14) {
		seconds = append(seconds, 2+2*index, 200+2*index)
	}
	o.advance(300_000)
	o.restart(slices.Clone)
	o.backfillExcursions(writer, o.nowMs, seconds)
	o.restoreSnapshot(o.takeSnapshot())
	o.runNumber(25, time.Second, o.live)
	var singleSeconds []int64
	for _, event := range o.listAlarmEvents() {
		second := (event.EffectiveMs - startMs) / 1000
		if event.Kind == alarm.EventRaised && event.Alarm.Rule == "overspeed" && second%200 > 22 {
			singleSeconds = append(singleSeconds, second)
		}
	}
	expect.Equal(t, "raises after the 11th of a burst", singleSeconds, []int64{24, 100, 301})
}

func TestLateRaiseLeavesTheTimeAndValueOfTheActiveAlarm(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.advance(5000)
	o.restart(slices.Clone)
	o.runNumber(30, time.Second, o.live)
	expected := o.getAlarm("a", "overspeed").Raise
	o.backfillExcursions(writer, startMs+6000, []int64{2})
	o.expectEvents("raised 6100", "raised 2000")
	expected.Sequence = o.site.GetAlarms().Sequence
	expect.Equal(t, "raise", o.getAlarm("a", "overspeed").Raise, expected)
}
