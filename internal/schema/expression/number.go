package expression

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"

	"twinsync.example/twinsync/internal/schema"
)

// maxExactFloat is the magnitude up to which a float64 holds every integer.
const maxExactFloat = 1 << 53

// number is an integer of 64 bits and a sign, or else a float64. Status words and counters need every bit.
type number struct {
	float      float64
	magnitude  uint64
	isInteger  bool
	isNegative bool
}

func newInteger(magnitude uint64, isNegative bool) number {
	n := number{float: float64(magnitude), magnitude: magnitude, isInteger: true}
	if n.isNegative = isNegative && magnitude != 0; n.isNegative {
		n.float = -n.float
	}
	return n
}

func newSigned(value int64) number {
	if value < 0 {
		return newInteger(-uint64(value), true)
	}
	return newInteger(uint64(value), false)
}

// newFloat returns an integer for a whole value that no rounding can have produced by its size alone.
func newFloat(value float64) number {
	if value == math.Trunc(value) && math.Abs(value) < maxExactFloat {
		return newSigned(int64(value))
	}
	return number{float: value}
}

func newBoolean(value bool) number {
	if value {
		return newInteger(1, false)
	}
	return newInteger(0, false)
}

// invalidNumber is the result of an operation that is not defined.
var invalidNumber = number{float: math.NaN()}

func convertSample(value schema.Value, kind schema.Kind) number {
	switch kind {
	case schema.Int:
		return newSigned(int64(value))
	case schema.Uint:
		return newInteger(uint64(value), false)
	default:
		return newFloat(value.Float())
	}
}

func (n number) isFinite() bool { return math.Abs(n.float) <= math.MaxFloat64 }

// convertTo reports whether a channel of kind holds n without rounding.
func (n number) convertTo(kind schema.Kind) (_ schema.Value, isExact bool) {
	switch kind {
	case schema.Int:
		return schema.Value(n.getBits()), n.isInteger && (int64(n.getBits()) < 0) == n.isNegative
	case schema.Uint:
		return schema.Value(n.magnitude), n.isInteger && !n.isNegative
	default:
		return schema.FloatValue(n.float),
			!n.isInteger || bits.Len64(n.magnitude)-bits.TrailingZeros64(n.magnitude) <= 53
	}
}

// getBits returns an integer in two's complement.
func (n number) getBits() uint64 {
	if n.isNegative {
		return -n.magnitude
	}
	return n.magnitude
}

func negate(n number) number {
	if n.isInteger {
		return newInteger(n.magnitude, !n.isNegative)
	}
	return number{float: -n.float}
}

func add(a, b number) number {
	switch sum, carry := bits.Add64(a.magnitude, b.magnitude, 0); {
	case !a.isInteger || !b.isInteger || a.isNegative == b.isNegative && carry != 0:
		return newFloat(a.float + b.float)
	case a.isNegative == b.isNegative:
		return newInteger(sum, a.isNegative)
	case a.magnitude >= b.magnitude:
		return newInteger(a.magnitude-b.magnitude, a.isNegative)
	default:
		return newInteger(b.magnitude-a.magnitude, b.isNegative)
	}
}

func multiply(a, b number) number {
	if high, low := bits.Mul64(a.magnitude, b.magnitude); a.isInteger && b.isInteger && high == 0 {
		return newInteger(low, a.isNegative != b.isNegative)
	}
	return newFloat(a.float * b.float)
}

// computeModulo has the sign of b, so that a difference of directions lies between 0 and 360.
func computeModulo(a, b number) number {
	remainder := newFloat(math.Mod(a.float, b.float))
	if a.isInteger && b.isInteger && b.magnitude != 0 {
		remainder = newInteger(a.magnitude%b.magnitude, a.isNegative)
	}
	if remainder.float != 0 && (remainder.float < 0) != (b.float < 0) {
		return add(remainder, b)
	}
	return remainder
}

// compare takes finite numbers, and does not round an integer.
func compare(a, b number) int {
	if a.float != b.float || math.Abs(a.float) < maxExactFloat {
		return cmp.Compare(a.float, b.float)
	}
	return a.convertToBig().Cmp(b.convertToBig())
}

func (n number) convertToBig() *big.Float {
	if !n.isInteger {
		return big.NewFloat(n.float)
	}
	result := new(big.Float).SetUint64(n.magnitude)
	if n.isNegative {
		result.Neg(result)
	}
	return result
}
