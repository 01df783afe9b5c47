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

func TestRefusedTimestampsOfEvictedRowsAreListedAfterARestore(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openInFirstEpoch(t, directory)
	saveRows(t, s, 0, 100)
	held := s.GetCheckpoint()
	// Each of two steps of the clock makes more ranges than the list holds.
	var expected, listed [][2]int64
	for _, first := range []int{100, 10_000} {
		const stepMs, refusedCount = 3600_000, 20
		for number := first; number < first+refusedCount; number++ {
			row := newRow(number)
			row.TimeMs, row.Refused = row.TimeMs-stepMs, []int{0}
			expect.Must(s.Append(0, row))
			s.SealRefusedRows()
			markAllSaved(s)
		}
		expected = append(expected,
			[2]int64{newRow(first).TimeMs - stepMs, newRow(first+refusedCount-1).TimeMs - stepMs})
		saveRows(t, s, first+refusedCount, first+9900)
		expect.NoError(t, s.Close(0))
		s = openSpool(t, directory, smallOptions)
	}
	all := rangeset.Range{End: s.EndIndex()}
	expect.Equal(t, "ranges before the restore", s.ListRefusedRows(all), nil)
	expect.NoError(t, s.StartEpoch(secondEpoch, held, 0))
	for _, rows := range s.ListRefusedRows(all) {
		listed = append(listed, [2]int64{rows.FromMs, rows.ToMs})
	}
	expect.Equal(t, "times after the restore", listed, expected)
}
