package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// crashDevice registers the start that follows a crash of device.
func (f *fixture) crashDevice(device *testDevice, channels []schema.Channel) *testDevice {
	next := device.restart(f.t, channels)
	if next.register.CleanFromCount = next.register.BootCount; next.hasRuns() {
		next.getRun().ParentEnd = protocol.RunInterrupted
	}
	f.register(next)
	return next
}

func (f *fixture) saveCheckpoint(device *testDevice) {
	f.t.Helper()
	f.save(device.encodeControl(
		&protocol.Checkpoint{BootCount: device.register.BootCount, EndIndex: getRowIndex(f.nowMs)}))
}

// expectGaps compares the gaps of a channel of device "a" from startMs to toMs, after a restart of the site.
func (f *fixture) expectGaps(channel string, toMs int64, expected ...history.Gap) {
	f.t.Helper()
	f.restoreSnapshot(f.takeSnapshot())
	_, gaps := f.readHistory("a", channel, startMs, toMs)
	expect.Equal(f.t, "gaps of "+channel, gaps, expected)
}

func TestEachChannelHasItsCrashGapWhereItsOwnSamplesStop(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{{Name: "speed"}, {Name: "delayed", Priority: schema.Low}}
	device := f.addDevice("a", channels...)
	var expected, expectedDelayed []history.Gap
	const delayMs = 6000
	f.nowMs += delayMs
	for range 100 {
		delayed := device.startSegment(schema.Low, false)
		delayed.nextRows = schema.FrameRows{
			IsStated: true, Start: getRowIndex(f.nowMs), End: getRowIndex(f.nowMs + 1000),
		}
		f.saveCheckpoint(device)
		f.save(delayed.encodeRange(f.nowMs-delayMs, f.nowMs-delayMs+1000)...)
		f.runLive(device.startSegment(schema.High, false), 1000)
		gap := history.Gap{FromMs: f.nowMs - 99, ToMs: f.nowMs + 500, IsUncertain: true}
		expected = append(expected, gap)
		gap.FromMs, gap.ToMs = gap.FromMs-delayMs, gap.ToMs-delayMs
		expectedDelayed = append(expectedDelayed, gap)
		f.nowMs += 500
		device = f.crashDevice(device, channels)
	}
	f.expectGaps("speed", f.nowMs-1000,
		append([]history.Gap{{FromMs: startMs, ToMs: startMs + delayMs}}, expected[:99]...)...)
	f.expectGaps("delayed", f.nowMs-1000-delayMs, expectedDelayed[:99]...)
}

func TestCrashMakesAGapOnlyIfASampleWasDue(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{
		{Name: "speed", Interval: 100 * time.Millisecond}, {Name: "slow", Interval: time.Minute},
	}
	device := f.addDevice("a", channels...)
	f.runLive(device.startSegment(schema.High, false), 1000)
	device = f.crashDevice(device, channels)
	f.nowMs += 30
	f.saveCheckpoint(device)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 1030, IsUncertain: true})
	f.expectGaps("slow", f.nowMs)
}

func TestRollbackOfSavedRowsLeavesOnlyAnUncertainGap(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	device = device.restartOnOtherCopy(t)
	for f.register(device).Status != protocol.Accepted {
		f.nowMs += 1000
	}
	f.saveCheckpoint(device)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.expectGaps("speed", f.nowMs,
		history.Gap{FromMs: startMs + 901, ToMs: f.nowMs - 1000, Reason: history.GapLost, IsUncertain: true})
}

func TestRowsOfAShedLaneArePending(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, 1000)
	live.parameters.Shed = true
	f.save(live.encodeTimes())
	f.advance(60_000)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: f.nowMs, Reason: history.GapPending})
}

func TestRowsOfALaggingLaneArePending(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.save(device.startSegment(schema.Low, false).encodeTimes(startMs))
	f.runLive(device.startSegment(schema.High, false), 4000)
	f.expectGaps("temperature", f.nowMs, history.Gap{FromMs: startMs + 100, ToMs: f.nowMs, Reason: history.GapPending})
}

func TestRowsOfALaneThatTrailsOneWayFramesArePending(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.save(device.startSegment(schema.Low, false).encodeTimes(startMs))
	f.nowMs += 120_000
	high := device.startSegment(schema.High, false)
	f.save(high.encodeTimes(f.nowMs - tickMs))
	f.expectGaps("temperature", f.nowMs, history.Gap{FromMs: startMs + 100, ToMs: f.nowMs, Reason: history.GapPending})
	// A second frame of that segment shows a downlink, with which the lane would send any sample.
	f.runLive(high, 1000)
	f.expectGaps("temperature", f.nowMs, history.Gap{FromMs: startMs + 100, ToMs: f.nowMs})
}

func TestEmptyFirstFrameOfHighMakesNoSilentChannelPending(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.save(device.startSegment(schema.Low, false).encodeTimes(startMs))
	f.nowMs += 120_000
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.save(device.startSegment(schema.High, false).encodeTimes())
	f.expectGaps("temperature", f.nowMs, history.Gap{FromMs: startMs + 100, ToMs: f.nowMs})
}

func newChannelsWithHighTemperature() []schema.Channel {
	channels := newTestChannels()
	channels[1].Priority = schema.High
	return channels
}

func TestRowsOfAnEmptiedLaneArePendingUntilACheckpointPassesThem(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.Low, false), 1000)
	f.nowMs += 60_000
	device = device.restart(t, newChannelsWithHighTemperature())
	device.register.Extents.List = []protocol.Extent{newExtent(startMs+1000, f.nowMs-tickMs)}
	f.register(device)
	f.expectGaps("temperature", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: f.nowMs, Reason: history.GapPending})
	f.saveCheckpoint(device)
	f.expectGaps("temperature", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: f.nowMs})
}

func TestLossInAFormerLaneDoesNotConcernAChannelThatHadLeftIt(t *testing.T) {
	for _, hasEarlyCheckpoint := range []bool{false, true} {
		f := newFixture(t, Options{})
		kept := schema.Channel{Name: "kept", Priority: schema.Low}
		device := f.addDevice("a", append(newTestChannels(), kept)...)
		f.save(device.startSegment(schema.High, false).encodeRange(startMs, startMs+1000)...)
		f.runLive(device.startSegment(schema.Low, false), 1000)
		f.nowMs += 60_000
		device = device.restart(t, append(newChannelsWithHighTemperature(), kept))
		if f.register(device); hasEarlyCheckpoint {
			f.saveCheckpoint(device)
		}
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.nowMs += 1000
		f.save(device.encodeLoss(f.nowMs-1000, f.nowMs-tickMs))
		f.runLive(device.startSegment(schema.Low, false), 1000)
		f.saveCheckpoint(device)
		f.expectGaps("temperature", startMs+62_000, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 61_000})
	}
}

func TestTimeBeforeARestoreIsUncertainUntilItsDeviceRegisters(t *testing.T) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Epoch: firstEpoch})
	f.runLive(f.addDevice("a").startSegment(schema.High, false), 1000)
	f.nowMs += 60_000
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	expected := history.Gap{FromMs: startMs + 1000, ToMs: f.nowMs, IsUncertain: true}
	f.expectGaps("speed", f.nowMs, expected)
	f.commitConfig(SiteConfig{Revision: 1, RemovedDevices: []string{"a"}})
	expected.Reason = history.GapLost
	f.expectGaps("speed", f.nowMs, expected)
}

func TestStatedTimesOfRefusedSamplesArePendingUntilTheyAreSavedOrLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		f := newFixture(t, Options{})
		device := f.addDevice("a")
		f.runLive(device.startSegment(schema.High, false), 10_000)
		refused := protocol.Extent{
			Start: 100, Ends: [...]uint64{102, 0, 0}, MinMs: startMs + 50, MaxMs: startMs + 150,
			Channels: rangeset.Set{{End: 1}}, IsRefused: true,
		}
		f.save(device.encodeControl(&protocol.Extents{Rows: refused.GetRows(), List: []protocol.Extent{refused}}))
		expected := []history.Gap{
			{FromMs: startMs + 50, ToMs: startMs + 100, Reason: history.GapPending},
			{FromMs: startMs + 101, ToMs: startMs + 200, Reason: history.GapPending},
		}
		f.expectGaps("speed", f.nowMs, expected...)
		f.expectGaps("power", f.nowMs)
		if isLost {
			refused.IsLost = true
			f.save(device.encodeControl(&protocol.Extents{List: []protocol.Extent{refused}}))
			expected[0].Reason, expected[1].Reason = history.GapLost, history.GapLost
			expected[0].IsUncertain, expected[1].IsUncertain = true, true
		} else {
			backfill := device.startSegment(schema.High, true)
			backfill.nextRows = schema.FrameRows{IsStated: true, Start: 100, End: 102}
			f.save(backfill.encodeTimes(startMs+50, startMs+150))
			expected = nil
		}
		f.expectGaps("speed", f.nowMs, expected...)
	}
}

func TestWindowIsNotCompleteBeforeItsLastSamplesArrive(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a", schema.Channel{Name: "speed", Priority: schema.Low})
	live := device.startSegment(schema.Low, false)
	f.runLive(live, 7000)
	f.advance(3300)
	expect.Equal(t, "completeness", f.readWindow(startMs, 10*time.Second).Completeness, 0.715)
	f.save(live.encodeTimes(f.nowMs))
	expect.Equal(t, "completeness", f.readWindow(startMs, 10*time.Second).Completeness, 1.0)
}

func TestRowThatOnlyANewerCopyOfTheDiskHasIsNoRepeat(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	device = f.crashDevice(device, newTestChannels())
	f.saveCheckpoint(device)
	f.nowMs += 1000
	f.runLive(device.startSegment(schema.High, false), 1000)
	backfill := device.startSegment(schema.High, true)
	backfill.header.BootCount, backfill.nextRows = 1, schema.FrameRows{IsStated: true, Start: 10, End: 11}
	f.save(backfill.encodeTagged(protocol.RowTag{Index: 10, IsTimeEstimated: true}, startMs+1000))
	samples, _ := f.readHistory("a", "speed", startMs, startMs+2000)
	expect.Equal(t, "sample count", len(samples), 11)
}

func TestRefusedSampleAmongLostRowsDoesNotEndTheirGap(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.nowMs += 2000
	f.save(device.encodeLoss(startMs+1000, startMs+2900))
	f.runLive(device.startSegment(schema.High, false), 1000)
	backfill := device.startSegment(schema.High, true)
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 40, End: 41}
	f.save(backfill.encodeTagged(protocol.RowTag{Index: 40}, startMs+1500))
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 1500, Reason: history.GapLost},
		history.Gap{FromMs: startMs + 1501, ToMs: startMs + 3000, Reason: history.GapLost})
}

func TestCrashAndListEditInAnOutageLeaveOneGap(t *testing.T) {
	for _, edited := range []schema.Channel{
		{Name: "speed", Priority: schema.Low, Bound: 1, MaxBound: 1}, {Name: "speed", Priority: schema.Normal},
	} {
		f := newFixture(t, Options{})
		first := f.addDevice("a", schema.Channel{Name: "speed", Priority: schema.Low})
		f.save(first.startSegment(schema.Low, false).encodeTimes(startMs))
		f.nowMs += 6000
		second := f.crashDevice(first, []schema.Channel{edited})
		f.save(second.startSegment(edited.Priority, false).encodeTimes(f.nowMs))
		first.incarnation, first.segmentCount = second.incarnation, 10
		earlier := first.startSegment(schema.Low, true)
		earlier.nextRows = schema.FrameRows{IsStated: true, Start: 1, End: 21}
		f.save(earlier.encodeTimes(startMs+1000, startMs+2000))
		later := second.startSegment(edited.Priority, true)
		later.header.CleanFromCount = second.register.CleanFromCount
		f.save(later.encodeTimes(startMs+4000, startMs+5000))
		f.saveCheckpoint(second)
		f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 2001, ToMs: startMs + 4000, IsUncertain: true})
	}
}

func TestLossOfADeliveredFirstRowLeavesNoGapAtACleanRestart(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addDevice("a")
	f.runLive(first.startSegment(schema.High, false), 1000)
	second := first.restart(t, newTestChannels())
	second.register.CleanFromCount = 1
	f.register(second)
	f.runAfterSkip(second.startSegment(schema.High, false), 0)
	backfill := second.startSegment(schema.High, true)
	backfill.parameters.Skip = schema.SkipInterruption
	f.save(backfill.encodeTimes(startMs+1100), second.encodeLoss(startMs+1000, startMs+1000))
	f.expectGaps("speed", startMs+1100)
}

func (f *fixture) getGapReason(channel string, timeMs int64) history.GapReason {
	f.t.Helper()
	_, gaps := f.readHistory("a", channel, timeMs, timeMs+1)
	expect.Equal(f.t, "gap count of "+channel, len(gaps), 1)
	return gaps[0].Reason
}
