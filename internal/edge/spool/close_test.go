package spool_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNextRunSyncsTheRowsOfACloseWithoutSync(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openSpool(t, spooltest.NewDirectory(fs, ""), smallOptions)
	expect.NoError(t, appendRows(s, 0, 50), s.PrepareSync(0).Run())
	for start := 50; start < 500; start += 150 {
		expect.NoError(t, appendRows(s, start, start+150), s.CloseWithoutSync(0))
		s = openSpool(t, spooltest.NewDirectory(fs, ""), smallOptions)
	}
	expect.Equal(t, "the first start of the clean ones", s.GetCleanFromCount(), 1)
	expect.NoError(t, s.PrepareSync(0).Run())

	s = openSpool(t, spooltest.NewDirectory(fs.CrashClone(vfs.CrashCloneCfg{}), ""), smallOptions)
	expectRows(t, drainLane(t, s, schema.High), 0, 500, 1)
}

func TestPowerLossAfterACloseWithoutSyncIsNoCleanStopWithoutLoss(t *testing.T) {
	for seed := range uint64(200) {
		fs := vfs.NewCrashableMem()
		s := openSpool(t, spooltest.NewDirectory(fs, ""), smallOptions)
		expect.NoError(t, appendRows(s, 0, 50), s.PrepareSync(0).Run(), appendRows(s, 50, 200), s.CloseWithoutSync(0))
		openSpool(t, spooltest.NewDirectory(fs, ""), smallOptions)

		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))})
		s = openSpool(t, spooltest.NewDirectory(fs, ""), smallOptions)
		times := drainLane(t, s, schema.High)
		expectRows(t, times, 0, 50, 1)
		if lostCount := int(s.GetUsage().LostRowCount); len(times)+lostCount < 200 && s.GetCleanFromCount() == 1 {
			t.Errorf("seed %d: a clean stop has left %d of 200 rows, and %d lost ones", seed, len(times), lostCount)
		}
	}
}
