// Package numeric holds arithmetic that is bit-exact on every CPU. Go may fuse a product with a sum,
// so every floating-point product in the codec is rounded by an explicit conversion, and the only
// library functions used are those that IEEE 754 defines exactly.
package numeric

// This file defines the vector arithmetic. kernels_amd64.s performs the same IEEE 754 operations
// in the same order, eight elements at a time, so the results are identical.

// VectorLength is the number of elements that a kernel takes at a time.
const VectorLength = 8

// Vector is the operand of one instruction.
type Vector [VectorLength]float32

// RoundUpToVector returns the least multiple of VectorLength from count on.
func RoundUpToVector(count int) int { return (count + VectorLength - 1) &^ (VectorLength - 1) }

// DotProductGeneric takes slices whose length is a multiple of VectorLength.
func DotProductGeneric(a, b []float32) float32 {
	var sums Vector
	for start := 0; start < len(a); start += VectorLength {
		x, y := (*Vector)(a[start:]), (*Vector)(b[start:])
		for index := range sums {
			sums[index] += float32(x[index] * y[index])
		}
	}
	return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]))
}

// correlateGeneric sets products[i] to the dot product of series and data[starts[i]:].
func correlateGeneric(products, series, data []float32, starts []int32) {
	for index, start := range starts {
		products[index] = DotProductGeneric(series, data[start:])
	}
}

// SubtractScaledGeneric subtracts factor times source from target.
func SubtractScaledGeneric(target, source []float32, factor float32) {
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

// accumulateGeneric adds the product of weights and matrix, which has len(target) columns, to target.
// len(weights) is a multiple of 4.
func accumulateGeneric(target, matrix, weights []float32) {
	width := len(target)
	for start := 0; start < width; start += VectorLength {
		var sums [4]Vector
		for row, weight := range weights {
			sum := &sums[row%len(sums)]
			for column, element := range (*Vector)(matrix[row*width+start:]) {
				sum[column] += float32(element * weight)
			}
		}
		for column := range VectorLength {
			target[start+column] += (sums[0][column] + sums[1][column]) + (sums[2][column] + sums[3][column])
		}
	}
}

func sumVector(sums *Vector) float32 {
	return ((sums[0] + sums[1]) + (sums[2] + sums[3])) + ((sums[4] + sums[5]) + (sums[6] + sums[7]))
}

// dotRectifiedGeneric returns the dot product of b and the positive elements of a.
func dotRectifiedGeneric(a, b []float32) float32 {
	var sums Vector
	for index, element := range a {
		if element > 0 {
			sums[index%VectorLength] += float32(element * b[index])
		}
	}
	return sumVector(&sums)
}

// sumHuberGeneric returns the weighted sum of the Huber losses of base plus factor times offsets. A
// loss is the square up to threshold, and continues as its tangent.
func sumHuberGeneric(base, offsets, weights []float32, factor, threshold float32) float32 {
	var sums Vector
	for index, weight := range weights {
		magnitude := GetAbsolute(base[index] + float32(offsets[index]*factor))
		limited := threshold
		if magnitude < threshold {
			limited = magnitude
		}
		sums[index%VectorLength] += float32(float32(limited*((magnitude+magnitude)-limited)) * weight)
	}
	return sumVector(&sums)
}

// limitGeneric clips numbers to ±limit, and replaces NaN and what FlushToZero drops with 0.
func limitGeneric(numbers []float32, limit float32) {
	for index, number := range numbers {
		if GetAbsolute(number) >= minNumber {
			numbers[index] = min(max(number, -limit), limit)
		} else {
			numbers[index] = 0
		}
	}
}
