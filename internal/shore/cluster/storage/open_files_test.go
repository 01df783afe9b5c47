package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	fs.openCount.Add(1)
	return countedFile{file, fs}, nil
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func getTablePrefix(table int) []byte { return getSitePrefix(keyStore, fmt.Sprint("site", table)) }

// writeTables flushes valueCount values of 4 kB to each of tableCount stores, which never share a table.
func writeTables(test testing.TB, disk *Disk, tableCount, valueCount int) {
	var boundaries [][]byte
	for table := range tableCount {
		boundaries = append(boundaries, getTablePrefix(table))
	}
	slices.SortFunc(boundaries, bytes.Compare)
	disk.spans.boundaries.Store(&boundaries)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4000)
	for table := range tableCount {
		for index := range uint32(valueCount) {
			_, _ = random.Read(value) // cannot fail
			expect.NoError(test,
				disk.db.Set(binary.BigEndian.AppendUint32(getTablePrefix(table), index), value, pebble.NoSync))
		}
	}
	expect.NoError(test, disk.db.Flush())
}

func compactStores(test testing.TB, disk *Disk) {
	expect.NoError(test, disk.db.Compact(test.Context(), []byte{keyStore}, []byte{keyStore + 1}, false))
}

// readTable reads the first valueCount values of a table.
func readTable(test testing.TB, disk *Disk, table, valueCount int) {
	readCount := 0
	expect.NoError(test, scanPrefix(disk.db, getTablePrefix(table), nil, func(_, _ []byte) (bool, error) {
		readCount++
		return readCount < valueCount, nil
	}))
	expect.Equal(test, "values read", readCount, valueCount)
}

func TestOpenFileCountIsIndependentOfTableCount(t *testing.T) {
	const tableCount = 400
	fs := &countingFS{FS: vfs.NewMem()}
	disk := openTestDisk(t, fs)
	writeTables(t, disk, tableCount, 2)
	compactStores(t, disk)
	expect.Equal(t, "table count", disk.db.Metrics().Total().TablesCount, tableCount)
	for table := range tableCount {
		readTable(t, disk, table, 2)
	}
	// Pebble closes evicted tables in the background.
	expect.WaitUntil(t, func() bool { return fs.openCount.Load() <= 64 }, func() string {
		return fmt.Sprintf("%d tables are open; expected at most 64", fs.openCount.Load())
	})
}

// BenchmarkManyTables uses 900 tables of 1 MB, all of which Pebble's default limit would keep open.
func BenchmarkManyTables(b *testing.B) {
	const tableCount, valueCount = 900, 250
	disk, err := Open(Options{
		FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler),
		OnFatal: func(err error) { panic(err) },
	})
	expect.NoError(b, err)
	b.Cleanup(func() { expect.NoError(b, disk.Close()) })
	writeTables(b, disk, tableCount, valueCount)
	compactStores(b, disk)
	for _, readCount := range []int{1, valueCount} {
		b.Run(fmt.Sprint("Read/values=", readCount), func(b *testing.B) {
			for b.Loop() {
				readTable(b, disk, rand.IntN(tableCount), readCount)
			}
		})
	}
	b.Run("RewriteAndCompact", func(b *testing.B) {
		for b.Loop() {
			writeTables(b, disk, tableCount, 1)
			compactStores(b, disk)
		}
	})
}
