package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newTimedExtent returns the extent of the rows from start up to end, with times that no index implies.
func newTimedExtent(start, end uint64, minMs, maxMs int64) protocol.Extent {
	return protocol.Extent{Start: start, Ends: [...]uint64{end, end, end}, MinMs: minMs, MaxMs: maxMs}
}

// registerAfterCrash registers the next run of device, whose first row has firstIndex, with extents.
func (f *fixture) registerAfterCrash(device *testDevice, firstIndex uint64, extents ...protocol.Extent) *testDevice {
	next := device.restart(f.t, newTestChannels())
	run := next.getRun()
	run.ParentEnd, run.FirstIndex, run.Lists[0].FirstIndex = protocol.RunInterrupted, firstIndex, firstIndex
	next.register.Extents = protocol.Extents{
		Rows: rangeset.Range{End: extents[len(extents)-1].GetRows().End}, List: extents,
	}
	f.register(next)
	return next
}

func TestCrashAfterAFutureTimestampLeavesAnUncertainGapBeforeTheNextRun(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.nowMs += 2000
	f.runLive(live, 1000)
	f.nowMs += 5000
	device = f.registerAfterCrash(device, 41, newTimedExtent(40, 41, startMs+hourMs, startMs+hourMs))
	live = device.startSegment(schema.High, false)
	live.nextRows = schema.FrameRows{IsStated: true, Start: 41, End: 51}
	f.runLive(live, 1000)
	pause := history.Gap{FromMs: startMs + 1000, ToMs: startMs + 3000}
	f.expectGaps("speed", f.nowMs, pause, history.Gap{FromMs: startMs + 4000, ToMs: startMs + 9000, IsUncertain: true})
	f.expectGaps("speed", startMs+2000, history.Gap{FromMs: pause.FromMs, ToMs: startMs + 2000})
	f.expectGaps("speed", startMs+5000, pause,
		history.Gap{FromMs: startMs + 4000, ToMs: startMs + 5000, IsUncertain: true})
}

func TestLastRowsWithUnknownTimesAreMissingAlthoughTheNextRunStepsBack(t *testing.T) {
	for _, expected := range []history.Gap{
		{FromMs: startMs + 901, ToMs: startMs + 3000, Reason: history.GapPending},
		{FromMs: startMs + 901, ToMs: startMs + 3000, Reason: history.GapLost, IsUncertain: true},
	} {
		f := newFixture(t, Options{})
		device := f.addDevice("a")
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.nowMs += 2000
		damaged := newTimedExtent(10, 12, startMs-hourMs, startMs+900)
		damaged.IsUncertain, damaged.IsLost = true, expected.Reason == history.GapLost
		device = f.registerAfterCrash(device, 12, damaged, newTimedExtent(12, 13, startMs-hourMs, startMs-hourMs))
		live := device.startSegment(schema.High, false)
		live.nextRows = schema.FrameRows{IsStated: true, Start: 13, End: 23}
		f.runLive(live, 1000)
		f.expectGaps("speed", f.nowMs, expected)
	}
}

func TestLastRowsWithUnknownTimesCanPrecedeARunThatStepsBack(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.nowMs += 2000
	live.nextRows = schema.FrameRows{IsStated: true, Start: 10, End: 11}
	f.save(live.encodeTimes(startMs + 3950))
	damaged := newTimedExtent(11, 12, startMs+3950, startMs+3950)
	damaged.IsUncertain, damaged.IsLost = true, true
	device = f.registerAfterCrash(device, 12, damaged)
	live = device.startSegment(schema.High, false)
	live.nextRows = schema.FrameRows{IsStated: true, Start: 12, End: 22}
	f.runLive(live, 1000)
	f.expectGaps("speed", startMs+3500,
		history.Gap{FromMs: startMs + 1000, ToMs: startMs + 3000, Reason: history.GapLost, IsUncertain: true})
}

func TestReplacedSpoolLeavesAShortGapAfterRefusedRows(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.save(device.startSegment(schema.High, true).encodeTagged(protocol.RowTag{Index: 10}, startMs+1000))
	next := f.replaceSpool(device)
	f.save(next.startSegment(schema.High, true).encodeTimes(startMs + 1300))
	f.expectGaps("speed", startMs+1300,
		history.Gap{FromMs: startMs + 1001, ToMs: startMs + 1300, Reason: history.GapLost, IsUncertain: true})
}

func TestFutureTimestampWidensNoUncertainLossOverLaterGaps(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	damaged := newTimedExtent(10, 11, startMs+900, startMs+900)
	damaged.IsUncertain, damaged.IsLost = true, true
	device = f.registerAfterCrash(device, 12, damaged, newTimedExtent(11, 12, startMs+hourMs, startMs+hourMs))
	live := device.startSegment(schema.High, false)
	live.nextRows = schema.FrameRows{IsStated: true, Start: 12, End: 60}
	f.runLive(live, 5000)
	f.nowMs += 2000
	f.runLive(live, 1000)
	_, gaps := f.readHistory("a", "speed", startMs+2000, f.nowMs)
	expect.Equal(t, "gaps", gaps, []history.Gap{{FromMs: startMs + 6000, ToMs: startMs + 8000}})
}

// After a power loss, a run that the spool has dropped since has used an index again that another lane had sent.
func TestRowsBeforeThoseOfAnUnlistedRunAreUncertain(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.save(device.startSegment(schema.Low, false).encodeRange(startMs, startMs+1100)...)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.nowMs += 4000
	next := device.restart(t, newTestChannels()).restart(t, newTestChannels())
	next.register.Runs = next.register.Runs[2:]
	next.getRun().FirstIndex, next.getRun().Lists[0].FirstIndex = 11, 11
	lost := newTimedExtent(10, 11, startMs+4900, startMs+4900)
	lost.IsLost = true
	next.register.Extents = protocol.Extents{Rows: rangeset.Range{End: 11}, List: []protocol.Extent{lost}}
	f.register(next)
	f.expectGaps("speed", startMs+4000, history.Gap{FromMs: startMs + 1000, ToMs: startMs + 4000, IsUncertain: true})
}

func TestUnknownRowsOfALaneFollowItsAcceptedOnesAndNoRefusedOnes(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.nowMs += 4000
	f.save(device.startSegment(schema.Low, false).encodeRange(startMs, f.nowMs)...)
	refused := newTimedExtent(10, 11, startMs+4000, startMs+4000)
	refused.IsRefused = true
	f.registerAfterCrash(device, 11, refused)
	_, gaps := f.readHistory("a", "speed", startMs+2000, startMs+3000)
	expect.Equal(t, "gaps", gaps,
		[]history.Gap{{FromMs: startMs + 2000, ToMs: startMs + 3000, Reason: history.GapLost, IsUncertain: true}})
}
