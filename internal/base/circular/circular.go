// Package circular unwraps the values of a periodic quantity, such as a direction, so that they
// can be averaged. A period of 0 means that the quantity is not periodic.
package circular

import "math"

// Arc is the range from Low to High that holds some values after each was shifted by a multiple of
// the period. While FitsHalfCircle is true, it is the shortest such range in any order of inclusion.
type Arc struct {
	Low, High float64
}

// FitsHalfCircle reports whether the arc is shorter than half a period. Otherwise its values have no mean: two
// opposite directions lie in either half circle.
func (a Arc) FitsHalfCircle(period float64) bool { return period == 0 || a.High-a.Low < period/2 }

func (a Arc) getCenter() float64 { return float64(a.Low/2) + float64(a.High/2) }

// GetShift returns the multiple of period that moves number nearest to the arc's center.
func (a Arc) GetShift(number, period float64) float64 {
	// The conversion forbids a fused operation in the caller, so every CPU computes the same result.
	shift := float64(math.RoundToEven((a.getCenter()-number)/period) * period)
	if math.IsInf(shift, 0) || math.IsNaN(shift) {
		return 0
	}
	return shift
}

// Include extends the arc by other, and returns the shift that it applied to other's values.
func (a *Arc) Include(other Arc, period float64) (shift float64) {
	if a.FitsHalfCircle(period) {
		shift = a.GetShift(other.getCenter(), period)
	}
	a.Low = min(a.Low, other.Low+shift)
	a.High = max(a.High, other.High+shift)
	return shift
}

// NeedsUnwrapping reports whether values from minimum to maximum span more than half a period.
func NeedsUnwrapping(minimum, maximum, period float64) bool {
	return period != 0 && maximum-minimum > period/2
}

// GetWrapShift returns the multiple of period that moves mean into the convention of its values:
// from 0 to period, or from -period/2 to period/2 if the range from minimum to maximum exceeds that one
// less. A value can be outside its convention by its bound, so a negative minimum alone does not decide.
func GetWrapShift(mean, minimum, maximum, period float64) float64 {
	turns := mean / period
	if minimum < 0 && -minimum > maximum-period/2 {
		turns += 0.5
	}
	return -float64(math.Floor(turns) * period)
}
