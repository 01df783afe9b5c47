package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// A file has temporarySuffix while it is written, and partialSuffix while it is copied.
	temporarySuffix, partialSuffix = ".tmp", ".part"
	// nameKey is the last key of a file. Its value is the file's name.
	nameKey = "\xff"
	// A value is stored in pieces of pieceBytes, whose keys end with their number. Pebble tries every single bit flip
	// on a damaged block, which takes minutes for a megabyte.
	pieceBytes, pieceNumberSize = 16 << 10, 4
	// writebackBytes spreads a file's writeback, which would otherwise delay the log's fsync.
	writebackBytes = 1 << 20
)

// ErrFileUnavailable means that this replica's copy of a sealed file is missing or damaged. Another's can be intact.
var ErrFileUnavailable = errors.New("this replica lacks a file of sealed history")

// AddPair adds a pair to a file. Keys ascend and start with a byte below 0xff, and none is a prefix of another.
type AddPair = func(key, value []byte) error

// Write creates the file called name from the pairs that fill adds. It returns once the file is durable and has been
// read back. The caller then lists it.
func (f *SealedFiles) Write(name string, fill func(add AddPair) error) error {
	return f.WriteAndName(name, func(add AddPair) (string, error) { return name, fill(add) })
}

// WriteAndName is Write for a file whose name depends on its pairs, and which fill returns.
func (f *SealedFiles) WriteAndName(temporaryName string, fill func(add AddPair) (name string, err error)) error {
	if err := f.prepareFile(temporaryName); err != nil {
		return err
	}
	path := f.getPath(temporaryName + temporarySuffix)
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file.Fd() != vfs.InvalidFd {
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev6, Compression: sstable.NoCompression,
	})
	written := xxhash.New()
	add := func(key, value []byte) error {
		err := f.checkSpace()
		for offset := 0; err == nil && (offset == 0 || offset < len(value)); offset += pieceBytes {
			pieceKey := binary.BigEndian.AppendUint32(slices.Clip(key), uint32(offset/pieceBytes))
			piece := value[offset:min(offset+pieceBytes, len(value))]
			hashPair(written, pieceKey, piece)
			err = table.Set(pieceKey, piece)
		}
		return err
	}
	name, err := fill(add)
	if err == nil {
		err = errors.Join(checkName(name), add([]byte(nameKey), []byte(name)))
	}
	if err = errors.Join(err, table.Close()); err == nil {
		err = f.checkWritten(path, written.Sum64())
	}
	if err != nil {
		return errors.Join(err, f.FS.Remove(path))
	}
	return f.publishFile(path, name)
}

func hashPair(digest *xxhash.Digest, key, value []byte) {
	_, _ = digest.Write(wire.AppendUint64(wire.AppendBytes(nil, key), xxhash.Sum64(value))) // never fails
}

// checkWritten fails unless the pairs of the file at path have expectedHash.
func (f *SealedFiles) checkWritten(path string, expectedHash uint64) error {
	return readTable(f.FS, path, func(_ *sstable.Reader, pairs sstable.Iterator) error {
		digest := xxhash.New()
		for pair := pairs.First(); pair != nil; pair = pairs.Next() {
			value, _, err := pair.Value(nil)
			if err != nil {
				return err
			}
			hashPair(digest, pair.K.UserKey, value)
		}
		if digest.Sum64() != expectedHash {
			return errors.New("it does not hold what was written")
		}
		return nil
	})
}

func readTable(fs vfs.FS, path string, read func(*sstable.Reader, sstable.Iterator) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("read %s: %w", path, err)
		}
	}()
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	pairs, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err == nil {
		err = errors.Join(read(table, pairs), pairs.Error(), pairs.Close())
	}
	return errors.Join(err, table.Close())
}

// VerifyFile checks every checksum of the file at path, and that it was written under name.
func VerifyFile(fs vfs.FS, path, name string) error {
	return readTable(fs, path, func(table *sstable.Reader, pairs sstable.Iterator) error {
		if pair := pairs.Last(); pair == nil || !bytes.HasPrefix(pair.K.UserKey, []byte(nameKey)) {
			return errors.New("it has no name")
		} else if value, _, err := pair.Value(nil); err != nil || string(value) != name {
			return errors.Join(err, fmt.Errorf("it was written as %q", value))
		}
		return table.ValidateBlockChecksums()
	})
}

// Verify reads the whole file called name. If it is missing or damaged, the error is an ErrFileUnavailable.
func (f *SealedFiles) Verify(name string) error {
	return f.classifyReadError(name, VerifyFile(f.FS, f.getPath(name), name))
}

// Seek returns the first pair at or after key in the file called name, or nil. Its errors are those of Verify.
func (f *SealedFiles) Seek(name string, key []byte) (foundKey, value []byte, err error) {
	err = f.readPairs(name, func(pairs sstable.Iterator) (err error) {
		foundKey, value, err = seekPair(pairs, key)
		return err
	})
	return foundKey, value, err
}

// ReadValues returns the value of each of keys in the file called name, or nil. Its errors are those of Verify.
func (f *SealedFiles) ReadValues(name string, keys ...[]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	return values, f.readPairs(name, func(pairs sstable.Iterator) error {
		for index, key := range keys {
			foundKey, value, err := seekPair(pairs, key)
			if err != nil {
				return err
			} else if bytes.Equal(foundKey, key) {
				values[index] = value
			}
		}
		return nil
	})
}

func (f *SealedFiles) readPairs(name string, read func(sstable.Iterator) error) error {
	if containsName(f.ListLacking(), name) {
		return fmt.Errorf("%w: %s", ErrFileUnavailable, f.getPath(name))
	}
	return f.classifyReadError(name, readTable(f.FS, f.getPath(name),
		func(_ *sstable.Reader, pairs sstable.Iterator) error { return read(pairs) }))
}

func seekPair(pairs sstable.Iterator, key []byte) (foundKey, value []byte, err error) {
	for pair := pairs.SeekGE(key, 0); pair != nil && pair.K.UserKey[0] != nameKey[0]; pair = pairs.Next() {
		if foundKey == nil {
			foundKey = bytes.Clone(pair.K.UserKey[:len(pair.K.UserKey)-pieceNumberSize])
		} else if !bytes.HasPrefix(pair.K.UserKey, foundKey) {
			break
		}
		piece, _, err := pair.Value(nil)
		if value = append(value, piece...); err != nil || len(piece) < pieceBytes {
			return foundKey, value, err
		}
	}
	return foundKey, value, pairs.Error()
}

// classifyReadError has the file replaced, unless the operating system has refused the read for another cause.
func (f *SealedFiles) classifyReadError(name string, err error) error {
	if err == nil {
		return nil
	}
	errno, isRefused := errors.AsType[syscall.Errno](err)
	isMissing := errors.Is(err, os.ErrNotExist)
	if (!isRefused || isMissing || errno == syscall.EIO) && !containsName(f.ListLacking(), name) {
		err = errors.Join(err, f.change(func() error {
			if !isMissing {
				f.damaged[name] = true
			}
			return nil
		}))
	}
	return fmt.Errorf("%w: %w", ErrFileUnavailable, err)
}
