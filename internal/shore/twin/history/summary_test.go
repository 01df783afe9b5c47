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

// TestBoundsOfMeanAndDeviationAreRigorous compares with exact arithmetic, with each reading at the edge of its bound.
func TestBoundsOfMeanAndDeviationAreRigorous(t *testing.T) {
	numbers := []*rapid.Generator[float64]{
		rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64), rapid.Float64Range(-1e-300, 1e-300),
		rapid.Float64Range(1e9, 1e9+1e-3), rapid.Float64Range(-100, 100), rapid.Float64Range(7, 7.01),
		rapid.SampledFrom([]float64{0, 0.1, math.MaxFloat64, math.SmallestNonzeroFloat64}),
	}
	numbers = append(numbers, rapid.OneOf(numbers...))
	boundLists := rapid.SampledFrom([][]float64{{0, 0, 1e-310, 0.1}, {0.1}, {0.125, 3}})
	definition := NewDefinition(&schema.Channel{Interval: time.Hour}, 0)
	rapid.Check(t, func(t *rapid.T) {
		var totals windowTotals
		var summary Summary
		var timeMs int64
		trueSum, trueSquares := new(big.Rat), new(big.Rat)
		// The errors all have one sign, or all widen or all narrow the spread.
		pivot := rapid.SampledFrom([]float64{math.Inf(-1), 0, 7.005}).Draw(t, "pivot")
		sign := rapid.SampledFrom([]float64{-1, 1}).Draw(t, "sign")
		getSign := func(value float64) float64 { return sign * math.Copysign(1, value-pivot) }
		bounds := rapid.SampledFrom(boundLists.Draw(t, "bounds"))
		values := rapid.SliceOfN(rapid.SampledFrom(numbers).Draw(t, "numbers"), 1, 50).Draw(t, "values")
		for index, value := range values {
			bound, holdMs := bounds.Draw(t, "bound"), rapid.Int64Range(1, 3600_000).Draw(t, "holdMs")
			sample := Sample{TimeMs: timeMs, Value: schema.FloatValue(value), Bound: bound, Quality: schema.Good}
			summary.Add(sample, &definition)
			reading := new(big.Rat).Add(new(big.Rat).SetFloat64(value), new(big.Rat).SetFloat64(bound*getSign(value)))
			square := new(big.Rat).Mul(reading, reading)
			trueSquares.Add(trueSquares, square.Mul(square, big.NewRat(holdMs, 1)))
			trueSum.Add(trueSum, reading.Mul(reading, big.NewRat(holdMs, 1)))
			timeMs += holdMs
			if index == len(values)-1 || rapid.IntRange(0, 5).Draw(t, "endsSummary") == 0 {
				if rapid.Bool().Draw(t, "isRounded") {
					summary.round()
				}
				stored := ReadSummary(wire.NewReader(summary.Append(nil)))
				if stored != summary {
					t.Fatalf("the stored summary is %+v, expected %+v", stored, summary)
				}
				totals.addSamples(&stored, 0)
				totals.addHold(&stored, float64(holdMs), 0)
				summary = Summary{}
			}
		}
		window := totals.getWindow(0, timeMs, &schema.Channel{}, 0)
		mean, deviation := window.Mean, trueSum.Quo(trueSum, big.NewRat(timeMs, 1))
		variance := trueSquares.Quo(trueSquares, big.NewRat(timeMs, 1))
		checkDeviation(t, &window, variance.Sub(variance, new(big.Rat).Mul(deviation, deviation)))
		deviation.Abs(deviation.Sub(deviation, new(big.Rat).SetFloat64(mean.Value)))
		if math.IsInf(mean.Bound, 0) || deviation.Cmp(new(big.Rat).SetFloat64(mean.Bound)) > 0 {
			t.Fatalf("mean is %+v, but its deviation is %v", mean, deviation.FloatString(30))
		}
	})
}

func checkDeviation(t *rapid.T, window *Window, variance *big.Rat) {
	if !window.HasDeviation {
		if max(-window.Minimum.Value, window.Maximum.Value) < 1e150 {
			t.Fatalf("%+v has no deviation", window)
		}
		return
	}
	value, bound := new(big.Rat).SetFloat64(window.Deviation.Value), new(big.Rat).SetFloat64(window.Deviation.Bound)
	low, high := new(big.Rat).Sub(value, bound), new(big.Rat).Add(value, bound)
	if low.Sign() > 0 && variance.Cmp(low.Mul(low, low)) < 0 || variance.Cmp(high.Mul(high, high)) > 0 {
		t.Fatalf("the deviation is %+v, but the variance is %v", window.Deviation, variance.FloatString(30))
	}
}
