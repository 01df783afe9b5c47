package spool_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// faultyDisk is a spool.Directory with Linux's page cache: a failed sync marks the dirty bytes clean.
type faultyDisk struct {
	files, durableFiles map[string]*faultyFile
	// Operation number failingOperation fails with EIO. They count from 1.
	operationCount, failingOperation int
	// capacity, if it is positive, limits the sum of the files' sizes.
	capacity     int
	isNearlyFull bool
}

type faultyFile struct {
	disk          *faultyDisk
	data, durable []byte
	dirty         rangeset.Set
}

func newFaultyDisk() *faultyDisk { return &faultyDisk{files: map[string]*faultyFile{}} }

func (d *faultyDisk) startOperation() error {
	d.operationCount++
	if d.operationCount == d.failingOperation {
		return syscall.EIO
	}
	return nil
}

func (d *faultyDisk) cutPower() *faultyDisk {
	survivor := newFaultyDisk()
	for name, file := range d.durableFiles {
		survivor.files[name] = &faultyFile{
			disk: survivor, data: slices.Clone(file.durable), durable: slices.Clone(file.durable),
		}
	}
	survivor.durableFiles = maps.Clone(survivor.files)
	return survivor
}

func (d *faultyDisk) getUsedBytes() (size int) {
	for _, file := range d.files {
		size += len(file.data)
	}
	return size
}

func (d *faultyDisk) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	for name, file := range d.files {
		sizes[name] = int64(len(file.data))
	}
	return sizes, d.startOperation()
}

func (d *faultyDisk) Create(name string) (spool.File, error) {
	if err := d.startOperation(); err != nil {
		return nil, err
	}
	d.files[name] = &faultyFile{disk: d}
	return d.files[name], nil
}

func (d *faultyDisk) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	if err := d.startOperation(); err != nil {
		return 0, err
	}
	if d.files[name] == nil {
		return 0, fs.ErrNotExist
	}
	return bytes.NewReader(d.files[name].data).ReadAt(buffer, offset)
}

func (d *faultyDisk) Overwrite(name string, data []byte, offset int64, isSynced bool) error {
	file := d.files[name]
	if file == nil {
		return fs.ErrNotExist
	}
	if err := d.startOperation(); err != nil {
		return err
	}
	file.data = slices.Concat(file.data[:offset], data, file.data[min(int(offset)+len(data), len(file.data)):])
	file.dirty.Add(rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(len(data))})
	if isSynced {
		return file.Sync()
	}
	return nil
}

func (d *faultyDisk) GetFileID(name string) (uint64, error) {
	if d.files[name] == nil {
		return 0, fs.ErrNotExist
	}
	return 0, d.startOperation()
}

func (d *faultyDisk) IsNearlyFull() bool { return d.isNearlyFull }

func (d *faultyDisk) Remove(name string) error {
	err := d.startOperation()
	if err == nil {
		delete(d.files, name)
	}
	return err
}

func (d *faultyDisk) Sync() error {
	err := d.startOperation()
	if err == nil {
		d.durableFiles = maps.Clone(d.files)
	}
	return err
}

func (f *faultyFile) Write(data []byte) (int, error) {
	count, err := len(data), f.disk.startOperation()
	if err != nil {
		count /= 2
	}
	if freeBytes := f.disk.capacity - f.disk.getUsedBytes(); f.disk.capacity > 0 && count > freeBytes {
		count, err = max(freeBytes, 0), syscall.ENOSPC
	}
	f.dirty.Add(rangeset.Range{Start: uint64(len(f.data)), End: uint64(len(f.data) + count)})
	f.data = append(f.data, data[:count]...)
	return count, err
}

func (f *faultyFile) Sync() error {
	err, dirty := f.disk.startOperation(), f.dirty
	f.dirty = nil
	if err != nil {
		return err
	}
	f.durable = append(f.durable, make([]byte, len(f.data)-len(f.durable))...)
	for _, written := range dirty {
		copy(f.durable[written.Start:written.End], f.data[written.Start:])
	}
	return nil
}

func (f *faultyFile) Close() error { return f.disk.startOperation() }

// runWithFault writes two runs to disk, the first of which crashes. After every sync that returns
// nil it cuts the power of a copy, which must hold each unsaved row whose Append returned nil.
func runWithFault(t *testing.T, disk *faultyDisk) {
	options := spool.Options{MaxBytes: spool.MinMaxBytes, SavedMaxBytes: 1, InstallationID: 7, SkipRepeats: true}
	var unsaved []int
	next := 0
	for run := range 2 {
		s, err := spool.Open(disk, testSchema, options, 0)
		if err != nil {
			s = openSpool(t, disk, options)
		}
		for step := range 5 {
			for end := next + 40; next < end; next++ {
				if appendRows(s, next, next+1) == nil {
					unsaved = append(unsaved, next)
				}
			}
			if run == 0 && step == 4 {
				break
			}
			if run == 0 && step == 3 {
				markAllSaved(s)
				unsaved = nil
			}
			if s.PrepareSync(0).Run() != nil {
				expect.NoError(t, s.PrepareSync(0).Run())
			}
			times := drainLane(t, openSpool(t, disk.cutPower(), options), schema.High)
			for _, number := range unsaved {
				if times[number] != newRow(number).TimeMs {
					t.Fatalf("row %d is lost after a sync, with a fault in operation %d", number, disk.failingOperation)
				}
			}
		}
	}
}

func TestSyncIsDurableAfterAFaultInAnyFileOperation(t *testing.T) {
	reference := newFaultyDisk()
	runWithFault(t, reference)
	for operation := range reference.operationCount {
		disk := newFaultyDisk()
		disk.failingOperation = operation + 1
		runWithFault(t, disk)
	}
}

// expectLoss drains s and expects that exactly the rows from number from to number to are lost, for cause.
func expectLoss(t *testing.T, s *spool.Spool, from, to int, cause error) {
	t.Helper()
	drainLane(t, s, schema.High)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), uint64(to-from))
	if err := s.TakeLossError(); !errors.Is(err, cause) || errors.Is(err, spool.ErrFull) {
		t.Errorf("TakeLossError() = %v, expected %v", err, cause)
	}
	lost, _ := getFirstLoss(s)
	if lost.MinMs == 0 || lost.MinMs > newRow(from).TimeMs || lost.MaxMs < newRow(to-1).TimeMs {
		t.Errorf("lost range %+v does not cover rows %d to %d", lost, from, to)
	}
}

func TestRowsThatAFullDiskRefusedAreLostAfterARestart(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, spool.Options{})
	expect.NoError(t, appendRows(s, 0, 50), s.PrepareSync(0).Run())
	disk.capacity = disk.getUsedBytes()
	err := appendRows(s, 50, 300)
	// The first refused rows were saved from live frames.
	for lane := range schema.Priority(schema.PriorityCount) {
		s.MarkSaved(lane, rangeset.Range{End: 100})
	}
	if !errors.Is(err, syscall.ENOSPC) || s.PrepareSync(0).Run() == nil {
		t.Fatalf("Append() = %v, expected ENOSPC and a failed sync", err)
	}
	expectLoss(t, openSpool(t, disk.cutPower(), spool.Options{}), 100, 300, spool.ErrWrite)
}

func TestTruncatedOrDeletedFileIsLost(t *testing.T) {
	for fileIndex := range 3 {
		for _, keptSize := range []int{-1, 0, 2000} {
			t.Run(fmt.Sprintf("file %d with %d bytes", fileIndex, keptSize), func(t *testing.T) {
				directory := spooltest.NewDirectory(vfs.NewMem(), "")
				s := openSpool(t, directory, smallOptions)
				expect.NoError(t, appendRows(s, 0, 390), s.PrepareSync(0).Run())
				name := listFiles(directory)[fileIndex]
				if keptSize < 0 {
					expect.NoError(t, directory.Remove(name))
				} else {
					editFile(directory, name, func(data []byte) []byte { return data[:keptSize] })
				}
				s = openSpool(t, directory, smallOptions)
				times, firstLost := drainLane(t, s, schema.High), 0
				for times[firstLost] != 0 {
					firstLost++
				}
				expectLoss(t, s, firstLost, firstLost+390-len(times), spool.ErrDamaged)
				expect.NoError(t, s.Close(0))
				expect.Equal(t, "lost row count after a restart",
					openSpool(t, directory, smallOptions).GetLostRowCount(), uint64(390-len(times)))
			})
		}
	}
}

func TestSavedRowsMakeWayOnAFullDisk(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 1000))
	markAllSaved(s)
	disk.capacity = disk.getUsedBytes()
	expect.NoError(t, appendRows(s, 1000, 1600))
	expectRows(t, drainLane(t, s, schema.High), 1000, 1600, 1)

	markAllSaved(s)
	disk.isNearlyFull = true
	for range 20 {
		expect.NoError(t, s.PrepareSync(0).Run())
	}
	expect.Equal(t, "file count", len(listFiles(disk)), 1)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), 0)
}
