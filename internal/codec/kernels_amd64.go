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
func predictBaseAVX(samples []filterSample, channels []boundedChannel, h *history, first int)

//go:noescape
func computeGainsAVX(samples []filterSample, mask uint32)

//go:noescape
func applyGainsAVX(samples []filterSample, mask uint32)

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

func predictBase(samples []filterSample, channels []boundedChannel, h *history, first int) {
	if cpu.X86.HasAVX {
		predictBaseAVX(samples[:len(channels)], channels, h, first)
	} else {
		predictBaseGeneric(samples, channels, h, first)
	}
}

func computeGains(samples []filterSample, mask uint32) {
	if cpu.X86.HasAVX && mask != 0 {
		computeGainsAVX(samples, mask)
	} else {
		computeGainsGeneric(samples, mask)
	}
}

func applyGains(samples []filterSample, mask uint32) {
	if cpu.X86.HasAVX && mask != 0 {
		applyGainsAVX(samples, mask)
	} else {
		applyGainsGeneric(samples, mask)
	}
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
