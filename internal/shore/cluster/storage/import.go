package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/wire"
)

// tableBytes is the size at which a staged table ends.
const tableBytes = 64 << 20

// Import stages an Export's chunks in files. Nothing changes for the site until Install, and a
// restart deletes the staged files. Sealed files go to their final names, where no manifest lists them yet.
type Import struct {
	ChunkReader
	// Site and Snapshot are set by the first chunk.
	Site     string
	Snapshot Snapshot

	disk     *Disk
	state    vfs.File
	table    *sstable.Writer
	tableIDs []uint64
	// copiedFiles holds the sealed files that are complete.
	copiedFiles []string
}

// BeginImport returns an import that expects the first chunk. The caller installs or closes it.
func (d *Disk) BeginImport() *Import {
	i := &Import{disk: d}
	d.resources.Store(i, nil)
	return i
}

// WriteChunk stages the next chunk, and reports whether the import is complete and verified.
func (i *Import) WriteChunk(chunk []byte) (complete bool, err error) {
	err = i.readChunk(chunk, i.writeBody)
	return err == nil && i.IsComplete(), err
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
	case chunkFile:
		name, offset := reader.ReadString(), int64(reader.ReadUvarintMax(1<<62))
		var isComplete bool
		isComplete, err = i.disk.GetSealedFiles(i.Site).WritePart(name, offset, slices.Clone(reader.ReadRest()))
		if isComplete {
			i.copiedFiles = append(i.copiedFiles, name)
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
// It omits the lost and the damaged ones.
func (i *Import) ListAwaitedFiles() []string {
	names, _ := i.SplitFileNames(nil)
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.Contains(i.copiedFiles, name) || slices.Contains(i.DamagedNames, name)
	})
}

// FetchFile copies the file called name through readPart, unless the disk already holds it intact.
func (i *Import) FetchFile(name string, readPart func(name string, offset int64) ([]byte, error)) error {
	if files := i.disk.GetSealedFiles(i.Site); files.Verify(name) != nil {
		if err := files.Fetch(name, readPart); err != nil {
			return fmt.Errorf("copy %s: %w", name, err)
		}
	}
	i.copiedFiles = append(i.copiedFiles, name)
	return nil
}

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
