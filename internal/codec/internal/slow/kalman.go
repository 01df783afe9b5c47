package slow

import (
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// This file defines the vector arithmetic. kalman_amd64.s performs the same IEEE 754 operations in the same order, so
// the results are identical.

// dimension is the number of a lane's factors, and of a filter's inputs.
const dimension = numeric.VectorLength

// gaussian is the state of a Kalman filter: a normal distribution of a vector.
type gaussian struct {
	mean       numeric.Vector
	covariance [dimension]numeric.Vector
}

// projection is the distribution of the dot product of a gaussian and a vector.
type projection struct {
	// gain is the covariance times that vector, and squaredGain its dot product with itself.
	gain                        numeric.Vector
	mean, variance, squaredGain float32
}

// maxVariance keeps the products of a projection finite.
const maxVariance = 1 << 60

// isValid reports whether the numbers of p are finite and in range.
func (p *projection) isValid() bool {
	return p.variance >= 0 && p.variance+p.squaredGain <= maxVariance &&
		numeric.IsWithin(p.mean, residual.MaxChange)
}

// projectGeneric specifies project.
func projectGeneric(g *gaussian, x *numeric.Vector, out *projection) {
	var sums [2]numeric.Vector
	for row := range g.covariance {
		numeric.SubtractScaledGeneric(sums[row%2][:], g.covariance[row][:], -x[row])
	}
	for column := range out.gain {
		out.gain[column] = sums[0][column] + sums[1][column]
	}
	out.mean, out.variance = numeric.DotProductGeneric(g.mean[:], x[:]), numeric.DotProductGeneric(out.gain[:], x[:])
	out.squaredGain = numeric.DotProductGeneric(out.gain[:], out.gain[:])
}

// updateGeneric specifies update. It adds step times gain to the mean, subtracts shrinkage times the outer product of
// gain from the covariance, which stays exactly symmetric, and multiplies that by growth.
func updateGeneric(g *gaussian, gain *numeric.Vector, step, shrinkage, growth float32) {
	numeric.SubtractScaledGeneric(g.mean[:], gain[:], -step)
	for row := range g.covariance {
		for column, element := range &g.covariance[row] {
			reduction := float32(float32(gain[row]*gain[column]) * shrinkage)
			g.covariance[row][column] = float32((element - reduction) * growth)
		}
	}
}

// maxLoading limits the magnitude of a loading.
const (
	maxLoadingBits = 16
	maxLoading     = 1 << maxLoadingBits
)

// adaptLoadingsGeneric specifies adaptLoadings. It adds step times the mean of g to loadings, and subtracts rate times
// gain. A result whose magnitude is not below maxLoading becomes 0.
func adaptLoadingsGeneric(g *gaussian, loadings, gain *numeric.Vector, step, rate float32) {
	for factor, loading := range loadings {
		loading += float32(g.mean[factor]*step) - float32(gain[factor]*rate)
		if loadings[factor] = 0; numeric.GetAbsolute(loading) < maxLoading {
			loadings[factor] = loading
		}
	}
}
