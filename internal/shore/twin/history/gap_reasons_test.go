package history

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestUncertainLossLeavesACertainLostGapWhole(t *testing.T) {
	newLoss := func(minMs, maxMs int64, isUncertain bool) hole {
		return hole{timeRange: timeRange{minMs: minMs, maxMs: maxMs}, reason: GapLost, isUncertain: isUncertain}
	}
	listGaps := func(endMs int64, holes ...hole) []Gap {
		finder := gapFinder{toMs: endMs, presentMs: endMs, coverage: coverage{
			lastMs: 700, hasSample: true, definition: &definedChannel{Definition: Definition{gapThresholdMs: 2000}},
			active: holes,
		}}
		finder.coverage.visitGaps(stretch{gapStartMs: 701, endMs: endMs}, finder.addGap)
		return finder.gaps
	}
	whole := []Gap{{701, 2100, GapLost, false}}
	expect.Equal(t, "with a later end", listGaps(2100, newLoss(701, 1999, false), newLoss(800, 2000, true)), whole)
	expect.Equal(t, "with an earlier start", listGaps(2100, newLoss(701, 1999, true), newLoss(800, 2000, false)), whole)
	expect.Equal(t, "with a distant end", listGaps(9000, newLoss(701, 1999, false), newLoss(800, 8999, true)),
		[]Gap{{701, 2000, GapLost, false}, {2000, 9000, GapLost, true}})
}
