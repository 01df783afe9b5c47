package numeric

import "golang.org/x/sys/cpu"

// The assembly checks no bounds. Every length is a positive multiple of VectorLength, and a
// second operand is at least as long as the first.

var hasAVX = cpu.X86.HasAVX

//go:noescape
func dotProductAVX(a, b *float32, length int) float32

//go:noescape
func correlateAVX(products, series, data []float32, starts []int32)

//go:noescape
func subtractScaledAVX(target, source []float32, factor float32)

//go:noescape
func multiplyAVX(products, a, b []float32)

//go:noescape
func accumulateAVX(target, matrix, weights []float32)

//go:noescape
func dotRectifiedAVX(a, b *float32, length int) float32

//go:noescape
func sumHuberAVX(base, offsets, weights []float32, factor, threshold float32) float32

//go:noescape
func limitAVX(numbers []float32, limit, minMagnitude float32)
