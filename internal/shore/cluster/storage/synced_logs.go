package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/wire"
)

// Pebble replays whichever write-ahead logs exist, and takes an invalid record in the newest for a write that a crash
// has cut off. The file syncedLogsName therefore states what was synced of each log. It is overwritten after each sync
// of a log, but synced only when a log ends, so after a power loss it is a lower bound.
const syncedLogsName = "synced-logs"

// logPrefix describes the first length bytes of a write-ahead log.
type logPrefix struct {
	length   uint64
	checksum uint32
}

// syncedLogsFS maintains the file syncedLogsName.
type syncedLogsFS struct {
	vfs.FS
	mutex sync.Mutex
	file  vfs.File
	// prefixes holds this process's logs by number. Pebble flushes the earlier ones before it creates the first.
	prefixes map[uint64]logPrefix
}

func openSyncedLogs(fs vfs.FS, directory string) (*syncedLogsFS, error) {
	file, err := fs.OpenReadWrite(fs.PathJoin(directory, syncedLogsName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &syncedLogsFS{FS: fs, file: file, prefixes: map[uint64]logPrefix{}}, nil
}

// checkLogs fails unless each log from the number firstUnflushed on holds the bytes that were synced.
func (fs *syncedLogsFS) checkLogs(directory string, firstUnflushed uint64) error {
	data, err := io.ReadAll(fs.file)
	if err != nil {
		return err
	}
	reader := wire.NewReader(data)
	record := reader.ReadBytes()
	if reader.ReadUint32() != crc32.Checksum(record, castagnoli) || len(record) == 0 {
		return nil // the file is new or torn, which says nothing about the logs
	}
	reader = wire.NewReader(record)
	for reader.Len() > 0 && err == nil {
		number, expected := reader.ReadUvarint(), logPrefix{reader.ReadUvarint(), reader.ReadUint32()}
		if number >= firstUnflushed {
			err = checkLogPrefix(fs.FS, fs.PathJoin(directory, fmt.Sprintf("%06d.log", number)), expected)
		}
	}
	return errors.Join(err, reader.Err())
}

func checkLogPrefix(fs vfs.FS, path string, expected logPrefix) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	checksum := crc32.New(castagnoli)
	length, err := io.Copy(checksum, io.LimitReader(file, int64(expected.length)))
	if err == nil && (logPrefix{uint64(length), checksum.Sum32()}) != expected {
		err = fmt.Errorf("%s does not hold the %d bytes that were synced", path, expected.length)
	}
	return errors.Join(err, file.Close())
}

func (fs *syncedLogsFS) recordPrefix(number uint64, prefix logPrefix) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.prefixes[number] = prefix
	var record []byte
	for _, number := range slices.Sorted(maps.Keys(fs.prefixes)) {
		record = binary.AppendUvarint(binary.AppendUvarint(record, number), fs.prefixes[number].length)
		record = binary.LittleEndian.AppendUint32(record, fs.prefixes[number].checksum)
	}
	data := binary.LittleEndian.AppendUint32(wire.AppendBytes(nil, record), crc32.Checksum(record, castagnoli))
	_, err := fs.file.WriteAt(data, 0)
	return err
}

func (fs *syncedLogsFS) parseLogNumber(path string) (number uint64, isLog bool) {
	text, isLog := strings.CutSuffix(fs.PathBase(path), ".log")
	number, err := strconv.ParseUint(text, 10, 64)
	return number, isLog && err == nil
}

func (fs *syncedLogsFS) trackLog(path string, file vfs.File, err error) (vfs.File, error) {
	if number, isLog := fs.parseLogNumber(path); isLog && err == nil {
		file = &syncedLogFile{File: file, fs: fs, number: number}
	}
	return file, err
}

func (fs *syncedLogsFS) untrackLog(path string) {
	if number, isLog := fs.parseLogNumber(path); isLog {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		delete(fs.prefixes, number)
	}
}

func (fs *syncedLogsFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return fs.trackLog(path, file, err)
}

func (fs *syncedLogsFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.untrackLog(oldPath)
	file, err := fs.FS.ReuseForWrite(oldPath, path, category)
	return fs.trackLog(path, file, err)
}

func (fs *syncedLogsFS) Remove(path string) error {
	fs.untrackLog(path)
	return fs.FS.Remove(path)
}

func (fs *syncedLogsFS) Unwrap() vfs.FS { return fs.FS }

// syncedLogFile is a write-ahead log, which Pebble writes and syncs on one goroutine at a time.
type syncedLogFile struct {
	vfs.File
	fs      *syncedLogsFS
	number  uint64
	written logPrefix
}

func (f *syncedLogFile) Write(data []byte) (int, error) {
	checksum := crc32.Update(f.written.checksum, castagnoli, data) // Write may modify data
	count, err := f.File.Write(data)
	if err == nil {
		f.written = logPrefix{f.written.length + uint64(count), checksum}
	}
	return count, err
}

func (f *syncedLogFile) Sync() error { return f.recordSync(f.File.Sync()) }

func (f *syncedLogFile) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *syncedLogFile) recordSync(syncErr error) error {
	if syncErr != nil {
		return syncErr
	}
	return f.fs.recordPrefix(f.number, f.written)
}

func (f *syncedLogFile) Close() error { return errors.Join(f.File.Close(), f.fs.file.SyncData()) }
