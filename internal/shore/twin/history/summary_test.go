package history

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/schema"
)

// TestMeanBoundIsRigorous compares with exact arithmetic, with each reading at the edge of its bound.
func TestMeanBoundIsRigorous(t *testing.T) {
	numbers := rapid.OneOf(
		rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64), rapid.Float64Range(-1e-300, 1e-300),
		rapid.SampledFrom([]float64{0, 0.1, math.MaxFloat64, math.SmallestNonzeroFloat64}),
	)
	bounds := rapid.SampledFrom([]float64{0, 0, 1e-310, 0.1})
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(numbers, 1, 50).Draw(t, "values")
		splitIndex := rapid.IntRange(0, len(values)).Draw(t, "splitIndex")
		var first, second Summary
		trueMean := new(big.Rat)
		for index, value := range values {
			sample := Sample{TimeMs: int64(index), Value: schema.FloatValue(value), Bound: bounds.Draw(t, "bound"), Quality: schema.Good}
			if index < splitIndex {
				first.Add(sample, 1)
			} else {
				second.Add(sample, 1)
			}
			trueMean.Add(trueMean, new(big.Rat).SetFloat64(value)).Add(trueMean, new(big.Rat).SetFloat64(sample.Bound))
		}
		first.merge(&second, 1)
		mean := first.getWindow(0, int64(len(values)), -1, int64(len(values)), 1).Mean
		deviation := trueMean.Quo(trueMean, big.NewRat(int64(len(values)), 1))
		deviation.Abs(deviation.Sub(deviation, new(big.Rat).SetFloat64(mean.Value)))
		if math.IsInf(mean.Bound, 0) || deviation.Cmp(new(big.Rat).SetFloat64(mean.Bound)) > 0 {
			t.Fatalf("mean is %+v, but its deviation is %v", mean, deviation.FloatString(30))
		}
	})
}
