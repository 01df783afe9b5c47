package spool_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const firstEpoch, secondEpoch protocol.Epoch = 0xa, 0xb

func openInFirstEpoch(t *testing.T, directory spool.Directory) *spool.Spool {
	s := openSpool(t, directory, smallOptions)
	expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}))
	return s
}

func saveRows(t *testing.T, s *spool.Spool, from, to int) {
	for number := from; number < to; number++ {
		expect.NoError(t, appendRows(s, number, number+1))
		markAllSaved(s)
	}
}

func expectRefill(t *testing.T, s *spool.Spool, from, to int) {
	t.Helper()
	times := drainLane(t, s, schema.High)
	expectRows(t, times, from, to, 1)
	expect.Equal(t, "refilled row count", len(times), to-from)
}

func TestNewEpochGetsTheRowsAfterItsCheckpoint(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openInFirstEpoch(t, directory)
	saveRows(t, s, 0, 300)
	held := s.GetCheckpoint()
	saveRows(t, s, 300, 900)
	expect.NoError(t, s.Close(0))
	s = openSpool(t, directory, smallOptions)
	expect.NoError(t, s.StartEpoch(secondEpoch, held), s.Close(0))

	s = openSpool(t, directory, smallOptions)
	expect.Equal(t, "epoch", s.GetEpoch(), secondEpoch)
	expect.Equal(t, "scope", s.GetTimestampScopeAt(300), held.TimestampScope)
	expectRefill(t, s, 300, 900)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), 0)
}

func TestSavedRowsAreEvictedFirstAndAreLostOnlyToAnOlderCheckpoint(t *testing.T) {
	s := openInFirstEpoch(t, spooltest.NewDirectory(vfs.NewMem(), ""))
	saveRows(t, s, 0, 100)
	held := s.GetCheckpoint()
	saveRows(t, s, 100, 3000)
	// Rows 3000 to 3099 stay unsaved while later ones pass through the spool.
	expect.NoError(t, appendRows(s, 3000, 3100))
	for number := 3100; number < 9000; number++ {
		expect.NoError(t, appendRows(s, number, number+1))
		for lane := range schema.Priority(schema.PriorityCount) {
			s.MarkSaved(lane, rangeset.Range{Start: 3100, End: s.EndIndex()})
		}
	}
	expect.Equal(t, "lost row count", s.GetLostRowCount(), 0)
	if sizeBytes := s.GetUsage().SizeBytes; sizeBytes > spool.MinMaxBytes || sizeBytes < spool.MinMaxBytes*3/4 {
		t.Errorf("size %d is not just below the limit", sizeBytes)
	}

	expect.NoError(t, s.StartEpoch(secondEpoch, held))
	times := drainLane(t, s, schema.High)
	expectRows(t, times, 3000, 3100, 1)
	expectRows(t, times, 8000, 9000, 1)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), uint64(8900-len(times)))
	expect.Equal(t, "checkpoint before the loss is reported", s.GetCheckpoint(), protocol.Checkpoint{})
	var lostTimes rangeset.Set
	for lost, found := getFirstLoss(s); found; lost, found = getFirstLoss(s) {
		lostTimes.Add(rangeset.Range{Start: uint64(lost.MinMs), End: uint64(lost.MaxMs + 1)})
		s.ConfirmLosses([]protocol.Extent{lost}, nil)
	}
	for number := 100; number < 9000; number++ {
		if times[number] == 0 && !lostTimes.Contains(uint64(newRow(number).TimeMs)) {
			t.Fatalf("row %d is neither refilled nor in the lost ranges %v", number, lostTimes)
		}
	}
}

func TestCheckpointDoesNotCoverIndexesThatWereUsedAgain(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openInFirstEpoch(t, spooltest.NewDirectory(fs, ""))
	saveRows(t, s, 0, 50)
	expect.NoError(t, s.PrepareSync(0).Run())
	saveRows(t, s, 50, 60)
	held := s.GetCheckpoint()
	s = openSpool(t, spooltest.NewDirectory(fs.CrashClone(vfs.CrashCloneCfg{}), ""), smallOptions)
	saveRows(t, s, 60, 100)
	expect.NoError(t, s.StartEpoch(secondEpoch, held))
	expectRefill(t, s, 60, 100)
}

func TestCheckpointOfAnotherSpoolCoversNoRow(t *testing.T) {
	s := openSpool(t, spooltest.NewDirectory(vfs.NewMem(), ""), smallOptions)
	expect.NoError(t, appendRows(s, 500, 600))
	held := protocol.Checkpoint{InstallationID: 99, EndIndex: 80, TimeMs: newRow(80).TimeMs}
	expect.NoError(t, s.StartEpoch(secondEpoch, held))
	expectRefill(t, s, 500, 600)
}

func TestCheckpointWithOnlyATimeLosesTheEvictedRowsAfterIt(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openInFirstEpoch(t, directory)
	saveRows(t, s, 0, 100)
	expect.NoError(t, s.StartRun())
	saveRows(t, s, 100, 5000)
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{TimeMs: newRow(150).TimeMs}))
	lost, _ := getFirstLoss(s)
	expect.Equal(t, "first lost row", lost.Start, 100)
	expectRefill(t, s, int(lost.GetRows().End), 5000)
}

func TestFirstEpochCountsNoLossTwice(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	expect.NoError(t, appendRows(s, 0, 100), s.Close(0))
	editFile(directory, listFiles(directory)[0], func(data []byte) []byte { return data[:2000] })
	s = openSpool(t, directory, smallOptions)
	expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}))
	readCount := len(drainLane(t, s, schema.High))
	expect.Equal(t, "lost row count", s.GetLostRowCount(), uint64(100-readCount))
}

func TestRowsThatWereEvictedBeforeARefillAreNotDamagedAfterARestart(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openInFirstEpoch(t, directory)
	expect.NoError(t, appendRows(s, 0, 100))
	for number := 100; number < 9000; number++ {
		expect.NoError(t, appendRows(s, number, number+1))
		for lane := range schema.Priority(schema.PriorityCount) {
			s.MarkSaved(lane, rangeset.Range{Start: 100, End: s.EndIndex()})
		}
	}
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}), s.Close(0))
	s = openSpool(t, directory, smallOptions)
	drainLane(t, s, schema.High)
	if _, err := s.GetLossSinceOpen(); !errors.Is(err, spool.ErrFull) {
		t.Errorf("the cause of the loss is %v, expected ErrFull", err)
	}
}

func TestRowsThatAwaitARefillDoNotExpire(t *testing.T) {
	const expiryTime = spool.DefaultRetention + time.Hour
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openInFirstEpoch(t, directory)
	saveRows(t, s, 0, 600)
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}))
	expectRefill(t, s, 0, 600)
	expect.NoError(t, s.Close(expiryTime))
	s = openSpool(t, directory, smallOptions)
	expect.NoError(t, s.PrepareSync(0).Run())
	if percent := s.GetFillPercent(); percent > 50 {
		t.Errorf("GetFillPercent() = %d, expected the share of the size limit", percent)
	}
	expectRows(t, drainLane(t, s, schema.Low), 0, 600, 10)
	markAllSaved(s)
	expect.NoError(t, s.PrepareSync(expiryTime).Run())
	expect.Equal(t, "file count after the refill", len(listFiles(directory)), 1)
}

func TestLossOfTheFirstRowsCoversAChannelWithEarlierTimestamps(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s, delayed := openInFirstEpoch(t, directory), newRow(0)
	delayed.Qualities[0] = schema.Absent
	saveRows(t, s, 1, 2)
	expect.Must(s.Append(0, delayed))
	expect.NoError(t, s.Close(0))
	s = openSpool(t, directory, smallOptions)
	saveRows(t, s, 2, 5000)
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}))
	expect.Equal(t, "start of the loss", s.ListUnreportedLosses()[0].MinMs, delayed.TimeMs)
}

func TestLossOfEvictedRowsStartsWithTheFileOfTheCheckpoint(t *testing.T) {
	s := openInFirstEpoch(t, spooltest.NewDirectory(vfs.NewMem(), ""))
	saveRows(t, s, 0, 1000)
	held := s.GetCheckpoint()
	saveRows(t, s, 1000, 10_000)
	expect.NoError(t, s.StartEpoch(secondEpoch, held))
	lost, _ := getFirstLoss(s)
	expect.Equal(t, "times of the loss", []int64{lost.MinMs, lost.MaxMs},
		[]int64{held.TimeMs, newRow(int(lost.GetRows().End) - 1).TimeMs})
}
