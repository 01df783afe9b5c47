package numeric

import (
	"math"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/signal"
)

func checkSameBits(t *testing.T, name string, actual, expected []float32) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b float32) bool {
		return math.Float32bits(a) == math.Float32bits(b)
	}) {
		t.Fatalf("%s gives %v, but its generic version %v", name, actual, expected)
	}
}

func TestVectorKernelsMatchTheGenericOnes(t *testing.T) {
	noise := signal.NewNoise(1)
	for length := VectorLength; length <= 200; length += VectorLength {
		a, b := noise.GetNumbers(length, 100), noise.GetNumbers(length+50, 0.01)
		a[1], b[2] = 0, 0
		checkSameBits(t, "DotProduct, DotRectified and SumHuber",
			[]float32{DotProduct(a, b), DotRectified(a, b), SumHuber(b, a, a, 0.01, 0.75)},
			[]float32{DotProductGeneric(a, b), dotRectifiedGeneric(a, b), sumHuberGeneric(b, a, a, 0.01, 0.75)})

		actual, expected := make([]float32, 8), make([]float32, 8)
		starts := []int32{0, 1, 2, 3, 50, 17, 9, 9}
		Correlate(actual, a, b, starts)
		correlateGeneric(expected, a, b, starts)
		checkSameBits(t, "Correlate", actual, expected)

		actual, expected = slices.Clone(a), slices.Clone(a)
		SubtractScaled(actual, b, 0.37)
		SubtractScaledGeneric(expected, b, 0.37)
		Multiply(actual, actual, b)
		multiplyGeneric(expected, expected, b)
		matrix := noise.GetNumbers(24*length, 1)
		Accumulate(actual, matrix, b[:24])
		accumulateGeneric(expected, matrix, b[:24])
		checkSameBits(t, "SubtractScaled, Multiply and Accumulate", actual, expected)

		extremes := []float32{float32(math.NaN()), float32(math.Inf(-1)), -1e-9, minNumber, 1e30}
		copy(actual, extremes)
		copy(expected, extremes)
		Limit(actual, 0.5)
		limitGeneric(expected, 0.5)
		checkSameBits(t, "Limit", actual, expected)
	}
}
