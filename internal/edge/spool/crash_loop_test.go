package spool_test

import (
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// countingDirectory counts the bytes that are read, and the overwrites that are synced.
type countingDirectory struct {
	spool.Directory
	readBytes, syncCount int
}

func (d *countingDirectory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	d.readBytes += len(buffer)
	return d.Directory.ReadAt(name, buffer, offset)
}

func (d *countingDirectory) Overwrite(name string, data []byte, offset int64, isSynced bool) error {
	if isSynced {
		d.syncCount++
	}
	return d.Directory.Overwrite(name, data, offset, isSynced)
}

// appendProvisionalRows appends rows whose times need shiftMs.
func appendProvisionalRows(s *spool.Spool, from, to int, shiftMs int64) {
	for number := from; number < to; number++ {
		row := newRow(number)
		row.TimeMs, row.Provisional = row.TimeMs-shiftMs, true
		expect.Must(s.Append(time.Duration(number-from)*100*time.Millisecond, row))
	}
}

func TestOpenStoresTheRunNumberOnAFullDiskWithoutASync(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 10), s.Close(0))
	disk.capacity = disk.getUsedBytes()
	directory := &countingDirectory{Directory: disk}
	for expected := uint64(2); expected < 5; expected++ {
		expect.Equal(t, "run number", openSpool(t, directory, smallOptions).Identity().RunNumber, expected)
	}
	expect.Equal(t, "sync count", directory.syncCount, 0)
}

func TestSyncCoversEveryFileOfACrashLoop(t *testing.T) {
	for _, hasFailedSyncs := range []bool{false, true} {
		disk := newFaultyDisk()
		for from := 0; from < 200; from += 10 {
			s := openSpool(t, failingSyncDirectory{disk}, smallOptions)
			expect.NoError(t, appendRows(s, from, from+10))
			if hasFailedSyncs && s.PrepareSync(0).Run() == nil {
				t.Fatal("Run() = nil, expected the error of the sync")
			}
		}
		expect.NoError(t, openSpool(t, disk, smallOptions).Close(0))
		expectRows(t, drainLane(t, openSpool(t, disk.cutPower(), smallOptions), schema.High), 0, 200, 1)
	}
}

// failingSyncDirectory fails each sync of a log file.
type failingSyncDirectory struct{ spool.Directory }

type failingSyncFile struct{ spool.File }

func (failingSyncFile) Sync() error { return spool.ErrWrite }

func (d failingSyncDirectory) Create(name string) (spool.File, error) {
	file, err := d.Directory.Create(name)
	return failingSyncFile{file}, err
}

func (d failingSyncDirectory) Overwrite(name string, data []byte, offset int64, isSynced bool) error {
	if strings.HasSuffix(name, ".spool") {
		return spool.ErrWrite
	}
	return d.Directory.Overwrite(name, data, offset, isSynced)
}

func TestStartAfterAFullDiskRewritesNoSyncedFile(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 1000))
	disk.capacity = disk.getUsedBytes()
	if appendRows(s, 1000, 1001) == nil || s.Close(0) == nil {
		t.Fatal("Append() or Close() = nil on a full disk")
	}
	disk.capacity = 0
	directory := &countingDirectory{Directory: disk}
	expect.NoError(t, openSpool(t, directory, smallOptions).Close(0))
	expect.Equal(t, "synced overwrites, with that of the end mark", directory.syncCount, 1)
}

// runWithWrongClocks saves 10 rows in each of runCount runs, whose clocks all differ. Each run is killed.
func runWithWrongClocks(t *testing.T, disk spool.Directory, runCount int) {
	for run := range runCount {
		s, shiftMs := openSpool(t, disk, spool.Options{InstallationID: uint64(run + 1)}), int64(run+1)*7000
		if run == 0 {
			expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}))
		}
		appendProvisionalRows(s, run*10, run*10+10, shiftMs)
		markAllSaved(s)
		expect.NoError(t, s.ShiftProvisionalTimes(time.Second, newRow(run*10+10).TimeMs, shiftMs))
	}
}

func TestRefillHasEveryRowAtItsTimeAfterManyStarts(t *testing.T) {
	disk := newFaultyDisk()
	runWithWrongClocks(t, disk, 200)
	expect.NoError(t, openSpool(t, disk, spool.Options{}).Close(0))
	s := openSpool(t, disk.cutPower(), spool.Options{})
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}))
	expectRefill(t, s, 0, 2000)
}

func listShiftFiles(directory spool.Directory) (names []string) {
	for _, name := range listFiles(directory) {
		if strings.HasSuffix(name, ".shifts") {
			names = append(names, name)
		}
	}
	return names
}

func TestRowsOfADamagedShiftFileHaveEstimatedTimes(t *testing.T) {
	disk := newFaultyDisk()
	runWithWrongClocks(t, disk, 70)
	for _, name := range listShiftFiles(disk) {
		editFile(disk, name, func(data []byte) []byte { return data[1:] })
	}
	reader := openSpool(t, disk, spool.Options{}).NewReader(schema.High)
	expect.Must(reader.Read(rangeset.Range{End: 1}, 1, new(schema.RowTable)))
	expect.Equal(t, "tags", reader.GetTags(), []protocol.RowTag{{IsTimeEstimated: true}})
}

func TestShiftFilesAreDeletedWithTheirRows(t *testing.T) {
	disk := newFaultyDisk()
	runWithWrongClocks(t, disk, 70)
	expect.Equal(t, "shift file count", len(listShiftFiles(disk)), 1)
	s := openSpool(t, disk, spool.Options{SavedMaxBytes: 1})
	s.RecordAcceptance()
	expect.NoError(t, s.Close(0))
	expect.Equal(t, "shift files", listShiftFiles(disk), nil)
}

// The clock has the same value at each start.
func TestEstimatedTimesAscendAfterManyOfflineStarts(t *testing.T) {
	const rowCount, resetTimeMs = 1500, 946_684_800_000
	disk := newFaultyDisk()
	for from := 0; from < rowCount; from += 10 {
		s := openSpool(t, disk, spool.Options{InstallationID: uint64(from + 1)})
		appendProvisionalRows(s, from, from+10, newRow(from).TimeMs-resetTimeMs)
		expect.NoError(t, s.PrepareSync(time.Second).Run())
	}
	expect.NoError(t, openSpool(t, disk, spool.Options{}).ShiftProvisionalTimes(0, startMs, startMs-resetTimeMs))
	times := drainLane(t, openSpool(t, disk, spool.Options{}), schema.High)
	for number := 1; number < rowCount; number++ {
		if times[number] <= times[number-1] {
			t.Fatalf("row %d has time %d after %d", number, times[number], times[number-1])
		}
	}
}

func TestFirstMappingReadsOnlyTheEndsOfAnEarlierRun(t *testing.T) {
	const rowCount, shiftMs = 100_000, 3_600_000
	directory := &countingDirectory{Directory: newFaultyDisk()}
	s := openSpool(t, directory, spool.Options{})
	appendProvisionalRows(s, 0, rowCount, shiftMs)
	expect.NoError(t, s.Close(rowCount*100*time.Millisecond))
	s = openSpool(t, directory, spool.Options{})
	directory.readBytes = 0
	expect.NoError(t, s.ShiftProvisionalTimes(0, newRow(rowCount).TimeMs, shiftMs))
	if directory.readBytes > 64<<10 {
		t.Errorf("read %d of %d bytes, expected at most 64 KiB", directory.readBytes, s.GetUsage().SizeBytes)
	}
	expectRows(t, drainLane(t, s, schema.High), 0, rowCount, 1)
}
