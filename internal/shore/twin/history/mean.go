package history

import (
	"math"

	"twinsync.example/twinsync/internal/base/circular"
	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// sumScale keeps a weighted sum of finite numbers finite. Scaling by it is exact unless it underflows.
	sumScale = 0x1p-64
	// unitRoundoff is the largest relative error of one rounding.
	unitRoundoff = 0x1p-53
	// underflowError exceeds what scaling and division can lose near zero.
	underflowError = 0x1p-1000
)

// weightedValues accumulates a weighted mean with its bound. It is empty if weight is 0.
//
// Products are converted explicitly. That forbids fused operations, so every CPU stores the same sums.
type weightedValues struct {
	// sum and boundSum are scaled by sumScale. With a period, sum adds the values as shifted into arc.
	weight, sum, boundSum float64
	minimum, maximum      float64
	// arc is zero without a period.
	arc circular.Arc
}

func newWeightedValue(number, bound, period float64) weightedValues {
	values := weightedValues{
		weight: 1, sum: number * sumScale, boundSum: bound * sumScale, minimum: number, maximum: number,
	}
	if period != 0 {
		values.arc = circular.Arc{Low: number, High: number}
	}
	return values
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
	v.weight += weight
	v.sum += float64(other.sum * factor)
	v.boundSum += float64(other.boundSum * factor)
	if period != 0 {
		v.sum += float64(float64(v.arc.Include(other.arc, period)*sumScale) * weight)
	}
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
	relativeError := 8 * float64(valueCount+4) * unitRoundoff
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

// The forms of an encoded weightedValues, each of which adds fields to the one before.
const (
	formEmpty = iota
	formConstant
	formRange
	formArc
)

func (v *weightedValues) append(dst []byte) []byte {
	form := byte(formEmpty)
	switch {
	case v.arc != circular.Arc{}:
		form = formArc
	case math.Float64bits(v.minimum) != math.Float64bits(v.maximum):
		form = formRange
	case v.weight != 0:
		form = formConstant
	}
	dst = append(dst, form)
	for _, field := range v.listFields()[:fieldCounts[form]] {
		dst = wire.AppendFloat64(dst, *field)
	}
	return dst
}

var fieldCounts = [...]int{formEmpty: 0, formConstant: 4, formRange: 5, formArc: 7}

func (v *weightedValues) listFields() []*float64 {
	return []*float64{&v.weight, &v.sum, &v.boundSum, &v.minimum, &v.maximum, &v.arc.Low, &v.arc.High}
}

func (v *weightedValues) read(reader *wire.Reader) {
	form := reader.ReadUvarintMax(formArc)
	for _, field := range v.listFields()[:fieldCounts[form]] {
		*field = reader.ReadFloat64()
	}
	if form == formConstant {
		v.maximum = v.minimum
	}
}
