package spool

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEstimateShift(t *testing.T) {
	const nextStartMs, yearMs = 1_800_000_000_000, maxDowntimeMs
	for name, test := range map[string]struct{ endLeadMs, laterShiftMs, expectedMs int64 }{
		"a right clock, then one that is ahead":   {-5000, -45_000, 0},
		"a right clock, then one that is behind":  {-5000, 45_000, 0},
		"both clocks ahead":                       {40_000, -45_000, -45_000},
		"both clocks behind":                      {-50_000, 45_000, 45_000},
		"a factory date, then a right clock":      {-20 * yearMs, 0, 20 * yearMs},
		"a clock that is ahead, then a right one": {40_000, 0, -40_000},
	} {
		actualMs := estimateShift(nextStartMs+test.endLeadMs, nextStartMs, test.laterShiftMs)
		expect.Equal(t, name, actualMs, test.expectedMs)
	}
}
