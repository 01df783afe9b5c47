//go:build !amd64

package numeric

// hasAVX is constant, so the compiler removes every call of these functions.
const hasAVX = false

var (
	dotProductAVX, dotRectifiedAVX func(a, b *float32, length int) float32
	correlateAVX                   func(products, series, data []float32, starts []int32)
	subtractScaledAVX              func(target, source []float32, factor float32)
	multiplyAVX, accumulateAVX     func(target, a, b []float32)
	sumHuberAVX                    func(base, offsets, weights []float32, factor, threshold float32) float32
	limitAVX                       func(numbers []float32, limit, minMagnitude float32)
)
