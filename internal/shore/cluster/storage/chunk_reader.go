package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

// nextChunkKinds holds the kinds of chunk that can follow each kind, or start a stream.
var nextChunkKinds = [...][]byte{
	0: {chunkHeader}, chunkHeader: {chunkState}, chunkState: {chunkState, chunkPairs},
	chunkPairs: {chunkPairs, chunkFile, chunkEnd}, chunkFile: {chunkFile, chunkEnd},
}

// ChunkReader checks the checksums and the order of an Export's chunks. The zero value expects the first.
type ChunkReader struct {
	// FileNames holds the sealed files that the pairs so far list.
	FileNames []string
	// LostNames holds the files that no node had, which a backup may therefore lack. The last chunk sets it.
	LostNames []string
	// DamagedNames holds the files of which SkipDamagedFilePart has skipped a part.
	DamagedNames []string

	kind  byte   // of the previous chunk
	count uint64 // of the chunks read
}

// IsComplete reports whether the last chunk was read.
func (c *ChunkReader) IsComplete() bool { return c.kind == chunkEnd }

// SplitFileNames divides FileNames into the files that a backup must hold, and the lost ones that are not among
// presentNames. A lost file can still be in a backup directory, from an earlier run.
func (c *ChunkReader) SplitFileNames(presentNames []string) (requiredNames, omittedNames []string) {
	for _, name := range c.FileNames {
		if slices.Contains(c.LostNames, name) && !slices.Contains(presentNames, name) {
			omittedNames = append(omittedNames, name)
		} else {
			requiredNames = append(requiredNames, name)
		}
	}
	return requiredNames, omittedNames
}

// CheckChunk reads the next chunk.
func (c *ChunkReader) CheckChunk(chunk []byte) error { return c.CopyStateFile(chunk, io.Discard) }

// CopyStateFile is CheckChunk, and writes the chunk's part of the snapshot file, if it has one, to stateFile.
func (c *ChunkReader) CopyStateFile(chunk []byte, stateFile io.Writer) error {
	return c.readChunk(chunk, func(body *wire.Reader) (err error) {
		if data := body.ReadRest(); c.kind == chunkState {
			_, err = stateFile.Write(data)
		}
		return err
	})
}

// readChunk passes the body of the next chunk, which is of c.kind, to readBody.
func (c *ChunkReader) readChunk(chunk []byte, readBody func(*wire.Reader) error) error {
	if !hasValidChecksum(chunk) {
		return fmt.Errorf("chunk %d: checksum mismatch", c.count)
	}
	reader := wire.NewReader(chunk[:len(chunk)-crc32.Size])
	kind := c.readKind(reader)
	err := reader.Err()
	if err == nil {
		c.kind = kind
		for pairs := *reader; kind == chunkPairs && pairs.Len() > 0 && pairs.Err() == nil; pairs.ReadBytes() {
			if name, isListed := store.ParseManifestKey(pairs.ReadBytes()); isListed {
				c.FileNames = append(c.FileNames, name)
			}
		}
		if kind == chunkEnd {
			c.LostNames = store.ReadNames(reader)
		}
		err = errors.Join(readBody(reader), reader.Finish())
	}
	if err != nil {
		return fmt.Errorf("chunk %d: %w", c.count, err)
	}
	c.count++
	return nil
}

func hasValidChecksum(chunk []byte) bool {
	size := len(chunk) - crc32.Size
	return size >= 0 && crc32.Checksum(chunk[:size], castagnoli) == binary.LittleEndian.Uint32(chunk[size:])
}

// readKind reads the start of a chunk, and fails reader unless that can be the next.
func (c *ChunkReader) readKind(reader *wire.Reader) byte {
	reader.ExpectVersion("snapshot chunk", formatVersion)
	kind, number := reader.ReadUint8(), reader.ReadUvarint()
	if number != c.count || !slices.Contains(nextChunkKinds[c.kind], kind) {
		reader.Fail(fmt.Errorf("number %d of kind %d is out of order", number, kind))
	}
	return kind
}

// SkipDamagedFilePart passes over chunk, and reports true, if it is a part of a sealed file that is in DamagedNames or
// now joins them by a wrong checksum. Damage cannot give another kind of chunk both the kind and a name of FileNames.
func (c *ChunkReader) SkipDamagedFilePart(chunk []byte) bool {
	reader := wire.NewReader(chunk)
	if c.readKind(reader) != chunkFile {
		return false
	}
	name := reader.ReadString()
	isKnown := slices.Contains(c.DamagedNames, name)
	if reader.Err() != nil || !isKnown && (hasValidChecksum(chunk) || !slices.Contains(c.FileNames, name)) {
		return false
	} else if !isKnown {
		c.DamagedNames = append(c.DamagedNames, name)
	}
	c.kind = chunkFile
	c.count++
	return true
}
