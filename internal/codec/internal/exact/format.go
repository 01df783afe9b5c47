package exact

import (
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// format maps the values of a Float channel to integers whose differences are small. A format
// below float32Format is a number of decimal places.
type format uint8

const (
	// In these two formats, a number holds the IEEE 754 bits without the sign.
	float32Format, float64Format format = 14, 15
	formatBits                          = 4
	// maxFloat32Number is the decimal number from which float32Format is shorter.
	maxFloat32Number = 1 << 25
)

// toNumber returns the number nearest to value, and whether it represents value.
func (f format) toNumber(value schema.Value) (number int64, isExact bool) {
	switch f {
	case float64Format:
		number = int64(value) & math.MaxInt64
	case float32Format:
		number = int64(math.Float32bits(float32(min(math.Abs(value.Float()), math.MaxFloat32))))
	default:
		if scaled := math.RoundToEven(value.Float() * math.Pow10(int(f))); math.Abs(scaled) <= 1<<53 {
			number = int64(scaled)
		}
	}
	return number, f.toValue(number, math.Signbit(value.Float())) == value
}

// toValue takes isNegative only for a number without a sign: one in a binary format, or 0.
func (f format) toValue(number int64, isNegative bool) schema.Value {
	sign := schema.Value(numeric.ToInt(isNegative)) << 63
	switch f {
	case float64Format:
		return schema.Value(number) | sign
	case float32Format:
		return schema.FloatValue(float64(math.Float32frombits(uint32(number)))) | sign
	}
	if number == 0 {
		return sign
	}
	return schema.FloatValue(float64(number) / math.Pow10(int(f)))
}

// formatSet has bit f set for each format f that it holds.
type formatSet uint16

const allFormats = formatSet(math.MaxUint16)

// filterFormats returns the formats of candidates that represent value.
func filterFormats(candidates formatSet, value schema.Value) formatSet {
	for rest := candidates; rest != 0; rest &= rest - 1 {
		if _, isExact := format(bits.TrailingZeros16(uint16(rest))).toNumber(value); !isExact {
			candidates &^= rest & -rest
		}
	}
	return candidates
}

// getShortest returns the format in which numbers like value have the fewest bits.
func (s formatSet) getShortest(value schema.Value) format {
	shortest := format(bits.TrailingZeros16(uint16(s)))
	number, _ := shortest.toNumber(value)
	if s>>float32Format&1 != 0 && numeric.GetMagnitude(number) >= maxFloat32Number {
		return float32Format
	}
	return shortest
}

// NumberModel codes a Float value on its own, briefly if it has few decimal digits.
type NumberModel struct{ digits entropy.IntegerModel }

// Code codes any value, NaN included.
func (m *NumberModel) Code(c *entropy.Coder, value float64) float64 {
	f := float64Format
	if !c.IsDecoding && math.Float64bits(value) != 1<<63 {
		f = format(bits.TrailingZeros16(uint16(filterFormats(1<<float32Format-1, schema.FloatValue(value))) | 1<<f))
	}
	f = format(c.CodeRawBits(uint64(f), formatBits))
	if f >= float32Format {
		return c.CodeRawFloat(value)
	}
	number, _ := f.toNumber(schema.FloatValue(value))
	return f.toValue(c.CodeInteger(&m.digits, number), false).Float()
}

// VisitState visits every probability.
func (m *NumberModel) VisitState(v *entropy.StateVisitor) { v.VisitIntegerModels(&m.digits) }
