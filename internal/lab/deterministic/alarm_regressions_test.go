//go:build faults

// These seeds take minutes, and without the tag the package must end within the timeout of go test on two cores.

package deterministic

import (
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
)

func TestAlarmsUnderRandomFaultsThatOnceFailed(t *testing.T) {
	// In 100283 and 100415 a resumed sample precedes refused ones. In 100619 a rolled-back disk uses indexes again. In
	// 100692 a delay meets an estimated time. In 100833 and 100925 an earlier start registers late. In 100219, 100259
	// and 100794 an estimate follows a damaged header. In 100659 two estimates overlap.
	for _, seed := range []uint64{
		100180, 100219, 100259, 100283, 100415, 100619, 100659, 100692, 100794, 100833, 100925, 200271,
		200378,
	} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 200148 and 200944 a clock steps back among pending rows. In 200288 ended incarnations wait for a channel list.
	// In 200331 and 200728 a row is damaged among refused ones. In the others a loss meets a changed channel list.
	for _, seed := range []uint64{200148, 200288, 200331, 200728, 200944, 310063, 320008, 320207, 320478} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 320142, 320380, 330192 and 410173 rows are dated in the future. In 320484 and 330290 unsynced rows are
	// damaged. In 410067 a loss spans a clock step. In 410145 a lost frame omits refused samples. In 410152 only
	// backfill shows a channel list.
	for _, seed := range []uint64{320142, 320380, 320484, 330192, 330290, 410067, 410145, 410152, 410173} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 510039 cluster time lags. In 510107 lost rows follow future ones. In 510208 a new spool has other priorities.
	for _, seed := range []uint64{510039, 510107, 510208} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 100151 the last row of a live frame is damaged, and refused ones follow it.
	runAlarmSeed(t, 100151, addDeviceActions)
	runAlarmSeed(t, 320285, addDeviceActions)
	// In 330219 refused rows follow a lost live row. The others have failed with checkpoints ignored.
	for _, seed := range []uint64{330219, 500105, 504057, 602494} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In these the channel list that an ended start has waited for arrives while the running one is silent.
	for _, seed := range []uint64{502069, 512057} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 502094 and 520313 a rolled-back disk uses a boot count again. In 500091 it sends estimates of measured times.
	// In 502083 a crash lies between future times. In 9400144 all rows of a removed channel are lost.
	for _, seed := range []uint64{
		340105, 500091, 502083, 502094, 504027, 505008, 520313, 1240780, 9400144, 9400413,
	} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In these the timestamps step back at a crash or a rollback that destroys the last rows or their channel list.
	for _, seed := range []uint64{600045, 602071, 602461, 602607, 602662, 602724} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 601030 and 602633 a corrupt replica rejects a frame. In 601069 a paused device hears of a new era.
	for _, seed := range []uint64{601030, 601069, 602633} {
		runAlarmSeed(t, seed, addDeviceActions)
	}
	// In 81003007 damage destroys the accepted rows on both sides of refused ones.
	runAlarmSeed(t, 81003007, addDeviceActions)
	// In 81007243 a wiped disk has sent a part of its refused rows. In 81007032 it ends with such rows. In 81007038 a
	// start's clock steps back to its first timestamp.
	runAlarmSeed(t, 81007243, addDeviceActions)
	runAlarmSeed(t, 81007032, addSortedReconfigurations)
	runAlarmSeed(t, 81007038, addSortedCleanStops)
	// In 8000229 a stream's first backfill is that of a later start, whose clock is behind.
	runAlarmSeed(t, 8000229, addDeviceActions)
	// In 200050 a device runs on two copies of its disk in turn.
	runAlarmSeed(t, 200050, addDeviceActions)
	// These were drawn without clock steps, guards and device actions.
	// In 950047 a disk fault destroys the end of an excursion. In 950050 and 950189 only backfill brings a
	// stream's last readings. In 950267 an unsaved live frame precedes the rows that wait for backfill.
	// In 971487 a disk fault destroys the end of an excursion that a decimated lane has raised.
	// In 5020434 a replaced installation returns, and an excursion spans the replacement.
	for _, seed := range []uint64{950047, 950050, 950189, 950267, 971487, 5020434} {
		runAlarmSeed(t, seed, func(options *Options) {
			options.Scenario.Events = slices.DeleteFunc(options.Scenario.Events, func(event workload.Event) bool {
				return event.Action == workload.ActionGuards || event.Action == workload.ActionClockStep
			})
		})
	}
}

func TestRuleEditsUnderRandomFaultsThatOnceFailed(t *testing.T) {
	// In 12 and 297 an estimate meets a damaged header. In 21 and 70 an edit's raise meets an excursion in transit.
	// In 444 a loss precedes a list edit and a kill.
	// In 2231 an edit's delay starts at a live value that is not the last reading before the edit.
	// In 517 a removed channel returns to its rule.
	// In 2132 a power loss takes the last row that a lane has skipped.
	// In 5017, 15003042 and 17000016 a second edit clears the raise of the first, before the readings in transit.
	for _, seed := range []uint64{12, 21, 70, 297, 444, 517, 2132, 2231, 5017, 15003042, 17000016} {
		runAlarmSeed(t, seed, addAlarmEdits)
	}
}
