package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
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
	expect.Equal(t, "with a disjoint one", listGaps(3100, newLoss(701, 1999, false), newLoss(2500, 3000, true)),
		[]Gap{{701, 2000, GapLost, false}, {2000, 3100, GapLost, true}})
}

// The model's samples are at modelFirstMs and modelEndMs, and its channel has a gap threshold of 251 ms.
const modelFirstMs, modelEndMs = 1000, 2500

// listReasons returns the gap, without its times, of each millisecond before modelEndMs.
func listReasons(missing []MissingTimes) []Gap {
	reasons := make([]Gap, modelEndMs)
	channel := &schema.Channel{Interval: time.Millisecond}
	for _, gap := range ListGaps(channel, []int64{modelFirstMs, modelEndMs}, missing) {
		for timeMs := gap.FromMs; timeMs < gap.ToMs; timeMs++ {
			reasons[timeMs] = Gap{Reason: gap.Reason, IsUncertain: gap.IsUncertain}
		}
	}
	return reasons
}

func TestUncertainLossesChangeOnlyTheReasonsThatTheyMust(t *testing.T) {
	certainLoss, uncertainLoss := Gap{Reason: GapLost}, Gap{Reason: GapLost, IsUncertain: true}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawTimes := func(count int, template MissingTimes) (list []MissingTimes) {
			for range count {
				template.FirstMs = modelFirstMs + 1 + random.Int64N(modelEndMs-modelFirstMs-1)
				template.LastMs = min(template.FirstMs+random.Int64N(2<<random.IntN(10)), modelEndMs-1)
				list = append(list, template)
			}
			return list
		}
		certain := drawTimes(1+random.IntN(3), MissingTimes{IsLost: true})
		exact := append(drawTimes(random.IntN(2), MissingTimes{}), certain...)
		added := drawTimes(1, MissingTimes{IsLost: true, IsUncertain: true})[0]
		before, after := listReasons(exact), listReasons(append(slices.Clip(exact), added))
		overlaps := func(list []MissingTimes, firstMs, lastMs int64) bool {
			return slices.ContainsFunc(list, func(m MissingTimes) bool {
				return m.FirstMs <= lastMs && firstMs <= m.LastMs
			})
		}
		for timeMs := added.FirstMs; timeMs <= added.LastMs; timeMs++ {
			// The times from firstMs to lastMs are in no hole, but for their ends.
			firstMs, lastMs := timeMs, timeMs
			for firstMs > added.FirstMs && !overlaps(exact, firstMs, firstMs) {
				firstMs--
			}
			for lastMs < added.LastMs && !overlaps(exact, lastMs, lastMs) {
				lastMs++
			}
			isInHole := overlaps(exact, timeMs, timeMs)
			expected := uncertainLoss
			if before[timeMs] == certainLoss && overlaps(certain, firstMs, lastMs) {
				expected = certainLoss
			} else if isInHole && after[timeMs] == before[timeMs] {
				continue // Of a pending range and a loss, the one that starts first has the time.
			}
			if after[timeMs] != expected {
				t.Fatalf("seed %d: %d ms is %+v, expected %+v, with %v and %v", seed, timeMs, after[timeMs], expected,
					exact, added)
			}
		}
	}
}
