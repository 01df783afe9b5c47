package history

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// A release took a snapshot at 11:30 and stopped after 20:00. This build has applied the log from the snapshot again.
func TestSummariesThatAReleaseStoredAfterItsSnapshotCountOnce(t *testing.T) {
	newSummary := func(firstS, lastS int64) Summary {
		return Summary{goodCount: uint64(lastS - firstS + 1), firstMs: firstS * 1000, lastMs: lastS * 1000}
	}
	for _, test := range []struct {
		stored []Summary
		open   Summary
	}{
		{nil, newSummary(600, 690)},
		{[]Summary{newSummary(600, 690)}, newSummary(691, 1199)},
		{[]Summary{newSummary(691, 1199), newSummary(600, 690)}, newSummary(1200, 1210)},
	} {
		target := rollupRange{rollups: make([]rollup, 3), live: test.stored}
		target.orderLive(&Stream{AsOfMs: test.open.lastMs, Live: test.open},
			[]Summary{newSummary(0, 599), newSummary(600, 1199)})
		expect.Equal(t, "sample count", countSamples(target.live), uint64(test.open.lastMs/1000+1))
	}
}

func countSamples(summaries []Summary) (count uint64) {
	for index := range summaries {
		count += summaries[index].getCount()
	}
	return count
}
