package storage

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/store"
)

const (
	fileBufferBytes = 256 << 10
	// writebackBytes spreads a large file's writeback, which would otherwise delay the log's fsync.
	writebackBytes = 1 << 20
)

// A snapshot file of an earlier version can be on a disk or in a backup.
const snapshotFileVersion, versionWithoutDigest, versionWithoutAgreement = 3, 2, 1

// ErrDamaged means that the database or a snapshot file is missing or does not hold what was written.
var ErrDamaged = errors.New("damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func getFileName(fileID uint64) string { return fmt.Sprintf("%016x", fileID) }

func (d *Disk) getPath(fileID uint64) string {
	return d.fs.PathJoin(d.snapshotDirectory, getFileName(fileID))
}

func (d *Disk) removeUnusedFiles() error {
	names, err := d.fs.List(d.snapshotDirectory)
	for _, log := range d.logs {
		d.lastFileID.Store(max(d.lastFileID.Load(), log.Snapshot.FileID))
		names = slices.DeleteFunc(names, func(name string) bool { return name == getFileName(log.Snapshot.FileID) })
	}
	for _, name := range names {
		err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.snapshotDirectory, name)))
	}
	return err
}

func (d *Disk) createFile() (uint64, vfs.File, error) {
	fileID := d.lastFileID.Add(1)
	file, err := d.fs.Create(d.getPath(fileID), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, nil, err
	}
	if file.Fd() == vfs.InvalidFd {
		// A file in memory has no writeback, and each of its syncs copies all of it.
		return fileID, file, nil
	}
	return fileID, vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

// finishFile makes file and its name durable, and closes it.
func (d *Disk) finishFile(file vfs.File) error {
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return store.SyncDirectory(d.fs, d.snapshotDirectory)
}

// RemoveFile deletes a snapshot file. A fileID of 0 names no file.
func (d *Disk) RemoveFile(fileID uint64) error {
	if fileID == 0 {
		return nil
	}
	if err := d.fs.Remove(d.getPath(fileID)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// copyingWriter protects the caller's bytes from vfs.File.Write, which may modify them.
type copyingWriter struct{ *bufio.Writer }

func (w copyingWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, fileBufferBytes/2) {
		if _, err := w.Writer.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// WriteState stores agreement and what writeState produces in a new durable file, and returns the file's ID.
func (d *Disk) WriteState(agreement Agreement, writeState func(io.Writer) error) (uint64, error) {
	fileID, file, err := d.createFile()
	if err != nil {
		return 0, err
	}
	buffer, checksum := copyingWriter{bufio.NewWriterSize(file, fileBufferBytes)}, crc32.New(castagnoli)
	output := io.MultiWriter(checksum, buffer)
	_, err = output.Write([]byte{snapshotFileVersion})
	if err = errors.Join(err, agreement.write(output)); err == nil {
		err = writeState(output)
	}
	_, _ = buffer.Write(binary.LittleEndian.AppendUint32(nil, checksum.Sum32())) // Flush returns the error
	return fileID, errors.Join(err, buffer.Flush(), d.finishFile(file))
}

// ReadState verifies a file's checksum, and only then passes its state to readState.
func (d *Disk) ReadState(fileID uint64, readState func(io.Reader) error) (agreement Agreement, err error) {
	file, err := d.fs.Open(d.getPath(fileID))
	if errors.Is(err, os.ErrNotExist) {
		return agreement, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return agreement, err
	}
	state, err := verifyState(file, &agreement)
	if err = cmp.Or(err, d.capabilities.CheckActive(agreement.Capabilities)); err == nil {
		err = readState(bufio.NewReaderSize(state, fileBufferBytes))
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return agreement, fmt.Errorf("snapshot file %s: %w", d.getPath(fileID), err)
	}
	return agreement, nil
}

// VerifyState checks a file without restoring it. A fileID of 0 names no file.
func (d *Disk) VerifyState(fileID uint64) error {
	if fileID == 0 {
		return nil
	}
	_, err := d.ReadState(fileID, func(io.Reader) error { return nil })
	return err
}

func verifyState(file vfs.File, agreement *Agreement) (io.Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := info.Size() - crc32.Size
	if size < 1 {
		return nil, fmt.Errorf("%w: it is truncated", ErrDamaged)
	}
	checksum := crc32.New(castagnoli)
	trailer := make([]byte, crc32.Size)
	_, copyErr := io.Copy(checksum, io.NewSectionReader(file, 0, size))
	_, trailerErr := io.ReadFull(io.NewSectionReader(file, size, crc32.Size), trailer)
	state := io.NewSectionReader(file, 0, size)
	switch err := errors.Join(copyErr, trailerErr); {
	case err != nil:
		return nil, err
	case !bytes.Equal(trailer, binary.LittleEndian.AppendUint32(nil, checksum.Sum32())):
		return nil, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	return state, readStateHeader(state, agreement)
}

// SkipStateHeader reads a snapshot file up to the start of the state machine's bytes. It verifies no checksum.
func SkipStateHeader(file io.Reader) error { return readStateHeader(file, new(Agreement)) }

func readStateHeader(file io.Reader, agreement *Agreement) error {
	var version uint8
	switch err := binary.Read(file, binary.LittleEndian, &version); {
	case err != nil || version == versionWithoutAgreement:
		return err
	case version != snapshotFileVersion && version != versionWithoutDigest:
		return fmt.Errorf("version %d is not supported: this build reads version %d", version, snapshotFileVersion)
	}
	return agreement.read(file, version)
}
