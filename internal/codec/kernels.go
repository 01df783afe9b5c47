package codec

// This file defines the vector arithmetic. kernels_amd64.s performs the same IEEE 754 operations
// in the same order, eight elements at a time, so the results are identical.

const vectorLength = 8

type vector [vectorLength]float32

// inputVector holds a filter's inputs, followed by zeros up to the next multiple of vectorLength.
type inputVector [maxInputCount]float32

func roundUpToVector(count int) int { return (count + vectorLength - 1) &^ (vectorLength - 1) }

// dotProductGeneric takes slices whose length is a multiple of vectorLength.
func dotProductGeneric(a, b []float32) float32 {
	var sums vector
	for start := 0; start < len(a); start += vectorLength {
		x, y := (*vector)(a[start:]), (*vector)(b[start:])
		for index := range sums {
			sums[index] += float32(x[index] * y[index])
		}
	}
	return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]))
}

// correlateGeneric sets products[i] to the dot product of series and data[starts[i]:].
func correlateGeneric(products, series, data []float32, starts []int32) {
	for index, start := range starts {
		products[index] = dotProductGeneric(series, data[start:])
	}
}

// subtractScaledGeneric subtracts factor times source from target.
func subtractScaledGeneric(target, source []float32, factor float32) {
	for index := range target {
		target[index] -= float32(source[index] * factor)
	}
}

// multiplyGeneric sets products to the elementwise product of a and b.
func multiplyGeneric(products, a, b []float32) {
	for index := range products {
		products[index] = a[index] * b[index]
	}
}
