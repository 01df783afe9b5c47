package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/wire"
)

// tableBytes is the size at which a staged table ends.
const tableBytes = 64 << 20

// Import stages an Export's chunks in files. Nothing changes for the site until Install, and a
// restart deletes the staged files.
type Import struct {
	// Site and Snapshot are set by the first chunk.
	Site     string
	Snapshot Snapshot

	disk     *Disk
	kind     byte   // of the previous chunk
	count    uint64 // of the chunks written
	state    vfs.File
	table    *sstable.Writer
	tableIDs []uint64
}

// BeginImport returns an import that expects the first chunk. The caller installs or closes it.
func (d *Disk) BeginImport() *Import {
	i := &Import{disk: d}
	d.resources.Store(i, nil)
	return i
}

// WriteChunk stages the next chunk, and reports whether the import is complete and verified.
func (i *Import) WriteChunk(chunk []byte) (complete bool, err error) {
	size := len(chunk) - crc32.Size
	if size < 0 || crc32.Checksum(chunk[:size], castagnoli) != binary.LittleEndian.Uint32(chunk[size:]) {
		return false, fmt.Errorf("chunk %d: checksum mismatch", i.count)
	}
	reader := wire.NewReader(chunk[:size])
	reader.ExpectVersion("snapshot chunk", formatVersion)
	kind, number := reader.ReadUint8(), reader.ReadUvarint()
	repeats := kind == i.kind && (kind == chunkState || kind == chunkPairs)
	if number != i.count || kind > chunkEnd || kind != i.kind+1 && !repeats {
		reader.Fail(fmt.Errorf("number %d of kind %d is out of order", number, kind))
	}
	err = reader.Err()
	if err == nil {
		i.kind = kind
		err = errors.Join(i.writeBody(reader), reader.Finish())
	}
	if err != nil {
		return false, fmt.Errorf("chunk %d: %w", i.count, err)
	}
	i.count++
	return kind == chunkEnd, nil
}

func (i *Import) writeBody(reader *wire.Reader) (err error) {
	switch i.kind {
	case chunkHeader:
		i.Site, i.Snapshot = reader.ReadString(), readSnapshot(reader)
		i.Snapshot.FileID, i.state, err = i.disk.createFile()
	case chunkState:
		_, err = i.state.Write(slices.Clone(reader.ReadRest()))
	case chunkPairs:
		for prefix := getSitePrefix(keyStore, i.Site); reader.Len() > 0 && err == nil; {
			err = i.writePair(slices.Concat(prefix, reader.ReadBytes()), reader.ReadBytes())
		}
	case chunkEnd:
		err = i.closeFiles()
		if err == nil {
			err = i.disk.VerifyState(i.Snapshot.FileID)
		}
	}
	return err
}

func (i *Import) writePair(key, value []byte) error {
	if i.table == nil {
		fileID, file, err := i.disk.createFile()
		if err != nil {
			return err
		}
		i.tableIDs = append(i.tableIDs, fileID)
		options := i.disk.pebbleOptions.MakeWriterOptions(0, i.disk.db.TableFormat())
		i.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if err := i.table.Set(key, value); err != nil || i.table.Raw().EstimatedSize() < tableBytes {
		return err
	}
	return i.closeTable()
}

func (i *Import) closeTable() error {
	table := i.table
	i.table = nil
	if table == nil {
		return nil
	}
	return table.Close()
}

func (i *Import) closeFiles() error {
	state := i.state
	i.state = nil
	if state == nil {
		return i.closeTable()
	}
	return errors.Join(i.closeTable(), i.disk.finishFile(state))
}

// Install replaces the site's store atomically, also for concurrent readers. The caller then
// resets the log to Snapshot. A crash in between leaves a store that is ahead of the log, as
// any crash does.
func (i *Import) Install() error {
	i.disk.resources.Delete(i)
	span := getStoreSpan(i.Site)
	if len(i.tableIDs) == 0 {
		return i.disk.db.Excise(context.Background(), span)
	}
	var paths []string
	for _, fileID := range i.tableIDs {
		paths = append(paths, i.disk.getPath(fileID))
	}
	_, err := i.disk.db.IngestAndExcise(context.Background(), paths, nil, nil, span)
	return err
}

// Close deletes the files of an import that was not installed.
func (i *Import) Close() error {
	i.disk.resources.Delete(i)
	_ = i.closeFiles() // a table repeats the error that WriteChunk returned
	err := i.disk.RemoveFile(i.Snapshot.FileID)
	for _, fileID := range i.tableIDs {
		err = errors.Join(err, i.disk.RemoveFile(fileID))
	}
	return err
}
