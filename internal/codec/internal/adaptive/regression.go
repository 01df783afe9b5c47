package adaptive

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// regression selects inputs for a target by orthogonal least squares: each chosen candidate is
// projected out of the target and of all other candidates.
type regression struct {
	window
	// The slices have one element per candidate. The count is padded to whole vectors.
	candidates []input
	starts     []int32
	// costs holds the bits that a candidate must save.
	costs []float32
	// covariances with the target and variances are those of what the chosen inputs leave unexplained.
	covariances, variances, squares []float32
	// factors holds one row of the LDL factorization per chosen input, and pivots its diagonal.
	factors, pivots []float32
	// unexplained is the target's weighted sum of squared errors.
	unexplained float32
}

func (r *regression) clearCandidates() {
	r.candidates = r.candidates[:0]
	r.starts = r.starts[:0]
	r.costs = r.costs[:0]
}

func (r *regression) addCandidate(candidate input, cost float32) {
	r.candidates, r.starts = append(r.candidates, candidate), append(r.starts, r.getStart(candidate))
	r.costs = append(r.costs, cost)
}

func (r *regression) addLags(series, channel, firstLag, lastLag int, cost float32) {
	for lag := firstLag; lag <= lastLag; lag++ {
		r.addCandidate(newInput(series, channel, lag), cost)
	}
}

// correlateCandidates pads the candidates and computes their covariances with series.
func (r *regression) correlateCandidates(series []float32) {
	for len(r.candidates)%numeric.VectorLength != 0 {
		r.addCandidate(r.candidates[0], math.MaxFloat32)
	}
	r.covariances = numeric.Resize(r.covariances, len(r.candidates))
	numeric.Correlate(r.covariances, r.applyWeights(series), r.data, r.starts)
}

// start begins with no chosen input. ridge is added to every candidate's variance.
func (r *regression) start(target input, ridge float32) {
	r.correlateCandidates(r.getSeries(target))
	r.variances = numeric.Resize(r.variances, len(r.candidates))
	r.squares = numeric.Resize(r.squares, len(r.candidates))
	for slot, candidate := range r.candidates {
		// The relative term keeps rounding errors from looking like information.
		r.variances[slot] = float32(r.getEnergy(candidate)*(1+1.0/(1<<15))) + ridge
	}
	r.factors, r.pivots = r.factors[:0], r.pivots[:0]
	r.unexplained = r.getEnergy(target)
}

func (r *regression) choose(slot int) {
	count := len(r.candidates)
	end := len(r.factors)
	pivot := r.variances[slot]
	r.costs[slot] = math.MaxFloat32
	if !(pivot > 0) {
		return
	}
	r.factors = slices.Grow(r.factors, count)[:end+count]
	factor := r.factors[end:]
	numeric.Correlate(factor, r.applyWeights(r.getSeries(r.candidates[slot])), r.data, r.starts)
	for index, earlierPivot := range r.pivots {
		earlier := r.factors[index*count:]
		numeric.SubtractScaled(factor, earlier, earlier[slot]/earlierPivot)
	}
	r.pivots = append(r.pivots, pivot)
	numeric.Multiply(r.squares, factor, factor)
	numeric.SubtractScaled(r.variances, r.squares, 1/pivot)
	weight := r.covariances[slot] / pivot
	r.unexplained = max(0, r.unexplained-float32(weight*r.covariances[slot]))
	numeric.SubtractScaled(r.covariances, factor, weight)
}

// findBest returns the candidate whose saving in bits exceeds its cost by most, and that excess.
// noise is the part of the error energy that no input can save.
func (r *regression) findBest(sampleCount, noise float32) (best int, bestExcess float32) {
	total := r.unexplained + noise
	for slot, variance := range r.variances {
		if explained := float32(r.covariances[slot]*r.covariances[slot]) / variance; explained > 0 &&
			explained <= r.unexplained {
			// A sample saves -ln(1-share)/2 nats, which is about share/(2-share).
			saving := float32(float32(sampleCount*math.Log2E) * (explained / (float32(2*total) - explained)))
			if excess := saving - r.costs[slot]; excess > bestExcess {
				best, bestExcess = slot, excess
			}
		}
	}
	return best, bestExcess
}
