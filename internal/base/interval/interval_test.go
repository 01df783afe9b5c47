package interval

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func toRational(number float64) *big.Rat { return new(big.Rat).SetFloat64(number) }

func expectContains(t *rapid.T, name string, result Interval, exact *big.Rat) {
	value, bound := result.GetEstimate()
	if math.IsInf(bound, 1) {
		return
	}
	deviation := new(big.Rat).Sub(toRational(value), exact)
	if deviation.Abs(deviation).Cmp(toRational(bound)) > 0 {
		t.Fatalf("%s is %v ± %v, which excludes %v", name, value, bound, exact.FloatString(30))
	}
}

func TestResultsContainTheExactResult(t *testing.T) {
	finite := rapid.OneOf(rapid.Float64Range(-100, 100), rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64),
		rapid.SampledFrom([]float64{0, 5e-324, math.MaxFloat64}))
	rapid.Check(t, func(t *rapid.T) {
		count, sign := rapid.Uint32Range(1, 8).Draw(t, "count"), rapid.SampledFrom([]float64{-1, 1}).Draw(t, "sign")
		var sum, minimum, maximum Interval
		exactSum := new(big.Rat)
		exactMinimum := new(big.Rat)
		exactMaximum := new(big.Rat)
		for range count {
			value, bound := finite.Draw(t, "value"), math.Abs(finite.Draw(t, "bound"))
			// Every reading is at the same end of its interval: the worst case.
			operand, reading := New(value, bound), new(big.Rat).Add(toRational(value), toRational(sign*bound))
			sum = sum.Add(operand)
			minimum = minimum.Min(operand)
			maximum = maximum.Max(operand)
			exactSum.Add(exactSum, reading)
			if reading.Cmp(exactMinimum) < 0 {
				exactMinimum = reading
			} else if reading.Cmp(exactMaximum) > 0 {
				exactMaximum = reading
			}
		}
		expectContains(t, "sum", sum, exactSum)
		expectContains(t, "mean", sum.Divide(count), new(big.Rat).Quo(exactSum, big.NewRat(int64(count), 1)))
		expectContains(t, "minimum", minimum, exactMinimum)
		expectContains(t, "maximum", maximum, exactMaximum)
	})
}

func TestExactResultsStayExact(t *testing.T) {
	if value, bound := New(1, 0).Add(New(5, 0)).Divide(3).GetEstimate(); value != 2 || bound != 0 {
		t.Errorf("mean is %v ± %v, expected 2 ± 0", value, bound)
	}
}
