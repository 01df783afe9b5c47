package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/wire"
)

// chunkBytes is the size at which a chunk ends. One key and value can exceed it.
const chunkBytes = 1 << 20

// The kinds of chunk, in the order of a stream.
const (
	chunkHeader = iota + 1
	chunkState
	chunkPairs
	chunkEnd
)

// Export is a site's state and whole store at one log position, read as a sequence of chunks.
// Snapshot transfers and backups consist of these chunks.
type Export struct {
	disk     *Disk
	site     string
	snapshot Snapshot
	view     *pebble.Snapshot
	file     vfs.File
	kind     byte   // of the next chunk
	nextKey  []byte // without the store's prefix
	count    uint64 // of the chunks read
}

// BeginExport pins the current contents of site's store. Attach completes the export.
func (d *Disk) BeginExport(site string) *Export {
	e := &Export{disk: d, site: site, view: d.db.NewSnapshot(), kind: chunkHeader}
	d.resources.Store(e, nil)
	return e
}

// Attach opens the state that was captured together with the store. Its file may be removed afterwards.
func (e *Export) Attach(snapshot Snapshot) (err error) {
	e.snapshot = snapshot
	e.file, err = e.disk.fs.Open(e.disk.getPath(snapshot.FileID))
	return err
}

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
		err = scanPrefix(e.view, getSitePrefix(keyStore, e.site), e.nextKey, func(key, value []byte) (bool, error) {
			if complete = len(chunk) < chunkBytes; complete {
				chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value)
			} else {
				e.nextKey = slices.Clone(key)
			}
			return complete, nil
		})
	default:
		last = true
	}
	if complete {
		e.kind++
	}
	return binary.LittleEndian.AppendUint32(chunk, crc32.Checksum(chunk, castagnoli)), last, err
}

// Close releases the store's pinned contents and the state file.
func (e *Export) Close() error {
	e.disk.resources.Delete(e)
	if e.file == nil {
		return e.view.Close()
	}
	return errors.Join(e.view.Close(), e.file.Close())
}
