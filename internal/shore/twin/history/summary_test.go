package history

import (
	"math"
	"math/big"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// TestMeanBoundIsRigorous compares with exact arithmetic, with each reading at the edge of its bound.
func TestMeanBoundIsRigorous(t *testing.T) {
	numbers := rapid.OneOf(
		rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64), rapid.Float64Range(-1e-300, 1e-300),
		rapid.SampledFrom([]float64{0, 0.1, math.MaxFloat64, math.SmallestNonzeroFloat64}),
	)
	bounds := rapid.SampledFrom([]float64{0, 0, 1e-310, 0.1})
	definition := NewDefinition(&schema.Channel{Interval: time.Hour}, 0)
	rapid.Check(t, func(t *rapid.T) {
		var totals windowTotals
		var summary Summary
		var timeMs int64
		trueSum := new(big.Rat)
		values := rapid.SliceOfN(numbers, 1, 50).Draw(t, "values")
		for index, value := range values {
			bound, holdMs := bounds.Draw(t, "bound"), rapid.Int64Range(1, 3600_000).Draw(t, "holdMs")
			sample := Sample{TimeMs: timeMs, Value: schema.FloatValue(value), Bound: bound, Quality: schema.Good}
			summary.Add(sample, &definition)
			reading := new(big.Rat).Add(new(big.Rat).SetFloat64(value), new(big.Rat).SetFloat64(bound))
			trueSum.Add(trueSum, reading.Mul(reading, big.NewRat(holdMs, 1)))
			timeMs += holdMs
			if index == len(values)-1 || rapid.Bool().Draw(t, "endsSummary") {
				stored := ReadSummary(wire.NewReader(summary.Append(nil)))
				totals.addSamples(&stored, 0)
				totals.addHold(&stored, float64(holdMs), 0)
				summary = Summary{}
			}
		}
		mean := totals.getWindow(0, timeMs, &schema.Channel{}, 0).Mean
		deviation := trueSum.Quo(trueSum, big.NewRat(timeMs, 1))
		deviation.Abs(deviation.Sub(deviation, new(big.Rat).SetFloat64(mean.Value)))
		if math.IsInf(mean.Bound, 0) || deviation.Cmp(new(big.Rat).SetFloat64(mean.Bound)) > 0 {
			t.Fatalf("mean is %+v, but its deviation is %v", mean, deviation.FloatString(30))
		}
	})
}
