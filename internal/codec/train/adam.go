package train

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

// adam is the Adam optimizer, for gradient ascent. Its slices have one shape.
type adam struct {
	weights, gradients, means, variances []float32
	stepCount                            int
}

func newAdam(weights []float32) adam {
	count := len(weights)
	return adam{weights, make([]float32, count), make([]float32, count), make([]float32, count), 0}
}

// normalizeGradients replaces the gradients by the direction of the next step.
func (a *adam) normalizeGradients() {
	const meanRate, varianceRate, minVariance = 0.1, 0.005, 1e-3
	a.stepCount++
	correction := 1 / float32(1-math.Pow(1-varianceRate, float64(a.stepCount)))
	means, variances := a.means[:len(a.gradients)], a.variances[:len(a.gradients)]
	for index, gradient := range a.gradients {
		mean := means[index] + (gradient-means[index])*meanRate
		variance := variances[index] + (gradient*gradient-variances[index])*varianceRate
		means[index], variances[index] = mean, variance
		a.gradients[index] = mean / float32(math.Sqrt(float64(variance*correction+minVariance)))
	}
}

func (a *adam) decayWeights(share float32) { numeric.SubtractScaled(a.weights, a.weights, share) }

// applyGradients takes the step, and clears the gradients.
func (a *adam) applyGradients(rate float32) {
	numeric.AddScaled(a.weights, a.gradients, rate)
	// Limit also keeps the averages from decaying to subnormal numbers.
	numeric.Limit(a.weights, trained.MaxWeight/2)
	numeric.Limit(a.means, math.MaxFloat32)
	numeric.Limit(a.variances, math.MaxFloat32)
	clear(a.gradients)
}
