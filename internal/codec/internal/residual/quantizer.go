// Package residual quantizes prediction errors and codes them with a predicted magnitude. Frames of
// version 1 depend on every number in it.
package residual

import "math"

const (
	// StepMargin makes neighbouring quantizer cells overlap, so that rounding leaves no gap.
	StepMargin = 1 - 1.0/(1<<20)
	// maxStep keeps a step finite.
	maxStep = 1e300
	// maxResidual is the largest residual in steps. A reading farther away is sent exactly.
	maxResidual = 1 << 40
	// Exact stands for the residual of a reading that is sent exactly.
	Exact = maxResidual + 1
	// MaxChange limits a predictor's inputs and output, in units, so that they stay finite.
	MaxChange = 1 << 20
)

// Quantizer maps the prediction errors of one channel to whole steps of twice its bound.
type Quantizer struct {
	// Unit is the step at the nominal bound. Predictors work in units, so they outlast a level.
	Unit        float64
	Bound, Step float64
	StepInUnits float32
}

func getStep(bound float64) float64 { return min(float64(bound*(2*StepMargin)), maxStep) }

// NewQuantizer returns a Quantizer at nominalBound.
func NewQuantizer(nominalBound float64) Quantizer {
	return Quantizer{Unit: getStep(nominalBound)}.WithBound(nominalBound)
}

// WithBound returns a Quantizer with the same unit and another bound.
func (q Quantizer) WithBound(bound float64) Quantizer {
	q.Bound, q.Step = bound, getStep(bound)
	q.StepInUnits = float32(min(max(q.Step/q.Unit, 1.0/MaxChange), MaxChange))
	return q
}

// Contains reports whether reading is within bound of value, however a client computes that.
func Contains(value, bound, reading float64) bool {
	return math.Abs(value-reading) <= bound && value-bound <= reading && reading <= value+bound
}

// Quantize returns the residual whose reconstruction contains reading, or Exact.
func (q *Quantizer) Quantize(prediction, reading float64) int64 {
	if Contains(prediction, q.Bound, reading) {
		return 0
	}
	steps := math.RoundToEven((reading - prediction) / q.Step)
	if math.Abs(steps) <= maxResidual && Contains(q.Reconstruct(prediction, int64(steps)), q.Bound, reading) {
		return int64(steps)
	}
	return Exact
}

// Reconstruct returns the value that residual decodes to.
func (q *Quantizer) Reconstruct(prediction float64, residual int64) float64 {
	return prediction + float64(float64(residual)*q.Step)
}

// Samples holds the bounded samples of consecutive scans, row by row.
type Samples struct {
	ScanCount int
	// IsContinued means that the only scan is the rest of the previous last one.
	IsContinued bool
	Quantizers  []Quantizer
	// Readings is NaN where a sample is not Good. In a decoder, all others are 0.
	Readings []float64
	// Values receives the decoded value of each Good sample.
	Values []float64
}
