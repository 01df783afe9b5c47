package numeric

import (
	"math"
	"slices"
)

// minNumber is the least magnitude that FlushToZero keeps, and minNumberBits is that as a float32.
const minNumber, minNumberBits = 1.0 / (1 << 16), (127 - 16) << 23

// GetMagnitude returns the absolute value.
func GetMagnitude(value int64) uint64 { return uint64(ApplySign(uint64(value), value < 0)) }

// ApplySign is the inverse of GetMagnitude.
func ApplySign(magnitude uint64, isNegative bool) int64 {
	mask := -int64(ToInt(isNegative))
	return int64(magnitude) ^ mask - mask
}

// ToInt returns 1 for true and 0 for false.
func ToInt(bit bool) int {
	if bit {
		return 1
	}
	return 0
}

// GetAbsolute returns the absolute value.
func GetAbsolute(number float32) float32 {
	return math.Float32frombits(math.Float32bits(number) &^ (1 << 31))
}

// GetLog2 interpolates linearly between powers of two. number is positive and normal.
func GetLog2(number float32) float32 {
	return float32(float32(int32(math.Float32bits(number))-127<<23) * (1.0 / (1 << 23)))
}

// GetExp2 is the inverse of GetLog2.
func GetExp2(exponent float32) float32 {
	return math.Float32frombits(uint32(int32(float32(exponent*(1<<23))) + 127<<23))
}

// IsWithin reports whether the magnitude of number is at most limit, which is positive. It is false for NaN.
func IsWithin(number, limit float32) bool {
	return math.Float32bits(number)<<1 <= math.Float32bits(limit)<<1
}

// FlushToZero ends a decay before it reaches subnormal numbers, which are slow on some CPUs.
func FlushToZero(number float32) float32 {
	if math.Float32bits(number)<<1 < minNumberBits<<1 {
		return 0
	}
	return number
}

// Resize returns a slice of length elements with undefined content, in the storage of slice if that suffices.
func Resize[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }

// ResizeAndClear is Resize with zeros.
func ResizeAndClear[T any](slice []T, length int) []T {
	slice = Resize(slice, length)
	clear(slice)
	return slice
}

// IsFinite reports whether number is neither infinite nor NaN.
func IsFinite(number float64) bool { return math.Float64bits(number)<<1 < 0x7ff<<53 }
