package spool_test

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNewestTimeOfASlowChannelOutlastsAnyNumberOfRows(t *testing.T) {
	const rowCount = 200_000 // About 7 MB.
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	expect.NoError(t, appendRows(openSpool(t, directory, spool.Options{}), 0, 1))
	s := openSpool(t, directory, spool.Options{})
	expect.NoError(t, s.RecordLiveTime(startMs))
	for number := 1; number <= rowCount; number++ {
		row := newRow(number)
		row.Qualities[1] = schema.Absent
		expect.Must(s.Append(0, row))
	}
	s = openSpool(t, directory, spool.Options{})
	expect.Equal(t, "times", s.ReadNewestTimes(s.EndIndex(), math.MaxInt64), []int64{newRow(rowCount).TimeMs, startMs})
}
