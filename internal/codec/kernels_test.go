package codec

import (
	"math"
	"slices"
	"testing"
)

func (n noiseSource) getNumbers(count int, gain float64) []float32 {
	numbers := make([]float32, count)
	for index := range numbers {
		numbers[index] = float32(gain * n.getNoise())
	}
	return numbers
}

func checkSameBits(t *testing.T, name string, actual, expected []float32) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b float32) bool { return math.Float32bits(a) == math.Float32bits(b) }) {
		t.Fatalf("%s gives %v, but its generic version %v", name, actual, expected)
	}
}

func TestVectorKernelsMatchTheGenericOnes(t *testing.T) {
	noise := newNoiseSource(1)
	for length := vectorLength; length <= 200; length += vectorLength {
		a, b := noise.getNumbers(length, 100), noise.getNumbers(length+50, 0.01)
		checkSameBits(t, "dotProduct", []float32{dotProduct(a, b)}, []float32{dotProductGeneric(a, b)})

		actual, expected, starts := make([]float32, 8), make([]float32, 8), []int32{0, 1, 2, 3, 50, 17, 9, 9}
		correlate(actual, a, b, starts)
		correlateGeneric(expected, a, b, starts)
		checkSameBits(t, "correlate", actual, expected)

		actual, expected = slices.Clone(a), slices.Clone(a)
		subtractScaled(actual, b, 0.37)
		subtractScaledGeneric(expected, b, 0.37)
		multiply(actual, actual, b)
		multiplyGeneric(expected, expected, b)
		checkSameBits(t, "subtractScaled and multiply", actual, expected)
	}
}

func newTestFilter(inputCount int) *filter {
	f := &filter{extraInputs: make([]input, inputCount-baseInputCount)}
	f.numbers = make([]float32, f.getNumberCount())
	f.resetCovariance()
	return f
}

// The inputs range from zeros and subnormal products to ones that make the covariance indefinite.
func TestFilterUpdateMatchesTheGenericOne(t *testing.T) {
	noise, refusalCount := newNoiseSource(2), 0
	for inputCount := baseInputCount; inputCount <= maxInputCount; inputCount++ {
		actual, expected := newTestFilter(inputCount), newTestFilter(inputCount)
		for step := range 600 {
			var inputs inputVector
			copy(inputs[:], noise.getNumbers(inputCount, []float64{1, 0, 1e-20, 50, 1e6, 1e25}[step/100]))
			o := observation{float32(noise.getNoise()), 0.1, 0.8, 1.002}
			isValid := updateFilter(actual.numbers, &inputs, inputCount, &o)
			if isValid != updateFilterGeneric(expected.numbers, &inputs, inputCount, &o) {
				t.Fatalf("%d inputs, step %d: only one version refuses the update", inputCount, step)
			}
			checkSameBits(t, "updateFilter", actual.numbers, expected.numbers)
			refusalCount += toInt(!isValid)
		}
	}
	if refusalCount == 0 {
		t.Error("no update was refused")
	}
}

func TestFilterLearnsTheWeightsOfEveryInput(t *testing.T) {
	noise := newNoiseSource(3)
	for inputCount := baseInputCount; inputCount <= maxInputCount; inputCount++ {
		f, expected := newTestFilter(inputCount), noise.getNumbers(inputCount, 0.5)
		for range 4 * inputCount {
			var inputs inputVector
			var predictionError float32
			for index, number := range noise.getNumbers(inputCount, 10) {
				inputs[index] = number
				predictionError += (expected[index] - f.numbers[index]) * number
			}
			updateFilter(f.numbers, &inputs, inputCount, &observation{predictionError, 0.1, 1, 1})
		}
		for index, weight := range expected {
			if getAbsolute(f.numbers[index]-weight) > 0.01 {
				t.Fatalf("weight %d of %d is %v, expected %v", index, inputCount, f.numbers[index], weight)
			}
		}
	}
}
