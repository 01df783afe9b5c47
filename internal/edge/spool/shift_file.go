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

func (f *shiftFile) formatName(installationID uint64) string {
	return fmt.Sprintf(shiftNameFormat, installationID, f.rows.Start, f.rows.End, f.writtenAtIndex)
}

// getFilesEnd returns the index below which the rows have their shifts in files. The progress record covers them
// with a placeholder that applies to no time, so a row whose shift file is missing gets an estimate.
func (t *timeShifts) getFilesEnd() uint64 {
	if len(t.recent) == 0 || t.recent[0].fromMs <= t.recent[0].toMs {
		return 0
	}
	return t.recent[0].endIndex
}

// moveToFiles leaves at most maxListLength shifts in the progress record. Call writeShiftFiles next.
func (t *timeShifts) moveToFiles(log *rowLog) {
	for len(t.recent) > maxListLength {
		f := &shiftFile{
			rows:           rangeset.Range{Start: t.getFilesEnd(), End: t.recent[shiftsPerFile-1].endIndex},
			writtenAtIndex: log.endIndex, shifts: slices.Clone(t.recent[:shiftsPerFile]),
		}
		f.name = f.formatName(log.installationID)
		t.files = append(t.files, f)
		t.recent = t.recent[shiftsPerFile-1:]
		t.recent[0] = timeShift{endIndex: f.rows.End, fromMs: 1, toMs: 0}
	}
}

// writeShiftFiles writes the files that the disk does not have yet. The next SyncJob syncs them before the log.
func (s *Spool) writeShiftFiles() error {
	for _, f := range s.shifts.files {
		if f.isWritten {
			continue
		}
		if err := s.retryWrite(func() error { return f.write(&s.log) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *shiftFile) write(log *rowLog) error {
	writer, err := log.directory.Create(f.name)
	if err != nil {
		return err
	}
	record, estimateMask := appendShifts(beginRecord(nil, kindShifts), f.shifts)
	if _, err := writer.Write(finishRecord(binary.AppendUvarint(record, estimateMask), 0)); err != nil {
		return errors.Join(err, writer.Close())
	}
	log.sealedFiles = append(log.sealedFiles, openFile{writer, f.name})
	f.isWritten, log.hasCreatedFile = true, true
	return nil
}

// prune forgets the shifts of the rows before firstIndex, and returns the names of the files that held only such.
func (t *timeShifts) prune(firstIndex uint64) (names []string) {
	t.recent = slices.DeleteFunc(t.recent, func(old timeShift) bool { return old.endIndex <= firstIndex })
	for len(t.files) > 0 && t.files[0].rows.End <= firstIndex {
		names, t.files = append(names, t.files[0].name), t.files[1:]
	}
	return names
}

// loadFiles reads the shift files that the progress record refers to, and deletes the others.
func (t *timeShifts) loadFiles(log *rowLog, sizes map[string]int64) {
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		f := &shiftFile{name: name, isWritten: true}
		if _, err := fmt.Sscanf(name, shiftNameFormat, new(uint64), &f.rows.Start, &f.rows.End,
			&f.writtenAtIndex); err != nil {
			continue
		}
		if name != f.formatName(log.installationID) || f.rows.End > t.getFilesEnd() {
			_ = log.directory.Remove(name) // A later attempt could remove a new file with this name.
			continue
		}
		records := scanner{directory: log.directory, file: &file{name: name, size: sizes[name]}}
		if kind, body, err := records.readRecord(); err == nil && kind == kindShifts {
			reader := wire.NewReader(body)
			f.shifts = readShifts(reader)
			applyEstimateMask(f.shifts, reader.ReadUvarint())
		}
		t.files = append(t.files, f)
	}
	slices.SortFunc(t.files, func(a, b *shiftFile) int { return cmp.Compare(a.rows.End, b.rows.End) })
}

// appendShifts appends at most maxListLength shifts. estimateMask has one bit for the isEstimate of each.
func appendShifts(dst []byte, shifts []timeShift) (_ []byte, estimateMask uint64) {
	dst = binary.AppendUvarint(dst, uint64(len(shifts)))
	for index, shift := range shifts {
		if shift.isEstimate {
			estimateMask |= 1 << index
		}
		dst = binary.AppendVarint(binary.AppendVarint(dst, shift.fromMs), shift.toMs)
		dst = binary.AppendUvarint(binary.AppendVarint(dst, shift.shiftMs), shift.endIndex)
	}
	return dst, estimateMask
}

func readShifts(reader *wire.Reader) (shifts []timeShift) {
	for range reader.ReadUvarintMax(maxListLength) {
		shifts = append(shifts, timeShift{
			fromMs: reader.ReadVarint(), toMs: reader.ReadVarint(), shiftMs: reader.ReadVarint(),
			endIndex: reader.ReadUvarint(),
		})
	}
	return shifts
}

func applyEstimateMask(shifts []timeShift, estimateMask uint64) {
	for index := range shifts {
		shifts[index].isEstimate = estimateMask>>index&1 != 0
	}
}
