// Package regression selects the inputs of a linear predictor. Only encoders use it.
package regression

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// Selection selects inputs for a target by orthogonal least squares: each chosen candidate is
// projected out of the target and of all other candidates.
type Selection struct {
	// Data holds the candidates' series, each with one number per element of RowWeights. That length is a multiple of
	// numeric.VectorLength.
	Data, RowWeights []float32
	// Starts holds the index in Data of each candidate, and Costs the bits that it must save.
	Starts []int32
	Costs  []float32
	// Unexplained is the target's weighted sum of squared errors.
	Unexplained float32

	// covariances with the target and variances are those of what the chosen inputs leave unexplained.
	covariances, variances, squares, weighted []float32
	// factors holds one row of the LDL factorization per chosen input, and pivots its diagonal.
	factors, pivots []float32
}

// ClearCandidates removes all candidates.
func (s *Selection) ClearCandidates() { s.Starts, s.Costs = s.Starts[:0], s.Costs[:0] }

// AddCandidate adds the series at index start of Data.
func (s *Selection) AddCandidate(start int32, cost float32) {
	s.Starts, s.Costs = append(s.Starts, start), append(s.Costs, cost)
}

// PadCandidates repeats the first candidate, at a cost that excludes it, up to a whole number of vectors.
func (s *Selection) PadCandidates() {
	for len(s.Starts)%numeric.VectorLength != 0 {
		s.AddCandidate(s.Starts[0], math.MaxFloat32)
	}
}

// ApplyWeights returns series times RowWeights. The result is valid until the next call of a method.
func (s *Selection) ApplyWeights(series []float32) []float32 {
	s.weighted = numeric.Resize(s.weighted, len(s.RowWeights))
	numeric.Multiply(s.weighted, series, s.RowWeights)
	return s.weighted
}

// Start follows PadCandidates, and begins with no chosen input. The target has the weighted sum of squares energy, and
// getEnergy returns that of a candidate. ridge is added to every candidate's.
func (s *Selection) Start(target []float32, energy, ridge float32, getEnergy func(slot int) float32) {
	s.covariances = numeric.Resize(s.covariances, len(s.Starts))
	numeric.Correlate(s.covariances, s.ApplyWeights(target), s.Data, s.Starts)
	s.variances, s.squares = numeric.Resize(s.variances, len(s.Starts)), numeric.Resize(s.squares, len(s.Starts))
	for slot := range s.variances {
		// The relative term keeps rounding errors from looking like information.
		s.variances[slot] = float32(getEnergy(slot)*(1+1.0/(1<<15))) + ridge
	}
	s.factors, s.pivots, s.Unexplained = s.factors[:0], s.pivots[:0], energy
}

// Choose makes the candidate at slot an input.
func (s *Selection) Choose(slot int) {
	count, end, pivot := len(s.Starts), len(s.factors), s.variances[slot]
	s.Costs[slot] = math.MaxFloat32
	if !(pivot > 0) {
		return
	}
	s.factors = slices.Grow(s.factors, count)[:end+count]
	factor := s.factors[end:]
	numeric.Correlate(factor, s.ApplyWeights(s.Data[s.Starts[slot]:]), s.Data, s.Starts)
	for index, earlierPivot := range s.pivots {
		earlier := s.factors[index*count:]
		numeric.SubtractScaled(factor, earlier, earlier[slot]/earlierPivot)
	}
	numeric.Multiply(s.squares, factor, factor)
	numeric.SubtractScaled(s.variances, s.squares, 1/pivot)
	weight := s.covariances[slot] / pivot
	s.pivots = append(s.pivots, pivot)
	s.Unexplained = max(0, s.Unexplained-float32(weight*s.covariances[slot]))
	numeric.SubtractScaled(s.covariances, factor, weight)
}

// FindBest returns the candidate whose saving in bits exceeds its cost by most, and that excess.
// noise is the part of the error energy that no input can save.
func (s *Selection) FindBest(sampleCount, noise float32) (best int, bestExcess float32) {
	total := s.Unexplained + noise
	for slot, variance := range s.variances {
		if explained := float32(s.covariances[slot]*s.covariances[slot]) / variance; explained > 0 &&
			explained <= s.Unexplained {
			// A sample saves -ln(1-share)/2 nats, which is about share/(2-share).
			saving := float32(float32(sampleCount*math.Log2E) * (explained / (float32(2*total) - explained)))
			if excess := saving - s.Costs[slot]; excess > bestExcess {
				best, bestExcess = slot, excess
			}
		}
	}
	return best, bestExcess
}
