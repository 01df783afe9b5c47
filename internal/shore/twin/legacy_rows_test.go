package twin

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newReleasedFixture returns a fixture whose log is that of 23608a3. When the test ends, device "a" is upgraded, which
// must not change a gap that is not pending.
func newReleasedFixture(t *testing.T) *fixture {
	f := newFixture(t, Options{})
	f.isReleased = true
	t.Cleanup(f.expectUpgradeKeepsGaps)
	return f
}

func (f *fixture) expectUpgradeKeepsGaps() {
	device := f.site.deviceByName["a"]
	listGaps := func() (gaps []history.Gap) {
		query := history.Query{Device: "a", FromMs: startMs - hourMs, ToMs: f.nowMs}
		for _, channel := range device.info.Schema.Channels {
			query.Channels = append(query.Channels, channel.Name)
		}
		expect.NoError(f.t, f.site.ReadHistory(context.Background(), query, func(page history.Page) error {
			gaps = append(gaps, page.Gaps...)
			return nil
		}))
		return slices.DeleteFunc(
			gaps,
			func(gap history.Gap) bool { return gap.Reason != history.GapLost && !gap.IsUncertain },
		)
	}
	expected, owner := listGaps(), device.owner
	upgraded := newLegacyDevice(f.t, "a", device.info.Schema.Channels)
	upgraded.incarnation, upgraded.register.BootCount = owner.incarnation+1, owner.BootCount+1
	upgraded.register.Runs = []protocol.Run{
		{ID: protocol.DeriveRunID(owner.InstallationID, owner.BootCount, owner.BootNonce), Number: owner.BootCount},
	}
	upgraded.beginRun()
	upgraded.getRun().FirstIndex = 1 << 20
	upgraded.register.Extents.Rows.End = 1 << 20
	expect.Equal(f.t, "status", f.register(upgraded).Status, protocol.Accepted)
	f.restoreSnapshot(f.takeSnapshot())
	actual := listGaps()
	// The upgraded device has no pending row, so a gap can absorb the last tick before one that was pending.
	for index := range min(len(actual), len(expected)) {
		if excessMs := actual[index].ToMs - expected[index].ToMs; 0 < excessMs && excessMs < 2*tickMs {
			actual[index].ToMs -= excessMs
		}
	}
	expect.Equal(f.t, "gaps after the upgrade", actual, expected)
}

func TestLegacyLostRowsFollowTheSamplesOfAnOvertakenFrame(t *testing.T) {
	for _, isDecimated := range []bool{false, true} {
		f := newReleasedFixture(t)
		channels := []schema.Channel{{Name: "speed"}}
		first := f.addDevice("a", channels...)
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

func TestLegacyEvictedRefusedRowsAreLostOnlyIfAllFollowTheCheckpoint(t *testing.T) {
	locate := func(index uint64) protocol.RowPosition { return protocol.RowPosition{BootCount: 1, Index: index} }
	for firstIndex, expected := range map[uint64]history.Gap{5: {IsUncertain: true}, 10: {Reason: history.GapLost}} {
		f := newReleasedFixture(t)
		device := f.addDevice("a")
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

func TestLegacyTimeBeforeALossWithoutAFirstTimeIsUncertain(t *testing.T) {
	f := newReleasedFixture(t)
	device := f.addDevice("a")
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: startMs + 8900, ToMs: startMs + 8900, End: protocol.RowPosition{BootCount: 1, Index: 90},
	}))
	f.runAfterSkip(device.startSegment(schema.High, false), 9000)
	f.expectGaps("speed", startMs+9000, history.Gap{FromMs: startMs, ToMs: startMs + 8900, IsUncertain: true},
		history.Gap{FromMs: startMs + 8900, ToMs: startMs + 9000, Reason: history.GapLost})
}

func TestLegacyEveryLossBeforeTheFirstSampleOutlastsALaterReportFromPositionZero(t *testing.T) {
	f := newReleasedFixture(t)
	device := f.addDevice("a")
	for range 200 {
		f.nowMs += 1000
		f.save(device.encodeLoss(f.nowMs-1000, f.nowMs-tickMs))
	}
	firstMs := f.nowMs
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.saveCheckpoint(device)
	f.nowMs += 1000
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: f.nowMs - 1000, ToMs: f.nowMs, End: protocol.RowPosition{BootCount: 1, Index: getRowIndex(f.nowMs)},
	}))
	f.expectGaps("speed", firstMs, history.Gap{FromMs: startMs, ToMs: firstMs, Reason: history.GapLost})
}

func TestLegacyLossBeforeAListEditDoesNotExplainALaterPause(t *testing.T) {
	f := newReleasedFixture(t)
	first := f.addDevice("a")
	f.runLive(first.startSegment(schema.High, false), 1000)
	f.nowMs += 20_000
	second := first.restart(t, newTestChannels()[:1])
	f.register(second)
	f.runLive(second.startSegment(schema.High, false), 1000)
	f.save(second.encodeControl(&protocol.LostRange{
		FromMs: startMs + 1000, ToMs: startMs + 1900, Start: protocol.RowPosition{BootCount: 1, Index: 10},
		End: protocol.RowPosition{BootCount: 2, Index: 20},
	}))
	f.save(second.startSegment(schema.High, true).encodeRange(startMs+2000, startMs+3000)...)
	f.saveCheckpoint(second)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 901, ToMs: startMs + 2000, Reason: history.GapLost},
		history.Gap{FromMs: startMs + 3000, ToMs: startMs + 21_000})
}

func TestLegacyLostRowOfAMovedChannelFollowsTheBackfillOfItsFormerLane(t *testing.T) {
	f := newReleasedFixture(t)
	first := f.addDevice("a", schema.Channel{Name: "speed"})
	f.runLive(first.startSegment(schema.High, false), 1000)
	f.nowMs += 600
	second := first.restart(t, []schema.Channel{{Name: "speed", Priority: schema.Low}})
	f.register(second)
	f.runLive(second.startSegment(schema.Low, false), 1000)
	first.incarnation, first.segmentCount = second.incarnation, 10
	f.save(first.startSegment(schema.High, true).encodeRange(startMs+1000, startMs+1500)...)
	f.save(second.encodeLoss(startMs+1500, startMs+2000))
	f.saveCheckpoint(second)
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 1401, ToMs: startMs + 1600, Reason: history.GapLost})
}

func TestLegacyChannelOfAnIntermediateStartHasTheGapsOfItsLane(t *testing.T) {
	f := newReleasedFixture(t)
	first := f.addDevice("a")
	f.runLive(first.startSegment(schema.High, false), 1000)
	second := first.restart(t, append(newTestChannels(), schema.Channel{Name: "added"}))
	f.register(second)
	third := second.restart(t, newTestChannels())
	third.register.StartTimes.EarlierRowsLastMs = startMs + 19_900
	f.nowMs += 20_000
	f.register(third)
	f.save(third.encodeControl(&protocol.Checkpoint{BootCount: 1, EndIndex: 10, TimeMs: startMs}))
	expect.Equal(t, "reason before a frame", f.getGapReason("added", startMs+10_000), history.GapPending)
	live := third.startSegment(schema.High, false)
	live.parameters.Skip = schema.SkipInterruption
	f.save(live.encodeTimes(f.nowMs))
	expect.Equal(t, "reason after a frame", f.getGapReason("added", startMs+10_000), history.GapPending)
	f.save(third.encodeControl(&protocol.LostRange{
		FromMs: startMs + 1000, ToMs: f.nowMs - tickMs, Start: protocol.RowPosition{BootCount: 1, Index: 10},
		End: protocol.RowPosition{BootCount: 3, Index: getRowIndex(f.nowMs)},
	}), third.encodeControl(&protocol.Checkpoint{BootCount: 3, EndIndex: getRowIndex(f.nowMs), TimeMs: f.nowMs}))
	expect.Equal(t, "reason after the loss", f.getGapReason("added", startMs+10_000), history.GapLost)
	// Further ranges move the lost one to the Store.
	f.nowMs, live.parameters.Skip = f.nowMs+tickMs, schema.SkipNone
	for range 40 {
		f.runLive(live, 1000)
		f.runAfterSkip(live, tickMs)
	}
	expect.Equal(t, "stored reason", f.getGapReason("added", startMs+10_000), history.GapLost)
	expect.Equal(t, "reason in the last start", f.getGapReason("added", startMs+30_000), history.GapNoData)
}

func TestLegacyChannelOfAnIntermediateStartIsLostBeforeItsFirstBackfill(t *testing.T) {
	f := newReleasedFixture(t)
	first := f.addDevice("a")
	f.runLive(first.startSegment(schema.High, false), 1000)
	second := first.restart(t, append(newTestChannels(), schema.Channel{Name: "added"}))
	f.register(second)
	third := second.restart(t, newTestChannels())
	f.nowMs += 20_000
	f.register(third)
	f.save(third.startSegment(schema.High, false).encodeTimes(f.nowMs))
	second.incarnation, second.segmentCount = third.incarnation, 10
	backfill := second.startSegment(schema.High, true)
	backfill.parameters.Skip = schema.SkipInterruption
	f.save(backfill.encodeTimes(startMs + 15_000))
	expect.Equal(t, "reason", f.getGapReason("added", startMs+10_000), history.GapLost)
}

func TestLegacyRowsAroundARestartArePendingOnBothSidesIfTheClockSteppedBack(t *testing.T) {
	for _, hasSteppedBack := range []bool{false, true} {
		f := newReleasedFixture(t)
		device := f.addDevice("a")
		f.runLive(device.startSegment(schema.High, false), 2000)
		f.nowMs += 3000
		restarted := device.restart(t, newTestChannels())
		times := &restarted.register.StartTimes
		times.EarlierRowsLastMs, times.FirstRowMs = startMs+2400, startMs+2500
		if hasSteppedBack {
			times.EarlierRowsLastMs, times.FirstRowMs = startMs+3550, startMs+1450
		}
		f.register(restarted)
		f.restoreSnapshot(f.takeSnapshot())
		live := restarted.startSegment(schema.High, false)
		live.parameters.Skip = schema.SkipInterruption
		live.nextRows = schema.FrameRows{IsStated: true, Start: 30, End: 30}
		f.save(live.encodeTimes(startMs + 3000))
		live.parameters.Skip = schema.SkipNone
		f.save(live.encodeRange(startMs+3000+tickMs, f.nowMs)...)
		f.restoreSnapshot(f.takeSnapshot())
		for offsetMs, expected := range map[int64]bool{
			1350: false, 1450: hasSteppedBack, 2500: true, 3550: hasSteppedBack, 3650: false,
		} {
			if f.isPending(startMs+offsetMs) != expected {
				t.Errorf("hasSteppedBack = %v: whether %d ms is pending is not %v", hasSteppedBack, offsetMs, expected)
			}
		}
	}
}

func TestLegacyRowsBeforeASampleThatSteppedBackArePending(t *testing.T) {
	f := newReleasedFixture(t)
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 10_000)
	live := device.startSegment(schema.High, false)
	live.parameters.Skip = schema.SkipInterruption
	live.nextRows = schema.FrameRows{IsStated: true, Start: 103, End: 103}
	f.save(live.encodeTimes(startMs + 5050))
	expect.Equal(t, "whether the rows before the sample are pending", f.isPending(startMs+4850), true)
	expect.Equal(t, "whether much earlier rows are pending", f.isPending(startMs+1850), false)
}

func TestLegacyLostRowBetweenRefusedTimestampsIsAGap(t *testing.T) {
	const refusedMs = startMs - 60_000
	f := newReleasedFixture(t)
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runAfterSkip(live, 3*tickMs)
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: refusedMs + 1, ToMs: refusedMs + 2*tickMs - 1,
		Start: protocol.RowPosition{BootCount: 1, Index: 11}, End: protocol.RowPosition{BootCount: 1, Index: 12},
	}))
	for index := uint64(10); index <= 12; index += 2 {
		backfill := device.startSegment(schema.High, true)
		backfill.nextRows = schema.FrameRows{IsStated: true, Start: index, End: index + 1}
		f.save(backfill.encodeTagged(protocol.RowTag{Index: index}, refusedMs+int64(index-10)*tickMs))
	}
	expect.Equal(t, "gaps", f.measureGaps(refusedMs, refusedMs+2*tickMs),
		map[history.GapReason]int64{history.GapLost: 199})
}

func TestLegacyRowsBetweenTheLastFrameAndAReportedLossArePending(t *testing.T) {
	for _, hasFrameAfterLoss := range []bool{false, true} {
		f := newReleasedFixture(t)
		device := f.addDevice("a")
		live := device.startSegment(schema.High, false)
		f.runLive(live, 1000)
		f.nowMs += 3000
		f.save(device.encodeLoss(startMs+1901, f.nowMs-tickMs))
		if hasFrameAfterLoss {
			f.runAfterSkip(live, 0)
		}
		_, gaps := f.readHistory("a", "speed", startMs, startMs+3900)
		expect.Equal(t, "gaps", gaps, []history.Gap{
			{FromMs: startMs + 901, ToMs: startMs + 1901, Reason: history.GapPending},
			{FromMs: startMs + 1901, ToMs: startMs + 3900, Reason: history.GapLost},
		})
		steps := expect.Must(f.site.ReadSteps(t.Context(), "a", []string{"speed"},
			history.StepQuery{
				Statistic: history.StatisticSample, StartMs: startMs + 1500, StepMs: tickMs, StepCount: 1,
				MayDecode: true,
			}))
		expect.Equal(t, "incomplete channels", steps.IncompleteChannels, []int{0})
	}
}

func TestLegacyLostFrameThatOmitsOnlyRefusedSamplesHasNoGapBetweenRegularOnes(t *testing.T) {
	f := newReleasedFixture(t)
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.nowMs += 600
	live.nextRows = schema.FrameRows{IsStated: true, Start: 10, End: 16, LacksSamples: true}
	f.save(live.encodeTimes(startMs+1000, startMs+1100, startMs+1400, startMs+1500))
	f.save(device.encodeLoss(startMs+1000, startMs+1500))
	f.restoreSnapshot(f.takeSnapshot())
	_, gaps := f.readHistory("a", "speed", startMs, startMs+1500)
	expect.Equal(t, "gaps", gaps, []history.Gap{
		{FromMs: startMs + 1101, ToMs: startMs + 1400, Reason: history.GapLost},
	})
}

func TestLegacyLostRowsEndWhereAClockThatSteppedBackHasSamplesAgain(t *testing.T) {
	f := newReleasedFixture(t)
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.nowMs += 1000
	live := device.startSegment(schema.High, false)
	live.parameters.Skip, live.nextRows = schema.SkipInterruption, schema.FrameRows{IsStated: true, Start: 40, End: 40}
	f.save(live.encodeTimes(startMs-1000), device.encodeLoss(startMs+1000, startMs+1400))
	backfill := device.startSegment(schema.High, true)
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 15, End: 35}
	f.save(backfill.encodeTimes(startMs - 1000))
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 35, End: 40}
	f.save(backfill.encodeRange(startMs+1500, f.nowMs)...)
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapLost: 599})
}

func TestLegacySavedRowsOfALossReportGiveASlowChannelNoGap(t *testing.T) {
	f := newReleasedFixture(t)
	device, live := f.addSlowChannelDevice()
	f.nowMs += 10_000
	f.save(live.encodeFirstColumn(startMs+tickMs, f.nowMs))
	f.runLive(live, 1000)
	f.runAfterSkip(live, tickMs)
	// After a rollback, the report ends at the newest live time, and backfill can have passed that.
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: startMs + 2000, ToMs: startMs + 3000, Start: protocol.RowPosition{BootCount: 1, Index: 20},
		End: protocol.RowPosition{BootCount: 1, Index: 111},
	}))
	_, gaps := f.readHistory("a", "slow", startMs, startMs+10_000)
	expect.Equal(t, "gaps", gaps, nil)
}

func TestLegacySubrangeIgnoresALossReportThatHoldsSamplesAfterManySpans(t *testing.T) {
	f := newReleasedFixture(t)
	device, live := f.addSlowChannelDevice()
	f.nowMs += 200_000
	for timeMs := int64(startMs + 2*tickMs); timeMs < startMs+2000; timeMs += tickMs {
		live = device.startSegment(schema.High, false)
		f.save(live.encodeFirstColumn(timeMs, timeMs+tickMs))
	}
	f.save(live.encodeRange(startMs+2000, f.nowMs)...)
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: startMs + tickMs, ToMs: f.nowMs, Start: protocol.RowPosition{BootCount: 1, Index: 1},
		End: protocol.RowPosition{BootCount: 1, Index: getRowIndex(f.nowMs)},
	}))
	_, gaps := f.readHistory("a", "slow", startMs+100_000, startMs+101_000)
	expect.Equal(t, "gaps", gaps, nil)
}

// The second release wrote the file. Its lane was decimated from 1 to 3 s and skipped the rows from 4 to 5.9 s. The
// rows up to 1.9 s are lost, and those from 2 to 2.3 s backfilled.
func TestGapsOfTheSecondReleaseLastUntilAnUpgradedDeviceFillsThem(t *testing.T) {
	var stored struct {
		Snapshot []byte
		Store    [][2][]byte
		Log      []Input
	}
	expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile("testdata/pending_rows.json")), &stored))
	// That release reads 896 ms as lost. From the log, the gap extends to the samples around the lost rows.
	for usesSnapshot, lostMs := range map[bool]int64{true: 896, false: 1094} {
		f := newFixture(t, Options{})
		if usesSnapshot {
			for _, pair := range stored.Store {
				expect.NoError(t, f.store.DB.Set(pair[0], pair[1], nil))
			}
			f.restoreSnapshot(stored.Snapshot)
			f.index, f.nowMs = f.site.index, f.site.timeMs
		}
		for index := 0; index < len(stored.Log) && !usesSnapshot; index++ {
			f.nowMs = stored.Log[index].TimeMs
			f.save(stored.Log[index].Messages...)
		}
		f.restoreSnapshot(f.takeSnapshot())
		expected := map[history.GapReason]int64{history.GapLost: lostMs, history.GapPending: 3*199 + 1999}
		expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), expected)

		upgraded := newLegacyDevice(t, "a", newTestChannels()).restart(t, newTestChannels())
		upgraded.register.Runs = []protocol.Run{
			{
				ID:     protocol.DeriveRunID(7, 1, 0),
				Number: 1,
				Lists:  []protocol.RunList{{SchemaHash: upgraded.schema.Hash}},
			},
		}
		upgraded.beginRun()
		upgraded.register.Extents.List = []protocol.Extent{
			newExtent(startMs+2400, startMs+2900), newExtent(startMs+4000, startMs+5900),
		}
		f.register(upgraded)
		f.save(upgraded.encodeControl(&protocol.Checkpoint{BootCount: 1, EndIndex: 24}))
		f.runAfterSkip(upgraded.startSegment(schema.High, false), 0)
		// The extents start at the first pending rows, not at the samples before them.
		expected[history.GapPending] -= 2 * 99
		expect.Equal(t, "gaps before backfill", f.measureGaps(startMs, f.nowMs), expected)
		backfill := upgraded.startSegment(schema.High, true)
		backfill.header.BootCount = 1
		f.save(backfill.encodeRange(startMs+2400, startMs+6000)...)
		f.save(upgraded.startSegment(schema.High, true).encodeRange(startMs+6000, f.nowMs)...)
		expect.Equal(t, "gaps after backfill", f.measureGaps(startMs, f.nowMs),
			map[history.GapReason]int64{history.GapLost: lostMs})
	}
}

func TestRowsThatASpoolDroppedBeforeItsUpgradeAreLost(t *testing.T) {
	for bootCount := range uint64(2) {
		f := newFixture(t, Options{})
		f.isReleased = true
		device := f.addDevice("a")
		if bootCount > 0 {
			device = device.restart(t, newTestChannels())
			f.register(device)
		}
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.advance(9000)
		upgraded, count := device.restart(t, newTestChannels()), device.register.BootCount
		upgraded.register.Runs = []protocol.Run{{
			ID: protocol.DeriveRunID(7, count, 1), Number: count, FirstIndex: 80,
			Lists: []protocol.RunList{{FirstIndex: 80, SchemaHash: device.schema.Hash}},
		}}
		upgraded.beginRun()
		lost := newExtent(startMs, startMs+7900)
		lost.IsLost = true
		upgraded.register.Extents.List = []protocol.Extent{lost, newExtent(startMs+8000, f.nowMs-tickMs)}
		f.register(upgraded)
		f.expectGaps("speed", f.nowMs,
			history.Gap{FromMs: startMs + 901, ToMs: startMs + 7901, Reason: history.GapLost},
			history.Gap{FromMs: startMs + 7901, ToMs: f.nowMs, Reason: history.GapPending})
	}
}
