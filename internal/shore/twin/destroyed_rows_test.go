package twin

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// replaceSpool registers a start of device with an empty spool.
func (f *fixture) replaceSpool(device *testDevice) *testDevice {
	return f.replaceSpoolAndList(device, newTestChannels())
}

func (f *fixture) replaceSpoolAndList(device *testDevice, channels []schema.Channel) *testDevice {
	next := device.restart(f.t, channels)
	next.register.InstallationID++
	next.register.BootCount, next.register.CleanFromCount, next.register.EarlierBoots = 1, 1, nil
	for f.register(next).Status != protocol.Accepted {
		f.nowMs += 1000
	}
	return next
}

func TestRowsOfAReplacedSpoolBeforeItsFirstSampleAreLost(t *testing.T) {
	for _, hasStatement := range []bool{false, true} {
		f := newFixture(t, Options{})
		device := f.addDevice("a")
		expected := []history.Gap{{FromMs: startMs, ToMs: startMs + 9000, Reason: history.GapLost, IsUncertain: true}}
		if hasStatement {
			f.save(device.encodeControl(&protocol.Extents{
				Rows: rangeset.Range{End: 91}, List: []protocol.Extent{newExtent(startMs+3000, startMs+9000)},
			}))
			expected = append([]history.Gap{{FromMs: startMs, ToMs: startMs + 3000}}, expected...)
			expected[1].FromMs += 3000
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
	device := f.replaceSpool(f.addDevice("a"))
	f.saveCheckpoint(device)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.expectGaps("speed", f.nowMs,
		history.Gap{FromMs: startMs, ToMs: f.nowMs - 1000, Reason: history.GapLost, IsUncertain: true})
}

func TestLostPartOfRefusedRowsIsAGapAmongRegularSamples(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 10_000)
	f.save(device.encodeControl(&protocol.Extents{Rows: rangeset.Range{Start: 100, End: 103}, List: []protocol.Extent{
		{
			Start:     100,
			Ends:      [...]uint64{102, 0, 0},
			MinMs:     startMs + 50,
			MaxMs:     startMs + 150,
			IsRefused: true,
			IsLost:    true,
		},
		{Start: 102, Ends: [...]uint64{103, 0, 0}, MinMs: startMs + 250, MaxMs: startMs + 250, IsRefused: true},
	}}))
	backfill := device.startSegment(schema.High, true)
	backfill.parameters.Skip = schema.SkipInterruption
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 102, End: 103}
	f.save(backfill.encodeTagged(protocol.RowTag{Index: 102}, startMs+250))
	f.expectGaps("speed", startMs+1000,
		history.Gap{FromMs: startMs + 50, ToMs: startMs + 100, Reason: history.GapLost, IsUncertain: true},
		history.Gap{FromMs: startMs + 101, ToMs: startMs + 200, Reason: history.GapLost, IsUncertain: true})
}

func TestPowerLossOfARowThatALaneResumedWithInSeveralFramesLeavesNoGap(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	live.parameters.Skip = schema.SkipInterruption
	live.nextRows = schema.FrameRows{IsStated: true, Start: 11, End: 11, LacksSamples: true}
	f.save(live.encodeFirstColumn(f.nowMs, f.nowMs+tickMs))
	rows := schema.RowTable{Width: 3}
	qualities, _ := rows.AppendRow(f.nowMs)
	qualities[1], qualities[2] = schema.Good, schema.Good
	live.nextRows = schema.FrameRows{IsStated: true, Start: 11, End: 11}
	f.save(live.encodeRows(&rows))
	f.saveCheckpoint(f.crashDevice(device, newTestChannels()))
	f.expectGaps("speed", startMs+1000)
	f.expectGaps("power", startMs+1000)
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
	first := f.addDevice("a")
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
	device := f.addDevice("a", schema.Channel{Name: "speed"})
	f.runLive(device.startSegment(schema.High, false), 1000)
	moved := []schema.Channel{{Name: "speed", Priority: schema.Low}}
	device = device.restart(t, moved)
	f.register(device)
	f.saveCheckpoint(device)
	f.nowMs += 9000
	device = f.crashDevice(device, moved)
	f.runLive(device.startSegment(schema.Low, false), 1000)
	f.saveCheckpoint(device)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 901, ToMs: startMs + 10_000, IsUncertain: true})
}

// The second start ends before any of its rows has reached shore or the disk.
func TestShortCrashAfterACleanStopIsAGapWithoutAnInterval(t *testing.T) {
	f, channels := newFixture(t, Options{}), []schema.Channel{{Name: "speed", Priority: schema.High}}
	device := f.addDevice("a", channels...)
	f.runLive(device.startSegment(schema.High, false), 1000)
	device = device.restart(t, channels)
	f.register(device)
	f.nowMs += 1000
	device = f.crashDevice(device, channels)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.saveCheckpoint(device)
	f.expectGaps("speed", startMs+2500, history.Gap{FromMs: startMs + 901, ToMs: startMs + 2000, IsUncertain: true})
}

func TestCrashOfAChannelThatLeavesALaneKeepsEarlierGapsCertain(t *testing.T) {
	f := newFixture(t, Options{})
	listChannels := func(priority schema.Priority) []schema.Channel {
		return []schema.Channel{{Name: "speed", Priority: priority}, {Name: "kept", Priority: schema.Normal}}
	}
	device := f.addDevice("a", listChannels(schema.High)...)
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

func TestRowsOfAReplacedSpoolAreUncertainBetweenAllSamplesOfAnotherRun(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.save(device.encodePending(startMs+1000, startMs+1200))
	f.save(f.replaceSpool(device).startSegment(schema.High, true).encodeTimes(startMs+1020, startMs+1070, startMs+1300))
	newGap := func(fromMs, toMs int64) history.Gap {
		return history.Gap{FromMs: startMs + fromMs, ToMs: startMs + toMs, Reason: history.GapLost, IsUncertain: true}
	}
	f.expectGaps("speed", startMs+1300, newGap(1000, 1020), newGap(1021, 1070), newGap(1071, 1300))
}

// Shore has only the hash of the list, which does not tell whether it had the channel.
func TestRowOfAReplacedSpoolIsUncertainInEachChannelUntilItsListIsKnown(t *testing.T) {
	f := newFixture(t, Options{})
	device, edited := f.addDevice("a"), newTestDevice(t, "b", newTestChannels()[1:])
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	device.getRun().Lists = append(device.getRun().Lists,
		protocol.RunList{FirstIndex: 10, SchemaHash: edited.schema.Hash},
		protocol.RunList{FirstIndex: 11, SchemaHash: device.schema.Hash})
	f.register(device)
	f.save(device.encodePending(startMs+1000, startMs+1000))
	f.nowMs += tickMs
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.replaceSpool(device)
	gap := history.Gap{FromMs: startMs + 1000, ToMs: startMs + 1100, Reason: history.GapLost, IsUncertain: true}
	f.expectGaps("speed", startMs+2000, gap)
	f.register(edited)
	f.expectGaps("speed", startMs+2000)
	f.expectGaps("power", startMs+2000, gap)
}

func TestEstimatedTimesOfAReplacedSpoolMarkNoRegularSamplesOfAnEarlierRun(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addDevice("a")
	// The timestamps lead cluster time by 1 s.
	f.save(first.startSegment(schema.High, false).encodeRange(startMs, startMs+1000)...)
	second := first.restart(t, newTestChannels())
	second.getRun().FirstIndex, second.getRun().Lists[0].FirstIndex = 10, 10
	f.register(second)
	live := second.startSegment(schema.High, false)
	live.parameters.Skip = schema.SkipInterruption
	f.save(live.encodeTimes(startMs + 1500))
	f.replaceSpool(second)
	f.expectGaps("speed", startMs+1500,
		history.Gap{FromMs: startMs + 1000, ToMs: startMs + 1500, Reason: history.GapLost, IsUncertain: true})
}

func TestDestroyedRowsOfAChannelThatHasJustChangedItsLaneAreLost(t *testing.T) {
	f := newFixture(t, Options{})
	listChannels := func(priority schema.Priority) []schema.Channel {
		return []schema.Channel{{Name: "speed"}, {Name: "moved", Priority: priority},
			{Name: "kept", Priority: schema.Low}}
	}
	device, edited := f.addDevice("a", listChannels(schema.Normal)...), f.addDevice("b", listChannels(schema.Low)...)
	f.runLive(device.startSegment(schema.High, false), 1000)
	for _, priority := range []schema.Priority{schema.Normal, schema.Low} {
		f.save(device.startSegment(priority, false).encodeRange(startMs, startMs+1000)...)
	}
	device.getRun().Lists = append(device.getRun().Lists,
		protocol.RunList{FirstIndex: 10, SchemaHash: edited.schema.Hash})
	device.schema, device.register.SchemaHash = edited.schema, edited.schema.Hash
	f.register(device)
	f.runLive(device.startSegment(schema.High, false), 3500)
	next := f.replaceSpoolAndList(device, listChannels(schema.Low))
	f.saveCheckpoint(next)
	resumedMs := f.nowMs
	f.runLive(next.startSegment(schema.Low, false), 1000)
	f.expectGaps("moved", resumedMs,
		history.Gap{FromMs: startMs + 901, ToMs: resumedMs, Reason: history.GapLost, IsUncertain: true})
}

func TestLossOfTheFirstRowWithAFutureTimestampIsAGap(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	const futureMs = startMs + 3_600_000
	f.save(device.encodeLoss(futureMs, futureMs))
	f.save(device.startSegment(schema.High, true).encodeTimes(futureMs + tickMs))
	f.expectGaps("speed", futureMs+1000,
		history.Gap{FromMs: futureMs, ToMs: futureMs + tickMs, Reason: history.GapLost})
}

// The spool has dropped all files of a run, whose last rows had a list that shore has not heard of.
func TestLostRowsOfADroppedRunAreReadByTheListsOfItsChild(t *testing.T) {
	f := newFixture(t, Options{})
	device, edited := f.addDevice("a"), f.addDevice("b", newTestChannels()[2:]...)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.nowMs += 1000
	next := device.restart(t, newTestChannels())
	next.register.Runs = next.register.Runs[1:]
	next.getRun().FirstIndex, next.getRun().Lists = 20, []protocol.RunList{
		{SchemaHash: device.schema.Hash}, {FirstIndex: 10, SchemaHash: edited.schema.Hash},
		{FirstIndex: 20, SchemaHash: device.schema.Hash},
	}
	lost := newExtent(startMs+1000, startMs+1900)
	lost.IsLost, lost.Channels = true, rangeset.Set{{End: 2}}
	next.register.Extents = protocol.Extents{Rows: rangeset.Range{End: 20}, List: []protocol.Extent{lost}}
	f.register(next)
	f.runLive(next.startSegment(schema.High, false), 1000)
	f.expectGaps("power", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 2000, Reason: history.GapLost})
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 2000})
}
