package spool_test

import (
	"errors"
	"os"
	"syscall"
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

func listRunNumbers(s *spool.Spool) (numbers []uint64) {
	for _, run := range s.ListRuns(false) {
		numbers = append(numbers, run.Number)
	}
	return numbers
}

func getPresentRun(s *spool.Spool) protocol.Run { return s.ListRuns(true)[0] }

func TestRunsFormAChain(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 300), s.StartRun(), appendRows(s, 300, 310), s.Close(0))
	expect.NoError(t, appendRows(openSpool(t, disk, smallOptions), 310, 320))
	var parentID protocol.RunID
	runs := openSpool(t, disk, smallOptions).ListRuns(false)
	for index, expected := range []protocol.Run{
		{ParentEnd: protocol.RunInterrupted}, {FirstIndex: 300}, {FirstIndex: 310},
		{FirstIndex: 320, ParentEnd: protocol.RunInterrupted},
	} {
		expected.ID, expected.ParentID, expected.Number = runs[index].ID, parentID, uint64(index+1)
		expected.Lists = []protocol.RunList{{FirstIndex: expected.FirstIndex, SchemaHash: testSchema.Hash}}
		expect.Equal(t, "run", runs[index], expected)
		parentID = runs[index].ID
	}
}

func TestCopiesOfADiskGiveSiblingRuns(t *testing.T) {
	disk := newFaultyDisk()
	expect.NoError(t, openSpool(t, disk, smallOptions).Close(0))
	other := getPresentRun(openSpool(t, disk.cutPower(), spool.Options{InstallationID: 8}))
	own := getPresentRun(openSpool(t, disk, spool.Options{InstallationID: 9}))
	if own.ID == other.ID || own.ParentID != other.ParentID || own.Number != other.Number {
		t.Errorf("the runs are %+v and %+v, expected siblings", own, other)
	}
}

// The end mark of each copy says that the spool was closed.
func TestParentIsInterruptedAfterTheReturnOfAClosedCopy(t *testing.T) {
	path, copyPath := t.TempDir(), t.TempDir()
	run := func() protocol.RunEnd {
		directory := expect.Must(spool.OpenDiskDirectory(path))
		s := openSpool(t, directory, smallOptions)
		expect.NoError(t, appendRows(s, 0, 10), s.Close(0), directory.Close())
		return getPresentRun(s).ParentEnd
	}
	run()
	expect.Equal(t, "end before a restart", run(), protocol.RunClosed)
	expect.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	expect.Equal(t, "end before a backup and a restart", run(), protocol.RunClosed)
	expect.NoError(t, os.RemoveAll(path), syscall.Rename(copyPath, path))
	expect.Equal(t, "end before a rollback", run(), protocol.RunInterrupted)
	expect.Equal(t, "end before the next restart", run(), protocol.RunClosed)
}

func TestChannelListsArePartOfOneRun(t *testing.T) {
	other := expect.Must(schema.New([]schema.Channel{{Name: "other"}, {Name: "fast", Kind: schema.Uint}}))
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 10), s.SetSchema(testSchema), s.SetSchema(other), appendRows(s, 10, 300))
	expect.NoError(t, s.Close(0))
	s = openSpool(t, disk, smallOptions)
	expect.Equal(t, "lists", s.ListRuns(false)[0].Lists,
		[]protocol.RunList{{SchemaHash: testSchema.Hash}, {FirstIndex: 10, SchemaHash: other.Hash}})
	expect.Equal(t, "schemas", []schema.Hash{s.GetSchemaAt(9).Hash, s.GetSchemaAt(10).Hash},
		[]schema.Hash{testSchema.Hash, other.Hash})
	expectRows(t, drainLane(t, s, schema.High), 0, 300, 1)
}

func TestParentIsTruncatedInTheEpochsAfterAPowerLossWhileLive(t *testing.T) {
	for _, test := range []struct {
		hostBootID uint32
		isClosed   bool
		outageMs   int64
		expected   protocol.RunEnd
	}{
		{hostBootID: 2, expected: protocol.RunTruncated}, {hostBootID: 1, expected: protocol.RunInterrupted},
		{hostBootID: 0, expected: protocol.RunInterrupted}, {hostBootID: 1, isClosed: true},
		{hostBootID: 2, isClosed: true, expected: protocol.RunInterrupted},
		{hostBootID: 2, outageMs: 5000, expected: protocol.RunInterrupted},
	} {
		directory, options := spooltest.NewDirectory(vfs.NewMem(), ""), smallOptions
		options.HostBootID = 1
		s := openSpool(t, directory, options)
		expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}), appendRows(s, 0, 10),
			s.RecordLiveTime(newRow(9).TimeMs-test.outageMs), s.PrepareSync(0).Run())
		if test.isClosed {
			expect.NoError(t, s.Close(0))
		}
		options.HostBootID = test.hostBootID
		expect.NoError(t, openSpool(t, directory, options).Close(0))
		s = openSpool(t, directory, options)
		expect.Equal(t, "end in the same epoch", s.ListRuns(false)[1].ParentEnd,
			min(test.expected, protocol.RunInterrupted))
		expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}))
		expect.Equal(t, "end in the next epoch", s.ListRuns(false)[1].ParentEnd, test.expected)
	}
}

func TestListedRunsStartWithTheLastAcceptedOneOrAPendingRow(t *testing.T) {
	disk, options := newFaultyDisk(), spool.Options{SavedMaxBytes: 1}
	for number := 1; number <= 6; number++ {
		s := openSpool(t, disk, options)
		expect.NoError(t, appendRows(s, number, number+1))
		if number != 2 {
			s.MarkSaved(schema.High, rangeset.Range{Start: s.EndIndex() - 1, End: s.EndIndex()})
		}
		if number == 4 {
			s.RecordAcceptance()
		}
		expect.NoError(t, s.Close(0))
	}
	s := openSpool(t, disk, options)
	expect.Equal(t, "runs with a pending row", listRunNumbers(s), []uint64{2, 4, 5, 6, 7})
	markAllSaved(s)
	expect.NoError(t, s.PrepareSync(0).Run())
	expect.Equal(t, "runs without one", listRunNumbers(s), []uint64{4, 5, 6, 7})
}

func TestAllRunsAreListedInANewEpoch(t *testing.T) {
	disk := newFaultyDisk()
	for number := range 3 {
		s := openInFirstEpoch(t, disk)
		saveRows(t, s, number, number+1)
		s.RecordAcceptance()
		expect.NoError(t, s.Close(0))
	}
	s := openSpool(t, disk, smallOptions)
	expect.Equal(t, "runs in the same epoch", listRunNumbers(s), []uint64{3, 4})
	expect.NoError(t, s.StartEpoch(secondEpoch, s.GetCheckpoint()))
	expect.Equal(t, "runs in a new epoch", listRunNumbers(s), []uint64{1, 2, 3, 4})
}

func TestCrashLoopKeepsListingTheAcceptedRun(t *testing.T) {
	s := openSpool(t, newFaultyDisk(), spool.Options{})
	s.RecordAcceptance()
	for range protocol.MaxRunCount + 5 {
		expect.NoError(t, s.StartRun())
	}
	numbers := listRunNumbers(s)
	expect.Equal(t, "first two numbers, and the count", []uint64{numbers[0], numbers[1], uint64(len(numbers))},
		[]uint64{1, 8, protocol.MaxRunCount})
}

func TestRunOnAReadOnlyDiskNamesTheLastStoredOne(t *testing.T) {
	disk, options := newFaultyDisk(), smallOptions
	s := openSpool(t, disk, options)
	expect.NoError(t, s.Close(0))
	stored, previousNumber := getPresentRun(s), uint64(1)
	for range 3 {
		options.HostUptime += time.Second
		run := getPresentRun(openSpool(t, readOnlyDisk{disk}, options))
		if run.Number <= previousNumber || run.ParentID != stored.ID {
			t.Fatalf("run %+v follows number %d, expected a higher one and the parent %d",
				run, previousNumber, stored.ID)
		}
		previousNumber = run.Number
	}
}

// Shore would otherwise read the channels of their lost rows by the list before.
func TestRunKeepsTheChannelListsOfDamagedAndDroppedFiles(t *testing.T) {
	other := expect.Must(schema.New([]schema.Channel{{Name: "other"}, {Name: "fast", Kind: schema.Uint}}))
	expected := []protocol.RunList{{SchemaHash: testSchema.Hash}, {FirstIndex: 10, SchemaHash: other.Hash}}
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 10), s.SetSchema(other), appendRows(s, 10, 13))
	editFile(disk, listFiles(disk)[1], func(data []byte) []byte { data[20] ^= 1; return data })
	expect.Equal(t, "lists after damage", openSpool(t, disk, smallOptions).ListRuns(false)[0].Lists, expected)

	disk = newFaultyDisk()
	s = openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 10), s.SetSchema(other), appendRows(s, 10, 13), s.SetSchema(testSchema))
	expect.Equal(t, "whether rows were dropped", errors.Is(appendRows(s, 13, 10_000), spool.ErrFull), true)
	expect.Equal(t, "lists after an overflow", openSpool(t, disk, smallOptions).ListRuns(false)[0].Lists,
		append(expected, protocol.RunList{FirstIndex: 13, SchemaHash: testSchema.Hash}))
}

// Shore would otherwise take a run of another copy of the disk for the ancestor of the first listed one.
func TestDroppedRunsAreListedUntilShoreAcceptsALaterOne(t *testing.T) {
	other := expect.Must(schema.New([]schema.Channel{{Name: "other"}, {Name: "fast", Kind: schema.Uint}}))
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	s.RecordAcceptance()
	expect.NoError(t, appendRows(s, 0, 10), s.SetSchema(other), appendRows(s, 10, 13), s.Close(0))
	expect.NoError(t, appendRows(openSpool(t, disk, smallOptions), 13, 20))
	s = openSpool(t, disk, smallOptions)
	expected := s.ListRuns(false)
	expect.Equal(t, "run numbers", listRunNumbers(s), []uint64{1, 2, 3})
	expect.Equal(t, "whether rows were dropped", errors.Is(appendRows(s, 20, 10_000), spool.ErrFull), true)
	expect.Equal(t, "runs after an overflow", s.ListRuns(false), expected)
	s = openSpool(t, disk, smallOptions)
	expect.Equal(t, "runs after a kill", s.ListRuns(false)[:3], expected)

	s.RecordAcceptance()
	expect.Equal(t, "run numbers after the acceptance", listRunNumbers(s), []uint64{3, 4})
	own := protocol.RunList{FirstIndex: 20, SchemaHash: testSchema.Hash}
	expect.Equal(t, "lists of a run without its parent", s.ListRuns(false)[0].Lists, []protocol.RunList{
		{SchemaHash: testSchema.Hash},
		{FirstIndex: 10, SchemaHash: other.Hash},
		{FirstIndex: 13, SchemaHash: testSchema.Hash},
		own,
	})
	expect.Equal(t, "lists of an accepted run", s.ListRuns(true)[0].Lists,
		[]protocol.RunList{{FirstIndex: 10_000, SchemaHash: testSchema.Hash}})
}

func TestOnlyTheOldestOfManyDroppedRunsAreListed(t *testing.T) {
	disk := newFaultyDisk()
	for number := range 40 {
		expect.NoError(t, appendRows(openSpool(t, disk, smallOptions), number, number+1))
	}
	s := openSpool(t, disk, smallOptions)
	expect.Equal(t, "whether rows were dropped", errors.Is(appendRows(s, 40, 10_000), spool.ErrFull), true)
	expect.Equal(t, "run numbers", listRunNumbers(s),
		[]uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 41})
}
