package spool_test

import (
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// openTestdata opens a copy of a stored spool twice, so that a file of the present version follows the stored ones.
func openTestdata(t *testing.T, name string) *spool.Spool {
	path := t.TempDir()
	expect.NoError(t, os.CopyFS(path, os.DirFS("testdata/"+name)))
	directory := spooltest.NewDirectory(vfs.Default, path)
	first := openSpool(t, directory, spool.Options{InstallationID: 8})
	stated, runs := first.StateExtents(0), first.ListRuns(false)
	expect.NoError(t, first.Close(0))
	s := openSpool(t, directory, spool.Options{InstallationID: 9})
	t.Cleanup(func() { expect.NoError(t, s.Close(0)) })
	expect.Equal(t, "statement at the second start", s.StateExtents(0), stated)
	expect.Equal(t, "runs at the second start", s.ListRuns(false)[:len(runs)], runs)
	return s
}

func expectStatedRows(t *testing.T, s *spool.Spool, from, to int) {
	t.Helper()
	stated := s.StateExtents(0).List
	for number := from; number < to; number++ {
		if sample := (writtenSample{index: uint64(number), timeMs: newRow(number).TimeMs}); !slices.ContainsFunc(
			stated, func(e protocol.Extent) bool { return sample.isIn(e) && !e.IsUncertain }) {
			t.Fatalf("row %d is in no certain extent of %+v", number, stated)
		}
	}
}

// testdata/version2 has 300 rows, of which 200 are saved and their first file deleted.
func TestOpenReadsVersion2(t *testing.T) {
	s := openTestdata(t, "version2")
	expect.Equal(t, "identity", s.Identity(), spool.Identity{InstallationID: 7, RunNumber: 3})
	expect.Equal(t, "first pending row", s.GetFirstPending(), 200)
	expect.Equal(t, "first stated time", s.StateExtents(0).List[0].MinMs, newRow(200).TimeMs)
	expect.NoError(t, appendRows(s, 300, 310), s.StartEpoch(firstEpoch, protocol.Checkpoint{}))
	expectStatedRows(t, s, 200, 310)
	expectRows(t, drainLane(t, s, schema.High), 200, 310, 1)
	expectRows(t, drainLane(t, s, schema.Low), 200, 310, 10)
	expect.Equal(t, "loss", s.HasUnreportedLosses(), false)
}

// The other versions have rows 0 to 99 in one start and 100 to 199 in the next. Rows 0 to 49 are saved, and the loss of
// row 60 is not reported yet.
func expectTwoStarts(t *testing.T, s *spool.Spool) map[int]int64 {
	expect.Equal(t, "identity", s.Identity(), spool.Identity{InstallationID: 7, RunNumber: 4})
	expect.Equal(t, "run numbers", []uint64{s.GetRunNumberAt(99), s.GetRunNumberAt(100)}, []uint64{1, 2})
	expect.Equal(t, "epoch", s.GetEpoch(), firstEpoch)
	runs := s.ListRuns(false)
	expect.Equal(t, "parents", []protocol.RunID{runs[1].ParentID, runs[2].ParentID},
		[]protocol.RunID{runs[0].ID, runs[1].ID})
	expect.Equal(t, "second run", []uint64{runs[1].FirstIndex, uint64(runs[1].ParentEnd)},
		[]uint64{100, uint64(protocol.RunClosed)})
	expectStatedRows(t, s, 50, 150)
	expectStatedRows(t, s, 151, 200)
	times := drainLane(t, s, schema.High)
	expectRows(t, times, 50, 60, 1)
	expectRows(t, times, 61, 150, 1)
	expectRows(t, times, 151, 200, 1)
	expect.Equal(t, "row count", len(times), 149)
	return times
}

func TestOpenReadsVersion3(t *testing.T) {
	s := openTestdata(t, "version3")
	expect.Equal(t, "time of row 150", expectTwoStarts(t, s)[150], newRow(150).TimeMs)
	expect.Equal(t, "losses", s.ListLostTimes(),
		[]protocol.LostRange{{FromMs: newRow(59).TimeMs, ToMs: newRow(61).TimeMs - 1}})
}

// Row 150 has a refused timestamp, an hour early.
func TestOpenReadsVersions4And5(t *testing.T) {
	for _, name := range []string{"version4", "version5"} {
		s := openTestdata(t, name)
		refused := writtenSample{index: 150, timeMs: newRow(150).TimeMs - 3600_000, isRefused: true}
		expect.Equal(t, "whether row 150 is stated", slices.ContainsFunc(s.StateExtents(0).List, refused.isIn), true)
		expect.Equal(t, "time of row 150", expectTwoStarts(t, s)[150], refused.timeMs)
		expect.Equal(t, "losses", s.ListUnreportedLosses(), []protocol.Extent{{
			Start: 60, Ends: [3]uint64{61, 61, 61}, MinMs: newRow(59).TimeMs + 1, MaxMs: newRow(61).TimeMs - 1,
			IsLost: true,
		}})
	}
}

// testdata/version5_overflow has the last files of a spool that has overflowed before any connection.
func TestFirstRunOfAnEarlierVersionIncludesItsDeletedRows(t *testing.T) {
	s := openTestdata(t, "version5_overflow")
	expect.Equal(t, "first index", s.ListRuns(false)[0].FirstIndex, 0)
	losses := s.ListUnreportedLosses()
	expect.Equal(t, "whether row 0 is stated as lost", len(losses) > 0 && losses[0].Start == 0, true)
}

// A backup of format version 1 has only a time. The spool's rows start before it, so nothing is lost.
func TestRefillOfAVersion1BackupLosesNoKeptRow(t *testing.T) {
	s := openTestdata(t, "version2_unsent")
	expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}), appendRows(s, 100, 110))
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{TimeMs: newRow(10).TimeMs}))
	expect.Equal(t, "loss", s.HasUnreportedLosses(), false)
	expectRows(t, drainLane(t, s, schema.High), 0, 20, 1)
}

func TestLossAfterARestoreReachesBackToTheBackupIfVersion2HasDeletedTheRows(t *testing.T) {
	s, backupMs := openTestdata(t, "version2"), newRow(20).TimeMs
	expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}))
	_ = s.StartEpoch(firstEpoch+1, protocol.Checkpoint{TimeMs: backupMs})
	stated := s.StateExtents(0).List
	if !slices.ContainsFunc(stated, func(e protocol.Extent) bool {
		return e.IsLost && e.MinMs <= backupMs && e.MaxMs >= newRow(138).TimeMs
	}) {
		t.Errorf("no lost extent of %+v covers the deleted rows after the backup", stated)
	}
}
