package spool_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// unreadableDirectory returns EIO for the bytes from start to end of each file whose name begins with prefix.
type unreadableDirectory struct {
	spool.Directory
	prefix     string
	start, end int64
}

func (d *unreadableDirectory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	if strings.HasPrefix(name, d.prefix) && offset < d.end && d.start < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return d.Directory.ReadAt(name, buffer, offset)
}

// writeThreeRuns returns a directory with 1,000 rows in each of three files, and their scopes.
func writeThreeRuns(t *testing.T) (directory *unreadableDirectory, scopes []uint32) {
	directory = &unreadableDirectory{Directory: newFaultyDisk()}
	for from := 0; from < 3000; from += 1000 {
		s := openSpool(t, directory, spool.Options{InstallationID: 7})
		scopes = append(scopes, s.GetTimestampScope())
		expect.NoError(t, appendRows(s, from, from+1000), s.Close(0))
	}
	return directory, scopes
}

// drainWithRetries reads the high lane for duration. As in backfill, a second passes after each error.
func drainWithRetries(t *testing.T, s *spool.Spool, duration time.Duration) (rowCount int) {
	reader := s.NewReader(schema.High)
	var block schema.RowTable
	for now := time.Duration(0); now < duration && len(s.GetPending(schema.High)) > 0; {
		if rows, err := reader.Read(s.GetPending(schema.High)[0], 100, &block); err == nil {
			s.MarkSaved(schema.High, rows)
			rowCount += len(block.Times)
		} else {
			now += time.Second
			expect.NoError(t, s.PrepareSync(now).Run())
		}
	}
	return rowCount
}

func TestUnreadableFileCostsOnlyItsOwnRows(t *testing.T) {
	lostCounts := map[string]int{"0000000000": 1000, "0000000001": 1000, "0000000002": 1000, "end": 0}
	for prefix, lostCount := range lostCounts {
		for _, endAtOpen := range []int64{0, 1 << 20} {
			directory, _ := writeThreeRuns(t)
			directory.prefix, directory.end = prefix, endAtOpen
			s := openSpool(t, directory, spool.Options{})
			directory.end = 1 << 20
			expect.Equal(t, "identity", s.Identity(), spool.Identity{InstallationID: 7, RunNumber: 4})
			expect.Equal(t, "row count", drainWithRetries(t, s, time.Minute), 3000-lostCount)
			expect.Equal(t, "lost row count", s.GetLostRowCount(), uint64(lostCount))
		}
	}
}

func TestUnreadableBlockCostsOnlyItsOwnRows(t *testing.T) {
	const maxRowsPerBlock = 4096/29 + 2
	directory, _ := writeThreeRuns(t)
	directory.prefix, directory.start, directory.end = "0000000001", 20_480, 20_481
	s := openSpool(t, directory, spool.Options{})
	lostCount := 3000 - drainWithRetries(t, s, time.Minute)
	if lostCount == 0 || lostCount > maxRowsPerBlock || s.GetLostRowCount() != uint64(lostCount) {
		t.Errorf("%d rows are missing and %d are lost, expected those of one block", lostCount, s.GetLostRowCount())
	}
}

// The first start crashes before it has synced a row.
func TestRowsAfterAnUnreadableBlockBecomeDurable(t *testing.T) {
	const maxRowsPerBlock = 4096/29 + 2
	disk := newFaultyDisk()
	expect.NoError(t, appendRows(openSpool(t, disk, spool.Options{InstallationID: 7}), 0, 1000))
	directory := &unreadableDirectory{Directory: disk, prefix: "0000000000", start: 8192, end: 8193}
	expect.NoError(t, openSpool(t, directory, spool.Options{}).PrepareSync(0).Run())
	if rowCount := len(drainLane(t, openSpool(t, disk.cutPower(), spool.Options{}), schema.High)); rowCount <
		1000-maxRowsPerBlock {
		t.Errorf("%d of 1000 rows have survived the power loss, expected all but those of one block", rowCount)
	}
}

func TestTransientReadErrorLosesNoRow(t *testing.T) {
	for _, prefix := range []string{"0000000000", "0000000001", "0000000002"} {
		directory, scopes := writeThreeRuns(t)
		directory.prefix, directory.end = prefix, 1<<20
		s := openSpool(t, directory, spool.Options{})
		rowCount := drainWithRetries(t, s, 10*time.Second)
		directory.end = 0
		expect.Equal(t, "row count", rowCount+drainWithRetries(t, s, time.Second), 3000)
		for run, scope := range scopes {
			expect.Equal(t, "scope", s.GetTimestampScopeAt(uint64(run*1000)), scope)
			expect.Equal(t, "run number", s.GetRunNumberAt(uint64(run*1000)), uint64(run+1))
		}
	}
}

func TestUnreadableDiskLosesNoRow(t *testing.T) {
	directory, _ := writeThreeRuns(t)
	s := openSpool(t, directory, spool.Options{})
	directory.end = 1 << 20
	expect.Equal(t, "row count", drainWithRetries(t, s, time.Hour), 0)
	if _, err := spool.Open(directory, testSchema, spool.Options{}, 0); !errors.Is(err, syscall.EIO) {
		t.Errorf("Open() = %v, expected EIO", err)
	}
	directory.end = 0
	expectRows(t, drainLane(t, s, schema.High), 0, 3000, 1)
}
