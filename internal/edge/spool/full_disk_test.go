package spool_test

import (
	"errors"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRowsAfterARefusedHeaderSurviveAChangeOfChannels(t *testing.T) {
	otherSchema := expect.Must(schema.New([]schema.Channel{{Name: "other", Kind: schema.Uint}}))
	// The end mark takes 384 bytes, so the second capacity cuts the header.
	for _, capacity := range []int{384, 406} {
		disk := newFaultyDisk()
		disk.capacity = capacity
		s := openSpool(t, disk, spool.Options{})
		disk.capacity = 0
		expect.NoError(t, appendRows(s, 0, 100), s.Close(0))
		s = expect.Must(spool.Open(disk.cutPower(), otherSchema, spool.Options{}, 0))
		expectRows(t, drainLane(t, s, schema.High), 0, 100, 1)
	}
}

// failingCreateDirectory returns err from Create, unless err is nil.
type failingCreateDirectory struct {
	spool.Directory
	err error
}

func (d *failingCreateDirectory) Create(name string) (spool.File, error) {
	if d.err != nil {
		return nil, d.err
	}
	return d.Directory.Create(name)
}

func TestOpenSucceedsOnADiskThatRefusesANewFile(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EROFS} {
		directory := &failingCreateDirectory{Directory: newFaultyDisk()}
		s := openSpool(t, directory, smallOptions)
		earlierScope := s.GetTimestampScope()
		expect.NoError(t, appendRows(s, 0, 10), s.Close(0))
		directory.err = cause
		s = openSpool(t, directory, smallOptions)
		expect.Equal(t, "has the earlier scope", s.GetTimestampScope() == earlierScope, false)
		for _, err := range []error{appendRows(s, 10, 20), s.PrepareSync(0).Run()} {
			if !errors.Is(err, spool.ErrWrite) || !errors.Is(err, cause) {
				t.Fatalf("error is %v, expected ErrWrite and %v", err, cause)
			}
		}
		directory.err = nil
		expect.NoError(t, appendRows(s, 20, 30), s.Close(0))
		s = openSpool(t, directory, smallOptions)
		times := drainLane(t, s, schema.High)
		expectRows(t, times, 0, 10, 1)
		expectRows(t, times, 20, 30, 1)
		expect.Equal(t, "lost row count", s.GetLostRowCount(), 10)
	}
}

func TestOpenRefusesADirectoryThatWasNeverWritable(t *testing.T) {
	for _, cause := range []error{syscall.EACCES, syscall.EROFS} {
		_, err := spool.Open(&failingCreateDirectory{newFaultyDisk(), cause}, testSchema, smallOptions, 0)
		if !errors.Is(err, cause) {
			t.Errorf("Open() = %v, expected %v", err, cause)
		}
	}
}

func TestRoomIsKnownBeforeARowIsRefused(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, spool.Options{})
	usedBytes := disk.getUsedBytes()
	for freeBytes, expected := range map[int]bool{1000: false, 2 << 20: true} {
		disk.capacity = usedBytes + freeBytes
		expect.Equal(t, "HasRoom", s.HasRoom(), expected)
		expect.Equal(t, "the used bytes", disk.getUsedBytes(), usedBytes)
	}
}
