package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// restartOnOlderCopy starts the device 2 s later, on a copy of its disk that ends with the rows written by now.
func (o *orderFixture) restartOnOlderCopy() {
	o.device = o.crashDevice(o.device, newTestChannels())
	o.live = o.device.startSegment(schema.High, false)
	first := o.device.getRun().FirstIndex
	o.live.nextRows = schema.FrameRows{IsStated: true, Start: first, End: first + 1}
	o.nowMs += 2000
}

// startOtherCopy replaces the present start by one with the same boot count.
func (o *orderFixture) startOtherCopy() {
	o.device = o.device.restartOnOtherCopy(o.t)
	for o.register(o.device).Status != protocol.Accepted {
		o.nowMs += 1000
	}
	o.live = o.device.startSegment(schema.High, false)
}

func (o *orderFixture) listPossibleRepeats() (timesMs []int64) {
	for _, event := range o.readAlarmJournal() {
		if event.Comment == alarm.PossibleRepeatComment {
			timesMs = append(timesMs, event.EffectiveMs-startMs)
		}
	}
	return timesMs
}

// The older copy has every row that shore has, so its start looks like one after a kill.
func TestFurtherRowsOfANewerDiskCopyRaiseTheirAlarms(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.restartOnOlderCopy()
	o.runNumber(10, time.Second, o.live)
	o.runNumber(25, time.Second, o.live)
	o.sendCheckpoint()
	o.startOtherCopy()
	o.backfill(first, startMs+500, startMs+1500, 10)
	o.backfill(first, startMs+1500, startMs+2000, 25)
	o.backfill(first, startMs+2000, startMs+2500, 10)
	o.expectEvents("raised 4100", "raised 1500")
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{1500})
	expect.Equal(t, "whether the later excursion is active", o.getAlarm("a", "overspeed").IsActive, true)
}

func TestExcursionAtTheEndOfANewerDiskCopyIsRaisedDuringALaterOne(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.restartOnOlderCopy()
	o.runNumber(10, time.Second, o.live)
	o.runNumber(25, time.Second, o.live)
	o.sendCheckpoint()
	o.startOtherCopy()
	o.backfill(first, startMs+500, startMs+1500, 10)
	o.backfill(first, startMs+1500, startMs+2000, 25)
	o.backfill(first, startMs+2000, startMs+2500, 25)
	o.expectEvents("raised 4100", "raised 1500")
	expect.Equal(t, "whether the later excursion is active", o.getAlarm("a", "overspeed").IsActive, true)
}

func TestFurtherRowsOfANewerDiskCopySplitAnExcursion(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.runNumber(25, time.Second, o.live)
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.sendCheckpoint()
	o.startOtherCopy()
	o.backfill(first, startMs+2100, startMs+2500, 10)
	o.expectEvents("raised 1100", "raised 4100")
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{4100})
}

func TestFurtherRowsOfANewerDiskCopySplitACorrectedExcursion(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.nowMs += 1000
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.backfill(first, startMs+1100, startMs+2100, 25)
	o.sendCheckpoint()
	expect.Equal(t, "corrections", o.listEventTimes("corrected"), []int64{1100})
	o.startOtherCopy()
	o.backfill(first, startMs+2100, startMs+2500, 10)
	o.expectEvents("raised 4100", "raised 4100")
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{4100})
}

func TestFurtherRowsOfANewerDiskCopySplitAnExcursionBeforeALaterRestart(t *testing.T) {
	o := newOrderFixture(t, 0)
	first := o.device
	o.runNumber(25, time.Second, o.live)
	o.restartOnOlderCopy()
	second := o.device
	o.runNumber(25, time.Second, o.live)
	o.sendCheckpoint()
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.sendCheckpoint()
	o.device.register = second.register
	o.startOtherCopy()
	o.backfill(first, startMs+2100, startMs+2500, 10)
	o.expectEvents("raised 1100", "raised 4100")
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{4100})
}

// returnToOfflineCopy starts the device on the other copy of its disk, which has had a start without a connection
// from 1100 on. It returns that start.
func (o *orderFixture) returnToOfflineCopy() *testDevice {
	o.sendCheckpoint()
	offline := o.device.restartOnOtherCopy(o.t)
	offline.getRun().FirstIndex = getRowIndex(startMs + 1100)
	o.device = offline.restart(o.t, newTestChannels())
	for o.register(o.device).Status != protocol.Accepted {
		o.nowMs += 1000
	}
	o.live = o.device.startSegment(schema.High, false)
	return offline
}

// These are the readings of check.TestNoUnmarkedJournalFitsBothOrdersOfTwoDiskCopies.
func TestExcursionOfACopyThatRanOfflineIsRaisedAsAPossibleRepeat(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.runNumber(10, time.Second, o.live)
	o.backfill(o.returnToOfflineCopy(), startMs+1100, startMs+2000, 25)
	o.runNumber(10, time.Second, o.live)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{3100, 1100})
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{1100})
	expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, false)
}

func TestClearOfACopyThatRanOfflineEndsNoLaterExcursion(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.backfill(o.returnToOfflineCopy(), startMs+1100, startMs+2000, 10)
	o.restoreSnapshot(o.takeSnapshot())
	o.expectEvents("raised 3100")
	expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, true)

	// If the offline copy ran last, with a clock that was behind, this is a new excursion.
	nextMs := o.nowMs - startMs
	o.runNumber(25, time.Second, o.live)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{3100, nextMs})
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{nextMs})
}

func TestClearOfAnOfflineCopyThatOutlastsTheOtherEndsItsExcursion(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.advance(3000)
	offline := o.returnToOfflineCopy()
	o.backfill(offline, startMs+1100, startMs+6000, 25)
	o.backfill(offline, startMs+6000, startMs+6500, 10)
	expect.Equal(t, "clears", o.listEventTimes("cleared"), []int64{6000})
	expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, false)
}

func TestFurtherRowsOfANewerDiskCopyCompleteAnOnDelay(t *testing.T) {
	o := newOrderFixture(t, 2*time.Second)
	first := o.device
	o.runNumber(25, 1500*time.Millisecond, o.live)
	o.restartOnOlderCopy()
	o.runNumber(10, time.Second, o.live)
	o.sendCheckpoint()
	o.restoreSnapshot(o.takeSnapshot())
	o.startOtherCopy()
	o.backfill(first, startMs+2600, startMs+3500, 25)
	o.expectEvents("raised 3100")
	expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, false)
}

func TestClearOfACopyThatRanOfflineSplitsAnExcursionOfTheOther(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.restartOnOlderCopy()
	o.runNumber(25, time.Second, o.live)
	o.runNumber(10, time.Second, o.live)
	o.backfill(o.returnToOfflineCopy(), startMs+2500, startMs+3000, 10)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1100, 4100})
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{4100})
}

// The value 18 is in the deadband, so only the other copy's readings can end the offline copy's excursion.
func TestExcursionOfACopyThatRanOfflineEndsAtALaterClearOfTheOther(t *testing.T) {
	for clearDuration, isActive := range map[time.Duration]bool{
		time.Second: false, 600 * time.Millisecond: false, 500 * time.Millisecond: true, 200 * time.Millisecond: true,
	} {
		o := newOrderFixtureWithRule(t, alarmrule.Rule{
			Name: "overspeed", Condition: "speed > 20", Deadband: 5, OffDelay: 500 * time.Millisecond,
		})
		o.restartOnOlderCopy()
		o.runNumber(18, time.Second, o.live)
		o.sendCheckpoint()
		o.runNumber(10, clearDuration, o.live)
		o.runNumber(18, time.Second, o.live)
		offline := o.returnToOfflineCopy()
		o.backfill(offline, startMs+1100, startMs+1500, 18)
		o.restoreSnapshot(o.takeSnapshot())
		o.backfill(offline, startMs+1500, startMs+2000, 25)
		expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1500})
		expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, isActive)
	}
}
