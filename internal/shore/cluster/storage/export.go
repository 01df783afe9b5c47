package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

// chunkBytes is the size at which a chunk ends. One key and value can exceed it.
const chunkBytes = 1 << 20

// The kinds of chunk, in the order of a stream.
const (
	chunkHeader = iota + 1
	chunkState
	chunkPairs
	chunkEnd
	// chunkFile holds a part of a sealed file. Those of a backup precede its chunkEnd.
	chunkFile
)

// Export is a site's state and whole store at one log position, read as a sequence of chunks.
// Snapshot transfers and backups consist of these chunks.
type Export struct {
	disk     *Disk
	site     string
	snapshot Snapshot
	// pairs is at the next pair to export. A Pebble snapshot would not do: Import.Install excises
	// the store, and only open iterators keep seeing the old data.
	pairs *pebble.Iterator
	file  vfs.File
	kind  byte   // of the next chunk
	count uint64 // of the chunks read
	// hasFiles means that the export has the sealed files. fileNames holds those that the pairs so far list and that
	// are not read yet, and fileOffset is the position in the first.
	hasFiles     bool
	fileNames    []string
	fileOffset   int64
	releaseFiles func()
	// lostNames holds the files that were lost on all nodes when the export began. It has none of their parts.
	lostNames []string
}

// BeginExport pins the current contents of site's store. Attach completes the export.
func (d *Disk) BeginExport(site string) (*Export, error) {
	prefix, releaseFiles := getSitePrefix(keyStore, site), d.GetSealedFiles(site).Pin()
	pairs, err := d.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: store.GetPrefixEnd(prefix)})
	if err != nil {
		releaseFiles()
		return nil, err
	}
	pairs.First() // ReadChunk returns any error.
	e := &Export{disk: d, site: site, pairs: pairs, kind: chunkHeader, releaseFiles: releaseFiles}
	e.lostNames = d.GetSealedFiles(site).ListLost()
	d.resources.Store(e, nil)
	return e, nil
}

// Attach opens the state that was captured together with the store. Its file may be removed afterwards.
func (e *Export) Attach(snapshot Snapshot) (err error) {
	e.snapshot = snapshot
	e.file, err = e.disk.fs.Open(e.disk.getPath(snapshot.FileID))
	return err
}

// IncludeFiles adds the sealed files, which a peer fetches by itself. It must precede ReadChunk, which then fails if
// one is missing or damaged, unless it is lost.
func (e *Export) IncludeFiles() { e.hasFiles = true }

// ReadChunk returns the next chunk, and whether it is the last.
func (e *Export) ReadChunk() (chunk []byte, last bool, err error) {
	chunk = binary.AppendUvarint([]byte{formatVersion, e.kind}, e.count)
	e.count++
	complete := true
	switch e.kind {
	case chunkHeader:
		chunk = e.snapshot.appendTo(wire.AppendString(chunk, e.site))
	case chunkState:
		var state []byte
		state, err = io.ReadAll(io.LimitReader(e.file, chunkBytes))
		chunk, complete = append(chunk, state...), len(state) < chunkBytes
	case chunkPairs:
		chunk, err = e.appendPairs(chunk)
		complete = !e.pairs.Valid()
	case chunkFile:
		chunk, err = e.appendFilePart(chunk)
	default:
		chunk, last = store.AppendNames(chunk, e.lostNames), true
	}
	switch {
	case !complete:
	case e.kind < chunkPairs:
		e.kind++
	case e.hasFiles && len(e.fileNames) > 0:
		e.kind = chunkFile
	default:
		e.kind = chunkEnd
	}
	return binary.LittleEndian.AppendUint32(chunk, crc32.Checksum(chunk, castagnoli)), last, err
}

// ParseChunkSite returns the site whose export starts with chunk, if one does.
func ParseChunkSite(chunk []byte) (site string, isHeader bool) {
	reader := wire.NewReader(chunk)
	if reader.ReadUint8() != formatVersion || reader.ReadUint8() != chunkHeader || reader.ReadUvarint() != 0 {
		return "", false
	}
	return reader.ReadString(), reader.Err() == nil
}

// appendPairs fills chunk with the next pairs, whose keys omit the store's prefix.
func (e *Export) appendPairs(chunk []byte) ([]byte, error) {
	prefixLength := len(getSitePrefix(keyStore, e.site))
	for ; e.pairs.Valid() && len(chunk) < chunkBytes; e.pairs.Next() {
		value, err := e.pairs.ValueAndErr()
		if err != nil {
			return nil, err
		}
		key := e.pairs.Key()[prefixLength:]
		if name, isListed := store.ParseManifestKey(key); isListed && !slices.Contains(e.lostNames, name) {
			e.fileNames = append(e.fileNames, name)
		}
		chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value)
	}
	return chunk, e.pairs.Error()
}

// appendFilePart fills chunk with the next part of a sealed file. It verifies the file before its first.
func (e *Export) appendFilePart(chunk []byte) ([]byte, error) {
	files, name, offset := e.disk.GetSealedFiles(e.site), e.fileNames[0], e.fileOffset
	if offset == 0 {
		if err := files.Verify(name); err != nil {
			return nil, err
		}
	}
	part, err := files.ReadPart(name, offset)
	if e.fileOffset += store.PartBytes; len(part) < store.PartBytes {
		e.fileNames, e.fileOffset = e.fileNames[1:], 0
	}
	return append(binary.AppendUvarint(wire.AppendString(chunk, name), uint64(offset)), part...), err
}

// Close releases the store's pinned contents and the state file.
func (e *Export) Close() error {
	e.disk.resources.Delete(e)
	e.releaseFiles()
	if e.file == nil {
		return e.pairs.Close()
	}
	return errors.Join(e.pairs.Close(), e.file.Close())
}
