package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// upgradeUnnumberedDevice registers the next start of released. Like an upgraded spool, that states the rows from
// pendingMs on with the times of their whole file.
func (f *fixture) upgradeUnnumberedDevice(released *testDevice, pendingMs int64) (*testDevice, protocol.Extent) {
	upgraded := released.restart(f.t, newTestChannels())
	upgraded.register.Runs = []protocol.Run{
		{ID: protocol.DeriveRunID(7, 1, 0), Number: 1, Lists: []protocol.RunList{{SchemaHash: upgraded.schema.Hash}}},
	}
	upgraded.beginRun()
	pending := newExtent(pendingMs, f.nowMs-tickMs)
	pending.MinMs = startMs
	upgraded.register.Extents.List = []protocol.Extent{pending}
	f.register(upgraded)
	return upgraded, pending
}

func TestRowsThatAnUpgradedSpoolRepeatsAreInNoGap(t *testing.T) {
	for _, reason := range []history.GapReason{history.GapPending, history.GapLost} {
		f := newFixture(t, Options{})
		released := f.addUncountedDevice("a")
		live := released.startSegment(schema.High, false)
		f.runLive(live, 1000)
		f.nowMs += 1000
		f.runLive(live, 1000)
		f.save(released.encodeControl(&protocol.Checkpoint{EndIndex: 25, TimeMs: startMs + 2500}))
		f.runAfterSkip(live, 2*tickMs)
		f.runLive(live, 1700)
		pause := history.Gap{FromMs: startMs + 1000, ToMs: startMs + 2000}
		skip := history.Gap{FromMs: startMs + 2901, ToMs: startMs + 3200, Reason: history.GapPending}
		f.expectGaps("speed", f.nowMs, pause, skip)

		f.nowMs += 2000
		upgraded, stated := f.upgradeUnnumberedDevice(released, startMs+2500)
		if stated.IsLost = reason == history.GapLost; stated.IsLost {
			f.save(upgraded.encodeControl(&protocol.Extents{List: []protocol.Extent{stated}}))
		}
		skip.Reason = reason
		unsent := history.Gap{FromMs: startMs + 4901, ToMs: f.nowMs, Reason: reason}
		f.expectGaps("speed", f.nowMs, pause, skip, unsent)

		backfill := upgraded.startSegment(schema.High, true)
		backfill.header.BootCount = 1
		f.save(backfill.encodeRange(startMs+2500, startMs+3500)...)
		f.expectGaps("speed", f.nowMs, pause, unsent)
	}
}

func TestRowsThatTheFirstReleaseSkippedArePendingAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, Options{})
	released := f.addUncountedDevice("a")
	f.runLive(released.startSegment(schema.High, false), 1000)
	// That release states neither a skip nor a checkpoint.
	f.nowMs += 3000
	f.runLive(released.startSegment(schema.High, false), 1000)
	f.upgradeUnnumberedDevice(released, startMs+1000)
	f.expectGaps("speed", f.nowMs,
		history.Gap{FromMs: startMs + 1000, ToMs: startMs + 4000, Reason: history.GapPending})
}
