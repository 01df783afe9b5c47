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
	"twinsync.example/twinsync/internal/shore/store"
)

// tableBytes is the size at which a staged table ends.
const tableBytes = 64 << 20

// nextChunkKinds holds the kinds of chunk that can follow each kind, or start a stream.
var nextChunkKinds = [...][]byte{
	0: {chunkHeader}, chunkHeader: {chunkState}, chunkState: {chunkState, chunkPairs},
	chunkPairs: {chunkPairs, chunkFile, chunkEnd}, chunkFile: {chunkFile, chunkEnd},
}

// Import stages an Export's chunks in files. Nothing changes for the site until Install, and a
// restart deletes the staged files. Sealed files go to their final names, where no manifest lists them yet.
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
	// awaitedFiles holds the sealed files that the pairs list and no chunk has brought.
	awaitedFiles []string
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
	if number != i.count || !slices.Contains(nextChunkKinds[i.kind], kind) {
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
			key := reader.ReadBytes()
			if name, isListed := store.ParseManifestKey(key); isListed {
				i.awaitedFiles = append(i.awaitedFiles, name)
			}
			err = i.writePair(slices.Concat(prefix, key), reader.ReadBytes())
		}
	case chunkFile:
		name, offset := reader.ReadString(), int64(reader.ReadUvarintMax(1<<62))
		var isComplete bool
		isComplete, err = i.disk.GetSealedFiles(i.Site).WritePart(name, offset, slices.Clone(reader.ReadRest()))
		if isComplete {
			i.awaitedFiles = slices.DeleteFunc(i.awaitedFiles, func(other string) bool { return other == name })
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

// ListAwaitedFiles returns the sealed files that the store of a complete import lists, and that it has not brought.
func (i *Import) ListAwaitedFiles() []string { return i.awaitedFiles }

// Install replaces the site's store atomically, also for concurrent readers. The site's log must have no data; see
// Log.InstallStore. The caller then resets it to Snapshot.
func (i *Import) Install() error {
	i.disk.resources.Delete(i)
	return i.disk.GetSealedFiles(i.Site).ReplaceStore(i.ingestTables)
}

func (i *Import) ingestTables() error {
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
