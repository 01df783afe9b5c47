package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// decimatedFrameMs is below the gap threshold of the test channels, so only positions reveal the skipped rows.
const decimatedFrameMs = 2 * tickMs

// runDecimated saves the last row of every decimatedFrameMs for durationMs. runLive can continue from it.
func (f *fixture) runDecimated(segment *testSegment, durationMs int64) {
	f.t.Helper()
	segment.parameters.Decimated = true
	for endMs := f.nowMs + durationMs; f.nowMs < endMs; {
		f.nowMs += decimatedFrameMs
		f.save(segment.encodeTimes(f.nowMs - tickMs))
	}
	segment.parameters.Decimated = false
}

func (f *fixture) readWindow(fromMs int64, length time.Duration) history.Window {
	f.t.Helper()
	query := history.Query{Device: "a", Channels: []string{"speed"}, FromMs: fromMs, ToMs: fromMs + 1}
	return expect.Must(f.site.ReadWindows(f.t.Context(), query, calendar.Grid{Length: length}))[0].Windows[0]
}

// measureGaps returns the length of the gaps of a/speed by reason.
func (f *fixture) measureGaps(fromMs, toMs int64) map[history.GapReason]int64 {
	f.t.Helper()
	lengthsMs := map[history.GapReason]int64{}
	_, gaps := f.readHistory("a", "speed", fromMs, toMs)
	for _, gap := range gaps {
		lengthsMs[gap.Reason] += gap.ToMs - gap.FromMs
	}
	return lengthsMs
}

func (f *fixture) expectNothingMissing() {
	f.t.Helper()
	missing := f.site.listMissingTimes(f.site.deviceByName["a"], &newTestChannels()[0])
	// Only the label of the time before the first registration remains.
	expect.Equal(f.t, "missing times", missing,
		[]history.MissingTimes{{FirstMs: 1, LastMs: startMs - 1, IsUncertain: true, IsLabel: true}})
}

// encodeLoss reports the rows from firstMs to lastMs, inclusive.
func (d *testDevice) encodeLoss(firstMs, lastMs int64) protocol.Message {
	if d.hasRuns() {
		lost := newExtent(firstMs, lastMs)
		lost.IsLost = true
		return d.encodeControl(&protocol.Extents{List: []protocol.Extent{lost}})
	}
	return d.encodeControl(&protocol.LostRange{
		FromMs: firstMs, ToMs: lastMs,
		Start: protocol.RowPosition{BootCount: d.register.BootCount, Index: getRowIndex(firstMs)},
		End:   protocol.RowPosition{BootCount: d.register.BootCount, Index: getRowIndex(lastMs) + 1},
	})
}

func TestSkippedRowsArePendingUntilBackfillBringsThem(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 2000)
	f.runLive(live, 597_000)
	backfill := device.startSegment(schema.High, true)
	for backfilledMs := int64(0); backfilledMs <= 2000; backfilledMs += 1000 {
		f.restoreSnapshot(f.takeSnapshot())
		// Each of the live samples that bound the skipped rows holds for 1 ms.
		pendingMs := (2000 - backfilledMs) / decimatedFrameMs * (decimatedFrameMs - 1)
		expect.Equal(t, "pending milliseconds", f.measureGaps(startMs, f.nowMs)[history.GapPending], pendingMs)
		for _, length := range []time.Duration{time.Minute, history.RollupLength} {
			lengthMs := length.Milliseconds()
			expect.Equal(t, "completeness of "+length.String(), f.readWindow(startMs, length).Completeness,
				float64(lengthMs-pendingMs)/float64(lengthMs))
		}
		f.expectCompleteHistory(startMs, startMs+900+backfilledMs, 0.02)
		f.save(backfill.encodeRange(startMs+1000+backfilledMs, startMs+min(2000+backfilledMs, 3000))...)
	}
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
	f.expectNothingMissing()
}

func TestMeanHoldsNoSampleAcrossSkippedRows(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a", schema.Channel{Name: "speed"}).startSegment(schema.High, false)
	saveReading := func(timeMs int64, number float64) {
		rows := schema.RowTable{Width: 1}
		qualities, values := rows.AppendRow(timeMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
		f.nowMs = timeMs
		f.save(live.encodeRows(&rows))
	}
	saveReading(startMs, 1000)
	live.parameters.Decimated = true
	saveReading(startMs+501, 0)
	live.parameters.Decimated = false
	saveReading(startMs+1000, 0)
	window := f.readWindow(startMs, time.Second)
	expect.Equal(t, "completeness", window.Completeness, 0.5)
	expect.Equal(t, "mean", window.Mean.Value, 2.0)
}

func TestSlowChannelIsPendingOnlyInTheFrameOfItsSample(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{{Name: "speed"}, {Name: "slow", Interval: time.Minute}}
	live := f.addDevice("a", channels...).startSegment(schema.High, false)
	f.save(live.encodeTimes(startMs))
	live.parameters.Decimated = true
	for f.nowMs < startMs+59_000 {
		f.nowMs += 1000
		rows := schema.RowTable{Width: 2}
		qualities, _ := rows.AppendRow(f.nowMs)
		qualities[0] = schema.Good
		f.save(live.encodeRows(&rows))
	}
	f.nowMs += 1000
	f.save(live.encodeTimes(f.nowMs))
	_, gaps := f.readHistory("a", "slow", startMs, f.nowMs)
	expect.Equal(t, "gaps", gaps, []history.Gap{{FromMs: f.nowMs - 1000, ToMs: f.nowMs, Reason: history.GapPending}})
}

func TestManyPendingRangesStayExact(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	var startsMs []int64
	for index := range int64(200) {
		f.runLive(live, 1000+index%7*tickMs)
		startsMs = append(startsMs, f.nowMs)
		f.runDecimated(live, 1000)
	}
	backfill := device.startSegment(schema.High, true)
	for _, fromMs := range startsMs {
		expect.Equal(t, "pending milliseconds", f.measureGaps(fromMs, fromMs+900)[history.GapPending], int64(896))
		f.save(backfill.encodeRange(fromMs, fromMs+1000)...)
	}
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
}

func TestSampleThatWasBackfilledBeforeItBecameLiveIsNotPending(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.nowMs += 1000
	f.save(device.startSegment(schema.High, true).encodeRange(f.nowMs-1000, f.nowMs)...)
	f.restoreSnapshot(f.takeSnapshot())
	live.parameters.Decimated = true
	f.save(live.encodeTimes(f.nowMs - tickMs))
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
}

func TestRefusedTimestampIsNoNeighbourOfPendingRows(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 2000)
	backfill := device.startSegment(schema.High, true)
	backfill.nextRows = schema.FrameRows{IsStated: true, Start: 10, End: 11}
	f.save(backfill.encodeTagged(protocol.RowTag{Index: 10}, startMs+2900))
	expect.Equal(t, "pending milliseconds", f.measureGaps(startMs, f.nowMs)[history.GapPending], int64(1990))
}

// encodeTagged returns the first frame of a backfill segment, with one row.
func (s *testSegment) encodeTagged(tag protocol.RowTag, timeMs int64) protocol.Message {
	message := s.encodeTimes(timeMs)
	frame := message.Payload[len(s.header.Append(nil)):]
	s.header.TimestampScope = 1
	message.Payload = append(protocol.AppendRowTags(s.header.Append(nil), []protocol.RowTag{tag}), frame...)
	return message
}

func TestSavedRowIsNotStoredAgainWithAnEstimatedTime(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	for _, index := range []uint64{3, 10} {
		backfill := device.startSegment(schema.High, true)
		backfill.nextRows = schema.FrameRows{IsStated: true, Start: index, End: index + 1}
		f.save(backfill.encodeTagged(protocol.RowTag{Index: index, IsTimeEstimated: true}, startMs+int64(index)))
	}
	samples, _ := f.readHistory("a", "speed", startMs+1, startMs+tickMs)
	expect.Equal(t, "sample count", len(samples), 1)
	expect.Equal(t, "time", samples[0].TimeMs, startMs+10)
}

func TestSkippedRowsThatTheSpoolDroppedStayMissing(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 2000)
	f.save(device.encodeLoss(startMs+1000, startMs+1900), device.encodePending(startMs+2000, startMs+2900))
	expect.Equal(t, "gaps before backfill", f.measureGaps(startMs, f.nowMs),
		map[history.GapReason]int64{history.GapLost: 896, history.GapPending: 896})
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+2000, f.nowMs)...)
	// The gap extends to the first sample after the lost rows.
	expect.Equal(t, "gaps after backfill", f.measureGaps(startMs, f.nowMs),
		map[history.GapReason]int64{history.GapLost: 896})
}

func TestSkippedRowsOfAReplacedSpoolAreLostUntilTheyArrive(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addDevice("a")
	live := first.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 2000)
	endMs := f.nowMs
	// The name is free once its owner has been silent while others have sent.
	replaceOwner := func(device *testDevice) {
		for f.register(device).Status != protocol.Accepted {
			f.nowMs += 1000
		}
	}
	expectGaps := func(expected history.GapReason) {
		t.Helper()
		f.restoreSnapshot(f.takeSnapshot())
		expect.Equal(t, "gaps", f.measureGaps(startMs, endMs-tickMs), map[history.GapReason]int64{expected: 1990})
	}
	f.replaceSpool(first)
	expectGaps(history.GapLost)
	returned := first.restart(t, newTestChannels())
	returned.incarnation = 3
	returned.getRun().FirstIndex = 30
	replaceOwner(returned)
	expectGaps(history.GapPending)
	backfill := returned.startSegment(schema.High, true)
	backfill.header.BootCount = 1
	f.save(backfill.encodeRange(startMs+1000, endMs)...)
	f.expectCompleteHistory(startMs, endMs, 0.02)
}

func TestSkippedRowsThatAPowerLossTookAreLost(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 2000)
	restarted := device.restart(t, newTestChannels())
	restarted.getRun().FirstIndex, restarted.getRun().ParentEnd = 20, protocol.RunInterrupted
	f.register(restarted)
	backfill := restarted.startSegment(schema.High, true)
	backfill.header.BootCount = 1
	f.save(backfill.encodeRange(startMs+1000, startMs+2000)...)
	f.save(restarted.encodeControl(&protocol.Checkpoint{BootCount: 2, EndIndex: 20}))
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapLost: 995})
}

func TestOutageIsPendingAfterARestartWithASlowClock(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.advance(60_000)
	// The channel has another priority after the restart.
	channels := newTestChannels()
	channels[0].Priority = schema.Low
	restarted := device.restart(t, channels)
	restarted.register.Extents.List = []protocol.Extent{newExtent(startMs+1000, f.nowMs-tickMs)}
	f.register(restarted)
	live := restarted.startSegment(schema.High, false)
	live.parameters.Skip = schema.SkipInterruption
	live.nextRows = schema.FrameRows{IsStated: true, Start: 611, End: 611}
	f.save(live.encodeTimes(startMs - 100_000))
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapPending: 60_000})
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+1000, startMs+31_000)...)
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapPending: 30_099})
}

func TestRowsThatFollowAResumedSampleAreNotLostWithThoseBeforeIt(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.nowMs += 2000
	live.parameters.Skip = schema.SkipInterruption
	f.save(live.encodeRange(startMs+2000, f.nowMs)...)
	f.save(device.encodeLoss(startMs+1000, f.nowMs-tickMs))
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapLost: 1000})
}

func TestLossOfOneDeviceLeavesAnotherComplete(t *testing.T) {
	f := newFixture(t, Options{})
	device, other := f.addDevice("a"), f.addDevice("b")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.save(other.encodeLoss(startMs, startMs+500))
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
	_, gaps := f.readHistory("b", "speed", startMs, startMs+501)
	expect.Equal(t, "gaps", gaps, []history.Gap{{FromMs: startMs, ToMs: startMs + 501, Reason: history.GapLost}})
}

func TestDamagedRowsMakeNoDeliveredRowLost(t *testing.T) {
	for _, damagedCount := range []int64{9, 100} {
		f := newFixture(t, Options{})
		device := f.addDevice("a")
		live := device.startSegment(schema.High, false)
		f.runLive(live, 1000)
		f.runAfterSkip(live, 590_000)
		for count := range damagedCount {
			f.save(device.encodeLoss(startMs+(count+1)*5000, startMs+(count+1)*5000))
		}
		backfill, fromMs := device.startSegment(schema.High, true), int64(startMs+1000)
		for count := range damagedCount {
			f.save(backfill.encodeRange(fromMs, startMs+(count+1)*5000)...)
			fromMs = startMs + (count+1)*5000 + tickMs
		}
		f.save(backfill.encodeRange(fromMs, f.nowMs)...)
		f.restoreSnapshot(f.takeSnapshot())
		expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs),
			map[history.GapReason]int64{history.GapLost: damagedCount * 100})
	}
}

func TestLossIsAGapBeforeAnyLaterFrameAndBeforeTheFirstSample(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.advance(10_000)
	f.save(device.encodeLoss(startMs, startMs+4900))
	expect.Equal(t, "lost milliseconds", f.measureGaps(startMs-5000, f.nowMs)[history.GapLost], int64(4901))
	f.runAfterSkip(device.startSegment(schema.High, false), 0)
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+5000, f.nowMs)...)
	expect.Equal(t, "gaps", f.measureGaps(startMs-5000, f.nowMs),
		map[history.GapReason]int64{history.GapNoData: 5000, history.GapLost: 5000})
}

// runAfterSkip leaves out the rows of skippedMs, and saves the next one in a frame that states the skip.
func (f *fixture) runAfterSkip(segment *testSegment, skippedMs int64) {
	f.t.Helper()
	f.nowMs += skippedMs + tickMs
	segment.parameters.Skip = schema.SkipInterruption
	if end := getRowIndex(f.nowMs); segment.parameters.Omissions.IsStated {
		// The sample that a lane resumes with precedes the frame's rows.
		segment.nextRows = schema.FrameRows{IsStated: true, Start: end, End: end}
	}
	f.save(segment.encodeTimes(f.nowMs - tickMs))
	segment.parameters.Skip = schema.SkipNone
}

func TestRowsOfAShortInterruptionArePending(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runAfterSkip(live, tickMs)
	f.runLive(live, 1000)
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapPending: 199})
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+1000, startMs+1200)...)
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
}

func TestRowsBeforeTheFirstLiveSampleArePending(t *testing.T) {
	for _, laterRunCount := range []int{0, 40} {
		f := newFixture(t, Options{})
		device := f.addDevice("a")
		live, backfill := device.startSegment(schema.High, false), device.startSegment(schema.High, true)
		f.runAfterSkip(live, 2000)
		for range laterRunCount {
			f.runLive(live, 500)
			f.runDecimated(live, 400)
		}
		f.restoreSnapshot(f.takeSnapshot())
		expect.Equal(t, "gaps before backfill", f.measureGaps(startMs-5000, startMs+2000),
			map[history.GapReason]int64{history.GapPending: 7000})
		f.save(backfill.encodeRange(startMs, startMs+1900)...)
		expect.Equal(t, "gaps during backfill", f.measureGaps(startMs-5000, startMs+2001),
			map[history.GapReason]int64{history.GapNoData: 5000, history.GapPending: 199})
		f.save(backfill.encodeRange(startMs+1900, f.nowMs)...)
		f.expectCompleteHistory(startMs, f.nowMs, 0.02)
		f.expectNothingMissing()
	}
}

func TestRowsAfterTheFirstLiveSampleOfTheSameFrameArePendingAtOnce(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	f.nowMs += 300
	live.parameters.Skip, live.parameters.Decimated = schema.SkipInterruption, true
	f.save(live.encodeTimes(startMs, startMs+200))
	expect.Equal(t, "gaps", f.measureGaps(startMs, startMs+201), map[history.GapReason]int64{history.GapPending: 199})
}

func TestShortHoleInsideALostRangeIsAGapWithoutAnInterval(t *testing.T) {
	for _, isLossReportedFirst := range []bool{false, true} {
		f := newFixture(t, Options{})
		device := f.addDevice("a", schema.Channel{Name: "speed"})
		live := device.startSegment(schema.High, false)
		reportLoss := func() {
			f.save(device.encodeLoss(startMs, startMs+2000))
			f.restoreSnapshot(f.takeSnapshot())
		}
		f.runLive(live, 1000)
		if isLossReportedFirst {
			reportLoss()
		}
		f.runAfterSkip(live, tickMs)
		f.runLive(live, 2000)
		if !isLossReportedFirst {
			reportLoss()
		}
		expect.Equal(t, "gaps", f.measureGaps(startMs, startMs+2000), map[history.GapReason]int64{history.GapLost: 199})
		expect.Equal(t, "completeness", f.readWindow(startMs, 2*time.Second).Completeness, 1801.0/2000)
	}
}

func TestRowsBeforeALostRangeCountOnceTheyAreBackfilled(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 3000)
	f.save(device.encodeLoss(startMs+3000, startMs+3500))
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "completeness before backfill", f.readWindow(startMs+1000, time.Second).Completeness, 0.005)
	backfill := device.startSegment(schema.High, true)
	f.save(backfill.encodeRange(startMs+1000, startMs+3000)...)
	f.save(backfill.encodeRange(startMs+3600, f.nowMs)...)
	f.expectCompleteHistory(startMs, startMs+2900, 0.02)
	f.expectCompleteHistory(startMs+3600, f.nowMs, 0.02)
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapLost: 498})
}

func TestBackfillThatPrecedesTheReportOfALossDoesNotClearIt(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a", schema.Channel{Name: "speed"})
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.runDecimated(live, 3000)
	backfill := device.startSegment(schema.High, true)
	f.save(backfill.encodeRange(startMs+1000, startMs+2000)...)
	backfill.parameters.Skip = schema.SkipInterruption
	f.save(backfill.encodeTimes(startMs + 3000))
	backfill.parameters.Skip = schema.SkipNone
	f.save(backfill.encodeRange(startMs+3100, f.nowMs)...)
	f.save(device.encodeLoss(startMs+2000, startMs+2900))
	expect.Equal(t, "gaps", f.measureGaps(startMs, f.nowMs), map[history.GapReason]int64{history.GapLost: 896})
}

func TestNoSampleHoldsAcrossAnUncleanRestart(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{{Name: "speed"}, {Name: "slow", Interval: time.Minute}}
	device := f.addDevice("a", channels...)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.nowMs += 500
	device = device.restart(t, channels)
	f.register(device)
	f.save(device.encodeControl(&protocol.Restart{FirstMs: f.nowMs}),
		device.encodeControl(&protocol.Checkpoint{BootCount: 2, EndIndex: getRowIndex(f.nowMs)}))
	f.runLive(device.startSegment(schema.High, false), 1000)
	_, gaps := f.readHistory("a", "speed", startMs, f.nowMs)
	expect.Equal(t, "gaps", gaps, []history.Gap{{FromMs: startMs + 901, ToMs: startMs + 1500}})
	expect.Equal(t, "completeness", f.readWindow(startMs, 2*time.Second).Completeness, 1401.0/2000)
	_, gaps = f.readHistory("a", "slow", startMs, f.nowMs)
	expect.Equal(t, "gaps of a channel that was not due", gaps, nil)
}

func TestAllThatAChannelSkippedIsPendingIfItResumesInALaterFrame(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{{Name: "speed"}, {Name: "slow", Interval: time.Second}}
	live := f.addDevice("a", channels...).startSegment(schema.High, false)
	f.save(live.encodeTimes(startMs))
	f.nowMs += 1300
	live.parameters.Skip = schema.SkipInterruption
	for column := range 2 {
		rows := schema.RowTable{Width: 2}
		qualities, _ := rows.AppendRow(startMs + 1200 + int64(column))
		qualities[column] = schema.Good
		live.nextRows = schema.FrameRows{IsStated: true, Start: 14, End: 14, LacksSamples: column == 0}
		f.save(live.encodeRows(&rows))
	}
	_, gaps := f.readHistory("a", "slow", startMs, startMs+1201)
	expected := history.Gap{FromMs: startMs + 1, ToMs: startMs + 1201, Reason: history.GapPending}
	expect.Equal(t, "gaps", gaps, []history.Gap{expected})
}

func TestRestartCountsInAnEpochThatKnowsNoEarlierIncarnation(t *testing.T) {
	f := newFixture(t, Options{})
	channels := []schema.Channel{{Name: "speed"}}
	device := newTestDevice(t, "a", channels).restart(t, channels)
	f.register(device)
	f.advance(2000)
	f.save(device.encodeControl(&protocol.Restart{FirstMs: startMs + 500}))
	f.save(device.startSegment(schema.High, true).encodeTimes(startMs, startMs+500))
	expect.Equal(t, "gaps", f.measureGaps(startMs, startMs+500), map[history.GapReason]int64{history.GapNoData: 499})
}
