package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// upgradeUnnumberedDevice registers the next start of released. Like an upgraded spool, that states the rows from
// pendingMs on as one extent, whichever of them are saved.
func (f *fixture) upgradeUnnumberedDevice(released *testDevice, pendingMs int64) (*testDevice, protocol.Extent) {
	upgraded := released.restart(f.t, newTestChannels())
	upgraded.register.Runs = []protocol.Run{
		{ID: protocol.DeriveRunID(7, 1, 0), Number: 1, Lists: []protocol.RunList{{SchemaHash: upgraded.schema.Hash}}},
	}
	upgraded.beginRun()
	pending := newExtent(pendingMs, f.nowMs-tickMs)
	upgraded.register.Extents.List = []protocol.Extent{pending}
	f.register(upgraded)
	return upgraded, pending
}

func TestRowsThatAnUpgradedSpoolRepeatsAreInNoGap(t *testing.T) {
	for _, reason := range []history.GapReason{history.GapPending, history.GapLost} {
		f, released := newFixture(t, Options{}), newLegacyDevice(t, "a", newTestChannels())
		f.register(released)
		live := released.startSegment(schema.High, false)
		f.runLive(live, 1000)
		f.nowMs += 1000
		f.runLive(live, 1000)
		f.save(released.encodeControl(&protocol.Checkpoint{EndIndex: 5, TimeMs: startMs}))
		f.runAfterSkip(live, 2*tickMs)
		f.runLive(live, 1700)
		pause := history.Gap{FromMs: startMs + 1000, ToMs: startMs + 2000}
		skip := history.Gap{FromMs: startMs + 2901, ToMs: startMs + 3200, Reason: history.GapPending}
		f.expectGaps("speed", f.nowMs, pause, skip)

		f.nowMs += 2000
		upgraded, stated := f.upgradeUnnumberedDevice(released, startMs+500)
		if stated.IsLost = reason == history.GapLost; stated.IsLost {
			f.save(upgraded.encodeControl(&protocol.Extents{List: []protocol.Extent{stated}}))
			pause.Reason, pause.IsUncertain = reason, true
		}
		skip.Reason = reason
		unsent := history.Gap{FromMs: startMs + 4901, ToMs: f.nowMs, Reason: reason}
		f.expectGaps("speed", f.nowMs, pause, skip, unsent)

		backfill := upgraded.startSegment(schema.High, true)
		backfill.header.BootCount = 1
		f.save(backfill.encodeRange(startMs+500, startMs+1000)...)
		backfill.nextRows = schema.FrameRows{IsStated: true, Start: 10, End: 35}
		f.save(backfill.encodeRange(startMs+2000, startMs+3500)...)
		pause.Reason, pause.IsUncertain = history.GapNoData, false
		f.expectGaps("speed", f.nowMs, pause, unsent)
	}
}

func TestRowsThatTheFirstReleaseSkippedArePendingAfterTheUpgrade(t *testing.T) {
	f, released := newFixture(t, Options{}), newLegacyDevice(t, "a", newTestChannels())
	f.register(released)
	f.runLive(released.startSegment(schema.High, false), 1000)
	// That release states neither a skip nor a checkpoint.
	f.nowMs += 3000
	f.runLive(released.startSegment(schema.High, false), 1000)
	f.upgradeUnnumberedDevice(released, startMs+500)
	f.expectGaps("speed", f.nowMs,
		history.Gap{FromMs: startMs + 1000, ToMs: startMs + 4000, Reason: history.GapPending})
}
