package history

import (
	"math"

	"twinsync.example/twinsync/internal/base/circular"
)

const (
	// sumScale keeps a weighted sum of finite numbers finite. Scaling by it is exact unless it underflows.
	sumScale = 0x1p-64
	// unitRoundoff is the largest relative error of one rounding.
	unitRoundoff = 0x1p-53
	// underflowError exceeds what scaling and division can lose near zero.
	underflowError = 0x1p-1000
	// squareUnderflowError is the same for a square, after its root is taken.
	squareUnderflowError = 0x1p-400
)

// weightedValues accumulates a weighted mean with its bound. It is empty if weight is 0.
//
// Products are converted explicitly. That forbids fused operations, so every CPU stores the same sums.
type weightedValues struct {
	// sum and boundSum are scaled by sumScale. With a period, sum adds the values as shifted into arc.
	weight, sum, boundSum float64
	// squares is the weighted sum of the squared distances from the mean, scaled by sumScale twice.
	squares          float64
	minimum, maximum float64
	// arc is zero without a period.
	arc circular.Arc
}

// setValue makes v hold one value of weight 1.
func (v *weightedValues) setValue(number, bound, period float64) {
	v.weight, v.sum, v.boundSum, v.squares = 1, number*sumScale, bound*sumScale, 0
	v.minimum, v.maximum, v.arc = number, number, circular.Arc{}
	if period != 0 {
		v.arc = circular.Arc{Low: number, High: number}
	}
}

// add includes the values of other, whose weights together count as weight.
func (v *weightedValues) add(other *weightedValues, weight, period float64) {
	if other.weight == 0 {
		return
	}
	if v.weight == 0 {
		*v = weightedValues{minimum: other.minimum, maximum: other.maximum, arc: other.arc}
	}
	// Comparisons are several times cheaper than min and max, which also order NaN and -0.
	if other.minimum < v.minimum {
		v.minimum = other.minimum
	}
	if other.maximum > v.maximum {
		v.maximum = other.maximum
	}
	factor := weight
	if other.weight != 1 {
		factor /= other.weight
	}
	var shift float64
	if period != 0 {
		shift = float64(v.arc.Include(other.arc, period) * sumScale)
	}
	if v.minimum != v.maximum {
		v.squares += float64(other.squares * factor)
		if v.weight != 0 {
			distance := other.getScaledMean() + shift - v.sum/v.weight
			v.squares += float64(float64(distance*distance) * (float64(v.weight*weight) / (v.weight + weight)))
		}
	}
	v.weight += weight
	v.sum += float64(other.sum * factor)
	v.boundSum += float64(other.boundSum * factor)
	if period != 0 {
		v.sum += float64(shift * weight)
	}
}

func (v *weightedValues) getScaledMean() float64 {
	if v.weight == 1 {
		return v.sum
	}
	return v.sum / v.weight
}

// getRelativeError bounds the rounding error of a mean of valueCount values, relative to their largest magnitude.
func getRelativeError(valueCount uint64) float64 { return 8 * float64(valueCount+4) * unitRoundoff }

// getDeviation returns the standard deviation of values that have a mean, unless its square overflows. It is a
// seminorm, so errors of at most maxBound change it by at most that.
func (v *weightedValues) getDeviation(valueCount uint64, maxBound, period float64) (Estimate, bool) {
	if v.minimum == v.maximum {
		return Estimate{Bound: maxBound}, true
	}
	// Each of the four levels on which values are merged takes the distances between two rounded means.
	roundingError := float64(8 * getRelativeError(valueCount) * (max(-v.minimum, v.maximum) + period + maxBound))
	deviation := Estimate{
		Value: math.Sqrt(v.squares/v.weight) / sumScale, Bound: maxBound + roundingError + squareUnderflowError,
	}
	return deviation, deviation.isFinite()
}

// getMean returns the mean of at most valueCount values. Its bound is the weighted mean of their
// bounds plus the rounding error, which is below 8*unitRoundoff of the largest magnitude per value.
// isExact means that every bound is 0, which boundSum cannot show because it can underflow.
func (v *weightedValues) getMean(valueCount uint64, isExact bool, period float64) (Estimate, MeanStatus) {
	isCircular := circular.NeedsUnwrapping(v.minimum, v.maximum, period)
	switch {
	case v.weight == 0:
		return Estimate{}, MeanNoValue
	case isCircular && !v.arc.FitsHalfCircle(period):
		return Estimate{}, MeanDispersed
	}
	mean, meanBound := v.sum/v.weight/sumScale, v.boundSum/v.weight/sumScale
	relativeError := getRelativeError(valueCount)
	magnitude := max(-v.minimum, v.maximum)
	bound := meanBound + float64(relativeError*magnitude) + float64(relativeError*meanBound) + underflowError
	switch {
	case isCircular:
		mean += circular.GetWrapShift(mean, v.minimum, v.maximum, period)
		return Estimate{Value: mean, Bound: bound + float64(relativeError*period)}, MeanCircular
	case v.minimum == v.maximum && isExact:
		bound = 0
	}
	return Estimate{Value: min(max(mean, v.minimum), v.maximum), Bound: bound}, MeanLinear
}
