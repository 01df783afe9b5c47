package train

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Channels that are far from their centers have almost collinear levels, whose float32 sums are not positive definite.
func TestRegressionSurvivesRoundingErrorsOfCollinearInputs(t *testing.T) {
	const levelCount, inputCount = 40, 81
	for seed := range uint64(8) {
		random, n := rand.New(rand.NewPCG(seed, 1)), newNormalEquations(inputCount+1)
		n.addWindow(window{end: windowScanCount}, 1, func(row []float32, _ int) {
			for column := range inputCount - 1 {
				row[column] = float32(random.NormFloat64())
				if column < levelCount {
					row[column] += 20_000
				}
			}
			row[inputCount-1] = row[levelCount]
		})
		for index, weight := range n.solve(n.factorize(inputCount, windowScanCount), inputCount, inputCount, 1) {
			if limit := 10.0; index > 0 && !(math.Abs(float64(weight)) < limit) {
				t.Fatalf("seed %d: weight %d is %v; expected a magnitude below %v", seed, index, weight, limit)
			}
		}
	}
}
