//go:build !amd64

package codec

func dotProduct(a, b []float32) float32 { return dotProductGeneric(a, b) }

func correlate(products, series, data []float32, starts []int32) {
	correlateGeneric(products, series, data, starts)
}

func subtractScaled(target, source []float32, factor float32) {
	subtractScaledGeneric(target, source, factor)
}

func updateFilter(numbers []float32, inputs *inputVector, inputCount int, o *observation) bool {
	return updateFilterGeneric(numbers, inputs, inputCount, o)
}

func multiply(products, a, b []float32) { multiplyGeneric(products, a, b) }
