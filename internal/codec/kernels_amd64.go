package codec

import (
	"golang.org/x/sys/cpu"
)

// The assembly checks no bounds. Every length is a positive multiple of vectorLength, and a
// second operand is at least as long as the first.

//go:noescape
func dotProductAVX(a, b *float32, length int) float32

//go:noescape
func correlateAVX(products, series, data []float32, starts []int32)

//go:noescape
func subtractScaledAVX(target, source []float32, factor float32)

//go:noescape
func updateFilterAVX(numbers *float32, inputs *inputVector, inputCount int, o *observation) bool

func dotProduct(a, b []float32) float32 {
	if cpu.X86.HasAVX {
		return dotProductAVX(&a[0], &b[0], len(a))
	}
	return dotProductGeneric(a, b)
}

func correlate(products, series, data []float32, starts []int32) {
	if cpu.X86.HasAVX {
		correlateAVX(products[:len(starts)], series, data, starts)
	} else {
		correlateGeneric(products, series, data, starts)
	}
}

func subtractScaled(target, source []float32, factor float32) {
	if cpu.X86.HasAVX {
		subtractScaledAVX(target, source[:len(target)], factor)
	} else {
		subtractScaledGeneric(target, source, factor)
	}
}

func updateFilter(numbers []float32, inputs *inputVector, inputCount int, o *observation) bool {
	if cpu.X86.HasAVX {
		return updateFilterAVX(&numbers[0], inputs, inputCount, o)
	}
	return updateFilterGeneric(numbers, inputs, inputCount, o)
}

//go:noescape
func multiplyAVX(products, a, b []float32)

func multiply(products, a, b []float32) {
	if cpu.X86.HasAVX {
		multiplyAVX(products, a[:len(products)], b[:len(products)])
	} else {
		multiplyGeneric(products, a, b)
	}
}
