package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) getGapReason(channel string, timeMs int64) history.GapReason {
	f.t.Helper()
	_, gaps := f.readHistory("a", channel, timeMs, timeMs+1)
	expect.Equal(f.t, "gap count of "+channel, len(gaps), 1)
	return gaps[0].Reason
}

func TestChannelOfAnIntermediateStartHasTheGapsOfItsLane(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addCountingDevice("a")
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

func TestChannelOfAnIntermediateStartIsLostBeforeItsFirstBackfill(t *testing.T) {
	f := newFixture(t, Options{})
	first := f.addCountingDevice("a")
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
