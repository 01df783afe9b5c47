package twin

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestExpiredStatesWithoutANumberingKeepTheNamesOfALateImport(t *testing.T) {
	t.Parallel()
	const expected = "Running=1;Idle=2"
	readNumberings := func(isImported bool) []string {
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		channel := schema.Channel{Name: "meter", Interval: time.Minute, States: "Fault=1"}
		device := f.addDevice("a", channel)
		f.maintainFor(2 * hourMs)
		timeMs := f.nowMs - hourMs
		channel.States = "Running=1"
		device = device.restart(t, []schema.Channel{channel})
		f.register(device)
		if f.maintainFor(4 * hourMs); !isImported {
			timeMs = f.nowMs
		}
		f.saveReadings(device, []meterReading{{timeMs: timeMs, value: 1}}, isImported)
		f.endSegments()
		f.maintainFor(2 * dayMs)
		// No list then matches the file's numbering, as if 0.5.0 had written none.
		f.site.devices[0].info.Schema.Channels[0].States = expected
		expect.NoError(t, f.store.DB.Delete(f.store.NewKey('S'), nil))
		f.maintainFor(4 * hourMs)
		state := f.readWindows("meter", timeMs, timeMs+1, time.Hour)[0].States[0]
		// The file is written again when it becomes part of a month, after a further renumbering.
		channel.States = "Stopped=1"
		f.register(device.restart(t, []schema.Channel{channel}))
		names := f.listRollupFiles()
		f.maintainFor(33 * dayMs)
		f.maintainFor(dayMs)
		expect.Equal(t, "the file has been replaced", f.listRollupFiles()[0] != names[0], true)
		expect.Equal(t, "later state", f.readWindows("meter", timeMs, timeMs+1, time.Hour)[0].States[0], state)
		return append([]string{state.Numbering}, state.OtherNumberings...)
	}
	expect.Equal(t, "the numberings of a live row", readNumberings(false), []string{expected})
	expect.Equal(t, "the numberings of an imported row", readNumberings(true), []string{"Fault=1", expected})
}

func TestExpiredStatesOfAnExpiredListHaveNoNumbering(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addDevice("a", schema.Channel{Name: "meter", Interval: time.Minute, States: "Fault=1"})
	f.saveReadings(device, listMinuteReadings(1), false)
	f.endSegments()
	f.saveCheckpoint(device)
	f.editList(device, []schema.Channel{{Name: "meter", Interval: time.Minute, States: "Running=1"}})
	f.maintainFor(2 * dayMs)
	f.site.expireChannelLists(f.site.devices[0], f.site.uptimeMs-dayMs)
	expect.Equal(t, "states", f.readWindows("meter", startMs, startMs+1, time.Hour)[0].States,
		[]history.StateTime{{Code: 1, DurationMs: minuteMs, IsNumberingUnknown: true}})
}
