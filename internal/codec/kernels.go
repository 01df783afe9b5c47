package codec

import "math"

// This file defines the vector arithmetic. kernels_amd64.s performs the same IEEE 754 operations
// in the same order, eight elements at a time, so the results are identical.

const vectorLength = 8

// maxGain limits the change of a covariance in one update. A valid covariance stays far below it;
// it keeps one that rounding has made indefinite from overflowing.
const maxGain = 64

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

// observation is one sample as a filter sees it.
type observation struct {
	// predictionError has the given variance if the weights are right.
	predictionError, variance float32
	// information is the share of an exact sample's information that the quantized one carries.
	information float32
	// growth multiplies the covariance afterwards, so that old samples lose weight.
	growth float32
}

// updateFilterGeneric is one step of recursive least squares on a filter's numbers. It returns
// false, and changes nothing, if the covariance is not positive definite.
func updateFilterGeneric(numbers []float32, inputs *inputVector, inputCount int, o *observation) bool {
	width := roundUpToVector(inputCount)
	var storage inputVector
	gain, rows := storage[:width], numbers[width:]
	for start := 0; start < inputCount; start += vectorLength {
		for index := start; index < inputCount; index, rows = index+1, rows[vectorLength:] {
			subtractScaledGeneric(gain[start:][:vectorLength], rows, -inputs[index])
			if index >= start+vectorLength {
				gain[index] += dotProductGeneric(rows[:vectorLength], inputs[start:])
			}
		}
	}
	leverage := dotProductGeneric(gain, inputs[:])
	variance := leverage + o.variance
	if !(leverage >= 0 && dotProductGeneric(gain, gain) < float32(variance*maxGain)) {
		return false
	}
	subtractScaledGeneric(numbers[:width], gain, -(o.predictionError / variance))
	scale := float32(math.Sqrt(float64(o.information / variance)))
	for index := range gain {
		gain[index] = float32(gain[index] * scale)
	}
	rows = numbers[width:]
	for start := 0; start < inputCount; start += vectorLength {
		for index := start; index < inputCount; index, rows = index+1, rows[vectorLength:] {
			row := (*vector)(rows)
			for column, element := range (*vector)(gain[start:]) {
				row[column] = float32((row[column] - float32(element*gain[index])) * o.growth)
			}
		}
	}
	return true
}

// multiplyGeneric sets products to the elementwise product of a and b.
func multiplyGeneric(products, a, b []float32) {
	for index := range products {
		products[index] = a[index] * b[index]
	}
}
