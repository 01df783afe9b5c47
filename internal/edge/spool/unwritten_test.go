package spool_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// overflowRowCount rows exceed the memory for unwritten rows.
const overflowRowCount = 150_000

// refuseRows returns a spool whose disk has taken 50 rows and refused those up to endIndex.
func refuseRows(t *testing.T, options spool.Options, endIndex int) (*spool.Spool, *fullDirectory) {
	t.Helper()
	directory := &fullDirectory{Directory: spooltest.NewDirectory(vfs.NewMem(), "")}
	s := openSpool(t, directory, options)
	expect.NoError(t, appendRows(s, 0, 50))
	directory.isFull = true
	if err := appendRows(s, 50, endIndex); !errors.Is(err, spool.ErrWrite) || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Append() = %v, expected ErrWrite and ENOSPC", err)
	}
	return s, directory
}

func TestRowsThatAFullDiskRefusedAreReadFromMemory(t *testing.T) {
	s, directory := refuseRows(t, smallOptions, 300)
	directory.isFull = false
	expect.NoError(t, appendRows(s, 300, 350))
	expect.Equal(t, "whether a sync would cover them", s.CheckPendingRowsWritten() == nil, false)
	expectRows(t, drainLane(t, s, schema.High), 0, 350, 1)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), 0)
}

func TestFullDiskLosesOnlyTheRowsThatExceedMemory(t *testing.T) {
	s, directory := refuseRows(t, spool.Options{}, overflowRowCount)
	directory.isFull = false
	expect.NoError(t, appendRows(s, overflowRowCount, overflowRowCount+50))
	times := drainLane(t, s, schema.High)
	firstLost := len(times) - 50
	expectRows(t, times, 0, firstLost, 1)
	expectRows(t, times, overflowRowCount, overflowRowCount+50, 1)
	expectLoss(t, s, firstLost, overflowRowCount, spool.ErrWrite)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), uint64(overflowRowCount-firstLost))
}

func TestSavedRowsMakeWayInMemory(t *testing.T) {
	s, _ := refuseRows(t, spool.Options{}, overflowRowCount)
	for lane := range schema.Priority(schema.PriorityCount) {
		s.MarkSaved(lane, rangeset.Range{End: overflowRowCount})
	}
	_ = s.PrepareSync(0).Run()
	_ = appendRows(s, overflowRowCount, overflowRowCount+50)
	expectRows(t, drainLane(t, s, schema.High), overflowRowCount, overflowRowCount+50, 1)
}

func TestUnwrittenRowIsARepeatOnlyUntilAKill(t *testing.T) {
	options := spool.Options{SkipRepeats: true}
	s, directory := refuseRows(t, options, 100)
	s.GetRepeatFilter().StartSession()
	expect.Equal(t, "whether it is a repeat", s.GetRepeatFilter().RemoveRepeats(newRow(70)), true)
	directory.isFull = false
	expect.NoError(t, appendRows(s, 100, 110), s.PrepareSync(0).Run())

	s = openSpool(t, directory, options)
	expect.Equal(t, "whether it is a repeat after a kill", s.GetRepeatFilter().RemoveRepeats(newRow(70)), false)
	drainLane(t, s, schema.High)
	lost, _ := getFirstLoss(s)
	expect.Equal(t, "the lost rows", lost.GetRows(), rangeset.Range{Start: 50, End: 100})
	expect.Equal(t, "whether their gap is uncertain", lost.IsUncertain, true)
}
