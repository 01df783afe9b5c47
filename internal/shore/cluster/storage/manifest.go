package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"twinsync.example/twinsync/internal/base/wire"
)

// Pebble takes an invalid record of its MANIFEST for a write that a crash has cut off, and opens without the tables
// that the rest of the file names. A marker therefore states how many bytes were synced, as NAME.LENGTH.
const manifestLengthMarker = "manifest-length"

// manifestFS moves the marker after each sync of a MANIFEST, and so before Pebble deletes what the edit replaces.
type manifestFS struct {
	vfs.FS
	marker *atomicfs.Marker
}

func (fs manifestFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if name := fs.PathBase(path); err == nil && strings.HasPrefix(name, "MANIFEST-") {
		file = &manifestFile{File: file, name: name, marker: fs.marker}
	}
	return file, err
}

func (fs manifestFS) Unwrap() vfs.FS { return fs.FS }

type manifestFile struct {
	vfs.File
	name   string
	marker *atomicfs.Marker
}

func (f *manifestFile) Sync() error {
	info, err := f.Stat()
	if err == nil {
		err = f.File.Sync()
	}
	if err != nil {
		return err
	}
	return f.marker.Move(fmt.Sprint(f.name, ".", info.Size()))
}

// checkManifest fails unless every synced record of the database's MANIFEST is valid. A MANIFEST that markerValue
// does not name was closed, so all of it counts as synced. It passes each of those records to visit.
func checkManifest(
	fs vfs.FS, directory string, description *pebble.DBDesc, markerValue string, visit func(edit []byte),
) error {
	if !description.Exists {
		names, err := fs.List(directory)
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }) {
			return fmt.Errorf("the marker that names the MANIFEST: %w", os.ErrNotExist)
		}
		return err
	}
	file, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	info, err := file.Stat()
	if err != nil {
		return err
	}
	syncedLength := max(info.Size(), 1)
	if text, found := strings.CutPrefix(markerValue, fs.PathBase(description.ManifestFilename)+"."); found {
		if syncedLength, err = strconv.ParseInt(text, 10, 64); err != nil {
			return err
		}
	}
	for reader := record.NewReader(file, 0); reader.Offset() < syncedLength; {
		offset := reader.Offset()
		edit, err := reader.Next()
		var data []byte
		if err == nil {
			data, err = io.ReadAll(edit)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			err = errors.New("the record is missing or invalid")
		}
		if err != nil {
			return fmt.Errorf("%s at byte %d of %d synced ones: %w", description.ManifestFilename, offset,
				syncedLength, err)
		}
		visit(data)
	}
	return nil
}

// parseFirstUnflushedLog returns the number of the oldest write-ahead log that is needed after a MANIFEST record, or 0
// if the record does not change it. Pebble's decoder is internal. It writes LevelDB's tags, and these two first.
func parseFirstUnflushedLog(edit []byte) uint64 {
	const tagComparator, tagLogNumber = 1, 2
	reader := wire.NewReader(edit)
	tag := reader.ReadUvarint()
	if tag == tagComparator {
		reader.ReadBytes()
		tag = reader.ReadUvarint()
	}
	if tag != tagLogNumber {
		return 0
	}
	return reader.ReadUvarint()
}
