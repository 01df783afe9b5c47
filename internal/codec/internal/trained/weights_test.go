package trained

import (
	"math"
	"testing"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWeightsKeepTheirPrecisionInFewBytes(t *testing.T) {
	const width = 64
	noise, p := signal.NewNoise(1), precision{levelCount: 255, minQuantum: 0.01}
	var weights []float32
	gains := []float64{0, 1e-4, 0.01, 0.01, 0.01, 0.1, 10, 1e5}
	for row := range 200 {
		weights = append(weights, noise.GetNumbers(width, gains[row/25])...)
	}
	writer := modelVisitor{new(entropy.StateVisitor), modelVersion}
	writer.visitWeights(&weights, len(weights)/width, width, p)
	if len(writer.Data) > len(weights)*6/10 {
		t.Errorf("%d weights take %d bytes", len(weights), len(writer.Data))
	}
	var decoded []float32
	reader := modelVisitor{&entropy.StateVisitor{Reader: wire.NewReader(writer.Data)}, modelVersion}
	reader.visitWeights(&decoded, len(weights)/width, width, p)
	expect.NoError(t, reader.Reader.Finish())
	for index, weight := range weights {
		// The noise is at most 3.
		quantum := max(3*gains[index/width/25]/float64(p.levelCount), float64(p.minQuantum))
		if math.Abs(float64(decoded[index]-weight)) > quantum/2 {
			t.Fatalf("weight %d is %v, expected %v ± %v", index, decoded[index], weight, quantum/2)
		}
	}
}
