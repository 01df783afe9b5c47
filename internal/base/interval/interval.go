// Package interval does arithmetic on closed intervals, rounded outward, so that a result always
// contains the exact result for any operands within the inputs.
package interval

import "math"

// Interval holds the real numbers from Low to High. An end is infinite after an overflow.
type Interval struct {
	Low, High float64
}

// New returns an interval that contains value ± bound.
func New(value, bound float64) Interval {
	return Interval{-addUp(-value, bound), addUp(value, bound)}
}

// addUp returns a+b, rounded toward positive infinity.
func addUp(a, b float64) float64 {
	sum := a + b
	// Knuth's TwoSum gives the exact rounding error, or NaN after an overflow.
	part := sum - a
	if roundingError := (a - (sum - part)) + (b - part); roundingError <= 0 {
		return sum
	}
	return math.Nextafter(sum, math.Inf(1))
}

// divideUp returns a/count, rounded toward positive infinity. count is a positive integer.
func divideUp(a, count float64) float64 {
	quotient := a / count
	if math.FMA(quotient, count, -a) >= 0 {
		return quotient
	}
	return math.Nextafter(quotient, math.Inf(1))
}

// multiplyUp returns a*count, rounded toward positive infinity. count is a positive integer.
func multiplyUp(a, count float64) float64 {
	product := float64(a * count)
	if math.FMA(a, count, -product) <= 0 {
		return product
	}
	return math.Nextafter(product, math.Inf(1))
}

// Add returns the interval of the sum.
func (i Interval) Add(other Interval) Interval {
	return Interval{-addUp(-i.Low, -other.Low), addUp(i.High, other.High)}
}

// Divide returns the interval of the quotient by a positive count.
func (i Interval) Divide(count uint32) Interval {
	return Interval{-divideUp(-i.Low, float64(count)), divideUp(i.High, float64(count))}
}

// Multiply returns the interval of the product with a positive count.
func (i Interval) Multiply(count uint32) Interval {
	return Interval{-multiplyUp(-i.Low, float64(count)), multiplyUp(i.High, float64(count))}
}

// Min returns the interval of the smaller operand.
func (i Interval) Min(other Interval) Interval {
	return Interval{min(i.Low, other.Low), min(i.High, other.High)}
}

// Max returns the interval of the larger operand.
func (i Interval) Max(other Interval) Interval {
	return Interval{max(i.Low, other.Low), max(i.High, other.High)}
}

// GetEstimate returns a finite value and a bound such that value ± bound contains the interval.
func (i Interval) GetEstimate() (value, bound float64) {
	if math.IsInf(i.Low, 0) || math.IsInf(i.High, 0) {
		return 0, math.Inf(1)
	}
	value = min(max(float64(i.Low/2)+float64(i.High/2), i.Low), i.High)
	return value, max(addUp(value, -i.Low), addUp(i.High, -value))
}
