package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// shiftNameFormat holds the installation ID, shiftFile.rows and shiftFile.writtenAtIndex.
	shiftNameFormat = "%016x-%d-%d-%d.shifts"
	shiftsPerFile   = maxListLength / 2
)

// shiftFile is an immutable file with time shifts that no longer fit in a progress record. A row needs its shift for
// as long as it is kept, because a refill must give it the time that it was saved with.
type shiftFile struct {
	name string
	rows rangeset.Range
	// writtenAtIndex is the spool's end index when the file was written. A sync past it has covered the file.
	writtenAtIndex uint64
	// shifts is empty if the file is damaged.
	shifts    []timeShift
	isWritten bool
}

func (f *shiftFile) formatName(identity Identity) string {
	return fmt.Sprintf(shiftNameFormat, identity.InstallationID, f.rows.Start, f.rows.End, f.writtenAtIndex)
}

// getShiftFilesEnd returns the index below which the rows have their shifts in files. The progress record covers them
// with a placeholder that applies to no time, so a row whose shift file is missing gets an estimate.
func (s *Spool) getShiftFilesEnd() uint64 {
	if len(s.shifts) == 0 || s.shifts[0].fromMs <= s.shifts[0].toMs {
		return 0
	}
	return s.shifts[0].endIndex
}

// moveShiftsToFiles leaves at most maxListLength shifts in the progress record. Call writeShiftFiles next.
func (s *Spool) moveShiftsToFiles() {
	for len(s.shifts) > maxListLength {
		f := &shiftFile{
			rows:           rangeset.Range{Start: s.getShiftFilesEnd(), End: s.shifts[shiftsPerFile-1].endIndex},
			writtenAtIndex: s.endIndex, shifts: slices.Clone(s.shifts[:shiftsPerFile]),
		}
		f.name = f.formatName(s.identity)
		s.shiftFiles = append(s.shiftFiles, f)
		s.shifts = s.shifts[shiftsPerFile-1:]
		s.shifts[0] = timeShift{endIndex: f.rows.End, fromMs: 1, toMs: 0}
	}
}

// writeShiftFiles writes the files that the disk does not have yet. The next SyncJob syncs them before the log.
func (s *Spool) writeShiftFiles() error {
	for _, f := range s.shiftFiles {
		if f.isWritten {
			continue
		}
		if err := s.retryWrite(func() error { return s.writeShiftFile(f) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Spool) writeShiftFile(f *shiftFile) error {
	writer, err := s.directory.Create(f.name)
	if err != nil {
		return err
	}
	record, estimateMask := appendShifts(beginRecord(nil, kindShifts), f.shifts)
	if _, err := writer.Write(finishRecord(binary.AppendUvarint(record, estimateMask), 0)); err != nil {
		return errors.Join(err, writer.Close())
	}
	s.sealedFiles = append(s.sealedFiles, openFile{writer, f.name})
	f.isWritten, s.hasCreatedFile = true, true
	return nil
}

// pruneShifts forgets the shifts whose rows are gone, and returns the names of the files that held only such.
func (s *Spool) pruneShifts() (names []string) {
	firstIndex := s.files[0].rows.Start
	s.shifts = slices.DeleteFunc(s.shifts, func(old timeShift) bool { return old.endIndex <= firstIndex })
	for len(s.shiftFiles) > 0 && s.shiftFiles[0].rows.End <= firstIndex {
		names, s.shiftFiles = append(names, s.shiftFiles[0].name), s.shiftFiles[1:]
	}
	return names
}

// loadShiftFiles reads the shift files that the progress record refers to, and deletes the others.
func (s *Spool) loadShiftFiles(sizes map[string]int64) {
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		f := &shiftFile{name: name, isWritten: true}
		if _, err := fmt.Sscanf(name, shiftNameFormat, new(uint64), &f.rows.Start, &f.rows.End,
			&f.writtenAtIndex); err != nil {
			continue
		}
		if name != f.formatName(s.identity) || f.rows.End > s.getShiftFilesEnd() {
			_ = s.directory.Remove(name) // A later attempt could remove a new file with this name.
			continue
		}
		records := scanner{directory: s.directory, file: &file{name: name, size: sizes[name]}}
		if kind, body, err := records.readRecord(); err == nil && kind == kindShifts {
			reader := wire.NewReader(body)
			f.shifts = readShifts(reader)
			applyEstimateMask(f.shifts, reader.ReadUvarint())
		}
		s.shiftFiles = append(s.shiftFiles, f)
	}
	slices.SortFunc(s.shiftFiles, func(a, b *shiftFile) int { return cmp.Compare(a.rows.End, b.rows.End) })
}
