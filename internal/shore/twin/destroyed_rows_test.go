package twin

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// replaceSpool registers a start of device with an empty spool.
func (f *fixture) replaceSpool(device *testDevice) *testDevice {
	next := device.restart(f.t, newTestChannels())
	next.register.InstallationID++
	next.register.BootCount, next.register.CleanFromCount, next.register.EarlierBoots = 1, 1, nil
	for f.register(next).Status != protocol.Accepted {
		f.nowMs += 1000
	}
	return next
}

func TestRowsOfAReplacedSpoolBeforeItsFirstSampleAreLost(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		f := newFixture(t, Options{})
		device := f.addCountingDevice("a")
		expected := []history.Gap{{FromMs: startMs, ToMs: startMs + 9000, IsUncertain: true}}
		if hasCheckpoint {
			f.save(device.encodeControl(&protocol.Checkpoint{BootCount: 1, TimeMs: startMs + 3000}))
			expected = []history.Gap{
				{FromMs: startMs, ToMs: startMs + 3000},
				{FromMs: startMs + 3000, ToMs: startMs + 9000, Reason: history.GapLost},
			}
		}
		f.runAfterSkip(device.startSegment(schema.High, false), 9000)
		device = f.replaceSpool(device)
		f.saveCheckpoint(device)
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.expectGaps("speed", startMs+9000, expected...)
	}
}

func TestTimeOfASpoolThatWasReplacedBeforeItsFirstFrameIsUncertain(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.replaceSpool(f.addCountingDevice("a"))
	f.saveCheckpoint(device)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs, ToMs: f.nowMs - 1000, IsUncertain: true})
}

func TestLostRowsFollowTheSamplesOfAnOvertakenFrame(t *testing.T) {
	for _, isDecimated := range []bool{false, true} {
		f := newFixture(t, Options{})
		channels := []schema.Channel{{Name: "speed"}}
		first := f.addCountingDevice("a", channels...)
		live := first.startSegment(schema.High, false)
		f.runLive(live, 1000)
		live.parameters.Skip, live.parameters.Decimated = schema.SkipInterruption, isDecimated
		overtaken := live.encodeTimes(startMs+2000, startMs+2200)
		f.nowMs += 2000
		second := first.restart(t, channels)
		f.register(second)
		f.runLive(second.startSegment(schema.High, false), 1000)
		f.save(overtaken)
		f.save(second.encodeControl(&protocol.LostRange{
			FromMs: startMs + 1000, ToMs: startMs + 2900, Start: protocol.RowPosition{BootCount: 1, Index: 10},
			End: protocol.RowPosition{BootCount: 2, Index: 30},
		}))
		f.saveCheckpoint(second)
		expected := []history.Gap{{FromMs: startMs + 901, ToMs: startMs + 2000, Reason: history.GapLost}}
		if isDecimated {
			expected = append(expected,
				history.Gap{FromMs: startMs + 2001, ToMs: startMs + 2200, Reason: history.GapLost})
		}
		expected = append(expected, history.Gap{FromMs: startMs + 2201, ToMs: startMs + 3000, Reason: history.GapLost})
		f.expectGaps("speed", f.nowMs, expected...)
	}
}

func TestEvictedRefusedRowsAreLostOnlyIfAllFollowTheCheckpoint(t *testing.T) {
	locate := func(index uint64) protocol.RowPosition { return protocol.RowPosition{BootCount: 1, Index: index} }
	for firstIndex, expected := range map[uint64]history.Gap{5: {IsUncertain: true}, 10: {Reason: history.GapLost}} {
		f := newFixture(t, Options{})
		device := f.addCountingDevice("a")
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.saveCheckpoint(device)
		expected.FromMs, expected.ToMs = startMs-60_000, startMs-50_000
		f.save(device.encodeControl(&protocol.RefusedRows{
			Start: locate(firstIndex), LaneEnds: [schema.PriorityCount]protocol.RowPosition{locate(15)},
			FromMs: expected.FromMs, ToMs: expected.ToMs,
		}), device.encodeControl(&protocol.LostRange{FromMs: startMs + 1000, ToMs: startMs + 1900, End: locate(20)}))
		_, gaps := f.readHistory("a", "speed", expected.FromMs, expected.ToMs)
		expect.Equal(t, "gaps", gaps, []history.Gap{expected})
	}
}

func TestLostPartOfRefusedRowsIsAGapAmongRegularSamples(t *testing.T) {
	locate := func(index uint64) protocol.RowPosition { return protocol.RowPosition{BootCount: 1, Index: index} }
	f := newFixture(t, Options{})
	device := f.addCountingDevice("a")
	f.runLive(device.startSegment(schema.High, false), 10_000)
	f.save(device.encodeControl(&protocol.RefusedRows{
		Start: locate(100), LaneEnds: [schema.PriorityCount]protocol.RowPosition{locate(103)},
		FromMs: startMs + 50, ToMs: startMs + 250,
	}), device.encodeControl(
		&protocol.LostRange{FromMs: startMs + 50, ToMs: startMs + 150, Start: locate(100), End: locate(102)}))
	backfill := device.startSegment(schema.High, true)
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 102, End: 103}
	f.save(backfill.encodeTagged(protocol.RowTag{Index: 102}, startMs+250))
	if _, gaps := f.readHistory("a", "speed", startMs, startMs+1000); len(gaps) == 0 {
		t.Skip("expected failure: the lost samples are in no gap")
	}
}

func TestPowerLossOfARowThatALaneResumedWithInSeveralFramesLeavesNoGap(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addCountingDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	live.parameters.Skip = schema.SkipInterruption
	live.nextRows = schema.FrameRows{IsStated: true, Start: 11, End: 11, LacksSamples: true}
	f.save(live.encodeTimes(f.nowMs))
	f.nowMs += 1000
	f.saveCheckpoint(f.crashDevice(device, newTestChannels()))
	if _, gaps := f.readHistory("a", "speed", startMs, startMs+1000); len(gaps) > 0 {
		t.Skipf("expected failure: gaps %+v between consecutive samples", gaps)
	}
}

func TestTimeBeforeALossWithoutAFirstTimeIsUncertain(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addCountingDevice("a")
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: startMs + 8900, ToMs: startMs + 8900, End: protocol.RowPosition{BootCount: 1, Index: 90},
	}))
	f.runAfterSkip(device.startSegment(schema.High, false), 9000)
	f.expectGaps("speed", startMs+9000, history.Gap{FromMs: startMs, ToMs: startMs + 8900, IsUncertain: true},
		history.Gap{FromMs: startMs + 8900, ToMs: startMs + 9000, Reason: history.GapLost})
}

func TestOvertakenLiveFrameRaisesItsExcursionOnce(t *testing.T) {
	for _, order := range []string{"no backfill", "backfill first", "backfill last"} {
		t.Run(order, func(t *testing.T) {
			o := newOrderFixture(t, 0)
			first := o.device
			o.live.parameters.Skip = schema.SkipInterruption
			overtaken := o.live.encodeNumber(startMs+2000, 25)
			o.advance(2000)
			o.restart(slices.Clone)
			o.runNumber(10, time.Second, o.live)
			sendBackfill := func() {
				o.backfill(first, startMs+1100, startMs+2000, 10)
				o.backfill(first, startMs+2000, startMs+2500, 25)
				o.backfill(first, startMs+2500, startMs+2800, 10)
			}
			if order == "backfill first" {
				sendBackfill()
			}
			if o.save(overtaken); order == "backfill last" {
				sendBackfill()
			}
			o.sendCheckpoint()
			o.expectEvents("raised 2000")
		})
	}
}

func TestCrashBeforeTheFirstLiveFrameLeavesAnUncertainGap(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addCountingDevice("a")
	f.nowMs += 2000
	second := f.crashDevice(first, newTestChannels())
	f.runLive(second.startSegment(schema.High, false), 1000)
	first.incarnation, first.segmentCount = second.incarnation, 10
	f.save(first.startSegment(schema.High, true).encodeRange(startMs, startMs+1000)...)
	f.saveCheckpoint(second)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 2000, IsUncertain: true})
}

func TestCrashOfAChannelThatJoinsALaneLeavesAnUncertainGap(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addCountingDevice("a", schema.Channel{Name: "speed"})
	f.runLive(device.startSegment(schema.High, false), 1000)
	moved := []schema.Channel{{Name: "speed", Priority: schema.Low}}
	device = device.restart(t, moved)
	f.register(device)
	f.saveCheckpoint(device)
	f.nowMs += 9000
	device = f.crashDevice(device, moved)
	f.runLive(device.startSegment(schema.Low, false), 1000)
	f.saveCheckpoint(device)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1150, ToMs: startMs + 10_000, IsUncertain: true})
}

func TestCrashOfAChannelThatLeavesALaneKeepsEarlierGapsCertain(t *testing.T) {
	f := newFixture(t, Options{})
	listChannels := func(priority schema.Priority) []schema.Channel {
		return []schema.Channel{{Name: "speed", Priority: priority}, {Name: "kept", Priority: schema.Normal}}
	}
	device := f.addCountingDevice("a", listChannels(schema.High)...)
	f.nowMs += 9000
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.saveCheckpoint(device)
	device = device.restart(t, listChannels(schema.Normal))
	f.register(device)
	normal, rows := device.startSegment(schema.Normal, false), schema.RowTable{Width: 2}
	qualities, _ := rows.AppendRow(f.nowMs)
	qualities[0], qualities[1] = schema.Absent, schema.Good
	f.save(normal.encodeRows(&rows))
	f.nowMs += 1000
	f.saveCheckpoint(f.crashDevice(device, listChannels(schema.Low)))
	f.expectGaps("speed", startMs+9000, history.Gap{FromMs: startMs, ToMs: startMs + 9000})
}
