package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	testDatabasePath = "/a/data/db"
	testKeyCount     = 1200
)

// writeFlushedKeys returns a stopped disk whose keys are all in tables, from six flushes.
func writeFlushedKeys(test *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	db := openTestDisk(test, fs).db
	for index := range testKeyCount {
		expect.NoError(test, db.Set(fmt.Appendf(nil, "x%04d", index), []byte("value"), pebble.Sync))
		if index%200 == 199 {
			expect.NoError(test, db.Flush())
		}
	}
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

// countKeys opens the disk in fs and reads the keys of writeFlushedKeys.
func countKeys(fs vfs.FS) (count int, err error) {
	options := Options{
		FS: fs, Directory: "/a/data", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		OnFatal: func(err error) { panic(err) },
	}
	disk, err := Open(options)
	if err != nil {
		return 0, err
	}
	err = scanPrefix(disk.db, []byte("x"), nil, func(_, _ []byte) (bool, error) { count++; return true, nil })
	return count, errors.Join(err, disk.Close(), checkDamageMarker(options))
}

// editFile returns a copy of fs in which edit has replaced a file of the database. A nil result deletes the file.
func editFile(test *testing.T, fs *vfs.MemFS, name string, edit func([]byte) []byte) vfs.FS {
	fs, path := fs.CrashClone(vfs.CrashCloneCfg{}), fs.PathJoin(testDatabasePath, name)
	file, err := fs.Open(path)
	expect.NoError(test, err)
	data, err := io.ReadAll(file)
	expect.NoError(test, err, file.Close(), fs.Remove(path))
	if data = edit(data); data != nil {
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		expect.NoError(test, err)
		_, err = file.Write(data)
		expect.NoError(test, err, file.Close())
	}
	return fs
}

func TestDamageToAnyFileIsReportedOrHarmless(t *testing.T) {
	fs := writeFlushedKeys(t)
	names, err := fs.List(testDatabasePath)
	expect.NoError(t, err)
	for _, name := range names {
		edits := map[string]func([]byte) []byte{"deleted": func([]byte) []byte { return nil }}
		stepCount := 4
		if strings.HasPrefix(name, "MANIFEST") {
			stepCount = 100
		}
		for step := range stepCount {
			edits[fmt.Sprint("truncated at step ", step)] = func(data []byte) []byte {
				return data[:len(data)*step/stepCount]
			}
			edits[fmt.Sprint("inverted at step ", step)] = func(data []byte) []byte {
				if len(data) > 0 {
					data[len(data)*step/stepCount] ^= 0xff
				}
				return data
			}
		}
		for description, edit := range edits {
			count, err := countKeys(editFile(t, fs, name, edit))
			if !errors.Is(err, ErrDamaged) && (err != nil || count != testKeyCount) {
				t.Errorf("%s %s: read %d of %d keys with error %v", name, description, count, testKeyCount, err)
			}
		}
	}
}

func TestUnsyncedEndOfTheManifestIsNoDamage(t *testing.T) {
	fs := writeFlushedKeys(t)
	description, err := pebble.Peek(testDatabasePath, fs)
	expect.NoError(t, err)
	count, err := countKeys(editFile(t, fs, fs.PathBase(description.ManifestFilename), func(data []byte) []byte {
		return slices.Concat(data, data[:20])
	}))
	expect.NoError(t, err)
	expect.Equal(t, "key count", count, testKeyCount)
}

func TestRefusedAccessAndASecondProcessAreNoDamage(t *testing.T) {
	fs := writeFlushedKeys(t)
	_, err := countKeys(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EACCES
		}
		return nil
	})))
	if !errors.Is(err, syscall.EACCES) || errors.Is(err, ErrDamaged) {
		t.Errorf("with unreadable tables, Open returned %v", err)
	}
	openTestDisk(t, fs)
	if _, err := countKeys(fs); err == nil || !strings.Contains(err.Error(), "no other process") {
		t.Errorf("a second Open returned %v", err)
	}
}

func TestDamageToAnUnflushedLogIsReported(t *testing.T) {
	for _, ending := range []string{"close", "kill"} {
		fs := vfs.NewCrashableMem()
		disk, err := Open(Options{
			FS: fs, Directory: "/a/data", MemoryBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler),
		})
		expect.NoError(t, err)
		for index := range testKeyCount {
			expect.NoError(t, disk.db.Set(fmt.Appendf(nil, "x%04d", index), make([]byte, 800), pebble.Sync))
		}
		stopped := vfs.NewCrashableMem()
		_, err = vfs.Clone(fs, stopped, "/", "/", vfs.CloneSync) // a kill loses no unsynced byte
		expect.NoError(t, err, disk.Close())
		if ending == "close" {
			stopped = fs
		}
		names, err := stopped.List(testDatabasePath)
		expect.NoError(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
		expect.Equal(t, "log count", len(names), 3)
		for _, name := range names {
			count, err := countKeys(editFile(t, stopped, name, func(data []byte) []byte { return data }))
			expect.NoError(t, err)
			expect.Equal(t, "key count without damage", count, testKeyCount)
			for description, edit := range map[string]func([]byte) []byte{
				"deleted":             func([]byte) []byte { return nil },
				"emptied":             func(data []byte) []byte { return data[:0] },
				"truncated":           func(data []byte) []byte { return data[:len(data)-100] },
				"inverted at its end": func(data []byte) []byte { data[len(data)-100] ^= 0xff; return data },
			} {
				if count, err := countKeys(editFile(t, stopped, name, edit)); !errors.Is(err, ErrDamaged) {
					t.Errorf("%s %s after a %s: read %d keys with error %v", name, description, ending, count, err)
				}
			}
		}
	}
}

func TestMissingFlushedLogIsNoDamage(t *testing.T) {
	fs := writeFlushedKeys(t)
	names, err := fs.List(testDatabasePath)
	expect.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	count, err := countKeys(editFile(t, fs, slices.Min(names), func([]byte) []byte { return nil }))
	expect.NoError(t, err)
	expect.Equal(t, "key count", count, testKeyCount)
}

func TestTruncationOfAnOpenTableIsReported(t *testing.T) {
	options := Options{
		FS: vfs.Default, Directory: t.TempDir(), MemoryBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler),
	}
	disk, err := Open(options)
	expect.NoError(t, err)
	defer func() { expect.NoError(t, disk.Close()) }()
	for index := range testKeyCount {
		expect.NoError(t, disk.db.Set(fmt.Appendf(nil, "x%04d", index), make([]byte, 800), pebble.NoSync))
	}
	readKey := func(key string) error {
		return scanPrefix(disk.db, []byte(key), nil, func(_, _ []byte) (bool, error) { return false, nil })
	}
	expect.NoError(t, disk.db.Flush(), readKey("x0000"))
	paths, err := filepath.Glob(filepath.Join(options.Directory, databaseName, "*.sst"))
	expect.NoError(t, err, os.Truncate(paths[0], 0))
	if readKey("x1000") == nil || !errors.Is(checkDamageMarker(options), ErrDamaged) {
		t.Error("a read of the truncated table did not fail and mark the database as damaged")
	}
}

func TestFailedTableWriteIsFatal(t *testing.T) {
	var isFatal atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") && !isFatal.Load() {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	disk, err := Open(Options{
		FS: fs, Directory: "/data", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		OnFatal: func(error) { isFatal.Store(true) },
	})
	expect.NoError(t, err)
	defer func() { isFatal.Store(true); expect.NoError(t, disk.Close()) }()
	expect.NoError(t, disk.db.Set([]byte("x"), nil, pebble.Sync))
	_, err = disk.db.AsyncFlush()
	expect.NoError(t, err)
	expect.WaitUntil(t, isFatal.Load, func() string { return "OnFatal was not called" })
}
