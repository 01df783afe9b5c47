package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// digestNameFormat holds the installation ID, the range of row indexes, and the range of their times.
	digestNameFormat = "%016x-%d-%d-%d-%d.digests"
	// The digest files take at most Options.MaxBytes / digestShare: 8 million rows by default.
	digestShare = 64
	// minDigestFileSize is the disk space that the smallest file takes.
	minDigestFileSize = 4 << 10
	// maxRecoveredFileCount limits the files that Open reads because their rows have no digests yet.
	maxRecoveredFileCount = 128
)

// digestSet holds the digests of consecutive rows. A sealed set is a file of one record.
type digestSet struct {
	name         string
	size         int64
	rows         rangeset.Range
	minMs, maxMs int64
	// digests is in row order until the set is sealed. Afterwards it ascends, and is valid if isLoaded.
	digests  []uint64
	isLoaded bool
	// storedRows is nil unless they are loaded.
	storedRows *earlierRows
	// record is the file's content until a SyncJob has stored it.
	record atomic.Pointer[[]byte]
	// isObsolete keeps a SyncJob that repeats earlier work from storing a set whose file was deleted.
	isObsolete atomic.Bool
}

func (d *digestSet) formatName(installationID uint64) string {
	return fmt.Sprintf(digestNameFormat, installationID, d.rows.Start, d.rows.End, d.minMs, d.maxMs)
}

// sealDigests closes the open set, and drops the oldest sets beyond the size limit.
func (f *RepeatFilter) sealDigests() {
	if f == nil || f.open == nil {
		return
	}
	set := f.open
	record := binary.AppendUvarint(beginRecord(nil, kindDigests), uint64(len(f.lastSamples)))
	for _, key := range slices.Sorted(maps.Keys(f.lastSamples)) {
		record = wire.AppendUint64(wire.AppendUint64(record, key), f.lastSamples[key])
	}
	slices.Sort(set.digests)
	for _, digest := range set.digests {
		record = wire.AppendUint64(record, digest)
	}
	set.record.Store(new(finishRecord(record, 0)))
	set.name = set.formatName(f.log.installationID)
	set.size = int64(len(record))
	set.digests = nil
	f.open = nil
	f.sets = append(f.sets, set)
	f.unstored = append(f.unstored, set)

	totalSize := set.size
	for index, older := range slices.Backward(f.sets[:len(f.sets)-1]) {
		totalSize += max(older.size, minDigestFileSize)
		if totalSize > f.maxSpoolBytes/digestShare {
			older.isObsolete.Store(true)
			f.sets, f.obsoleteNames = slices.Delete(f.sets, index, index+1), append(f.obsoleteNames, older.name)
		}
	}
}

// storeRecord writes the set's file. Its rows must be durable.
func (d *digestSet) storeRecord(directory Directory) error {
	writer, err := directory.Create(d.name)
	if err != nil {
		return err
	}
	_, err = writer.Write(*d.record.Load())
	err = errors.Join(err, writer.Sync(), writer.Close())
	if err == nil {
		d.record.Store(nil)
	}
	return err
}

// readDigests returns nothing for an unreadable file, which can repeat a reading but not lose one.
func (d *digestSet) readDigests(directory Directory) (digests []uint64, lastSamples map[uint64]uint64) {
	var body []byte
	if record := d.record.Load(); record != nil {
		body = (*record)[prefixSize+1:]
	} else {
		records := scanner{directory: directory, file: &file{name: d.name, size: d.size}}
		if kind, stored, err := records.readRecord(); err == nil && kind == kindDigests {
			body = stored
		}
	}
	reader, lastSamples := wire.NewReader(body), map[uint64]uint64{}
	for range reader.ReadCount() {
		key := reader.ReadUint64()
		lastSamples[key] = reader.ReadUint64()
	}
	for reader.Len() > 0 && reader.Err() == nil {
		digests = append(digests, reader.ReadUint64())
	}
	return digests, lastSamples
}

// loadRepeatFilter finds the stored sets, and computes the digests of the rows after them.
func loadRepeatFilter(
	log *rowLog, rowSchema *schema.Schema, sizes map[string]int64, maxSpoolBytes int64,
) (*RepeatFilter, error) {
	f := &RepeatFilter{log: log, maxSpoolBytes: maxSpoolBytes, lastSamples: map[uint64]uint64{}}
	for name, size := range sizes {
		set := &digestSet{name: name, size: size}
		if _, err := fmt.Sscanf(name, digestNameFormat, new(uint64), &set.rows.Start, &set.rows.End, &set.minMs,
			&set.maxMs); err != nil {
			continue
		}
		if name == set.formatName(f.log.installationID) && set.rows.End <= f.log.endIndex {
			f.sets = append(f.sets, set)
			continue
		}
		// The set's spool files were deleted or rolled back, perhaps before they were saved. It must be
		// gone before its row indexes are used again.
		if err := f.log.directory.Remove(name); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(f.sets, func(a, b *digestSet) int { return cmp.Compare(a.rows.Start, b.rows.Start) })
	var storedEnd uint64
	for index, set := range slices.Backward(f.sets) {
		if digests, lastSamples := set.readDigests(f.log.directory); len(digests) > 0 {
			storedEnd, f.lastSamples = set.rows.End, lastSamples
			break
		}
		// A crash interrupted storeRecord. The file is removed now, because its replacement can have its name.
		_ = f.log.directory.Remove(set.name)
		f.sets = f.sets[:index]
	}
	for _, source := range f.log.files[max(len(f.log.files)-maxRecoveredFileCount, 0):] {
		if source.schema != nil && source.rows.End > storedEnd {
			f.recoverDigests(source, storedEnd)
		}
	}
	f.setSchema(rowSchema)
	f.StartSession()
	return f, nil
}

// recoverDigests adds a set with the readable rows of source from startIndex on.
func (f *RepeatFilter) recoverDigests(source *file, startIndex uint64) {
	keys := listChannelKeys(source.schema)
	for index, row := range f.log.readRows(source) {
		if index >= startIndex {
			f.addRow(index, row, keys)
		}
	}
	f.sealDigests()
}
