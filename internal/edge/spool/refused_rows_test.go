package spool_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEveryPendingRefusedTimestampIsListedAfterACrash(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, spool.Options{})
	getTimeMs := func(number int) int64 { return startMs - int64(number%7)*3600_000 }
	for number := 1; number <= 100; number++ {
		row := newRow(number)
		row.TimeMs, row.Refused = getTimeMs(number), []int{0}
		expect.Must(s.Append(0, row))
		if number == 50 {
			expect.NoError(t, s.PrepareSync(0).Run())
		}
	}
	s = openSpool(t, directory, spool.Options{})
	all := rangeset.Range{End: s.EndIndex()}
	for index := range all.End {
		timeMs := getTimeMs(int(index) + 1)
		if !slices.ContainsFunc(s.ListRefusedRows(all), func(rows protocol.RefusedRows) bool {
			return rows.Start.Index <= index && index < rows.LaneEnds[schema.High].Index && rows.FromMs <= timeMs &&
				timeMs <= rows.ToMs && slices.Equal(rows.Channels, rangeset.Set{{End: 1}})
		}) {
			t.Fatalf("row %d is in none of %+v", index, s.ListRefusedRows(all))
		}
	}
	for lane := range schema.Priority(schema.PriorityCount) {
		s.MarkSaved(lane, all)
	}
	expect.Equal(t, "ranges of saved rows", s.ListRefusedRows(all), nil)
}
