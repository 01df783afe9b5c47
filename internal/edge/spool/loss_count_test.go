package spool_test

import (
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// expireFirstFile appends saved rows until the spool has expired its first file.
func expireFirstFile(s *spool.Spool) {
	for number := int(s.EndIndex()); len(s.ListUnreportedLosses()) == 0; number++ {
		index, _ := s.Append(time.Duration(number)*time.Hour, newRow(number))
		for lane := range schema.Priority(schema.PriorityCount) {
			s.MarkSaved(lane, rangeset.Range{Start: index, End: index + 1})
		}
		_ = s.PrepareSync(time.Duration(number) * time.Hour).Run()
	}
}

func TestLostRowsOfDifferentLanesAreAllCounted(t *testing.T) {
	s := openSpool(t, newFaultyDisk(), smallOptions)
	expect.NoError(t, appendRows(s, 0, 5))
	s.MarkSaved(schema.High, rangeset.Range{End: 1})
	expireFirstFile(s)
	expect.Equal(t, "lost row count", s.GetLostRowCount(), 5)
}

func TestLossOfDeliveredRowsIsReportedButNotCounted(t *testing.T) {
	s := openSpool(t, newFaultyDisk(), smallOptions)
	expect.NoError(t, appendRows(s, 1, 5))
	s.MarkDelivered(schema.High, rangeset.Range{End: 4})
	expireFirstFile(s)
	rowCount, err := s.GetLossSinceOpen()
	expect.NoError(t, err)
	expect.Equal(t, "lost row count", rowCount, 0)
}

type readOnlyDisk struct{ *faultyDisk }

func (readOnlyDisk) Create(string) (spool.File, error) { return nil, syscall.EROFS }

func (readOnlyDisk) Overwrite(string, []byte, int64, bool) error { return syscall.EROFS }

func TestOpenKeepsTheBlockOfAnEmptyEndMark(t *testing.T) {
	disk := newFaultyDisk()
	expect.Must(expect.Must(disk.Create("end.mark")).Write(make([]byte, 4096)))
	openSpool(t, disk, smallOptions)
	expect.Equal(t, "size of the end mark", expect.Must(disk.List())["end.mark"], 4096)
}
