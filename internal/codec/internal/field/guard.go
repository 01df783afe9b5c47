// Package field codes the overrides and guards of a frame, which are the same in every version.
package field

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// GuardModel codes on which side of a guard threshold a reading lies.
type GuardModel struct {
	// Both are indexed by whether the channel's previous value was below, at or above the threshold.
	isEqual, isAbove [3]entropy.BitModel
	isExact          entropy.BitModel
}

// code narrows value ± bound, which contains reading, until it holds no threshold or is a
// single point. Every comparison with a threshold then has the same result as for reading.
// previous holds the channel's last result.
func (m *GuardModel) code(
	c *entropy.Coder, thresholds []float64, previous *float64, value, bound, reading float64,
) (float64, float64) {
	low, high := max(value-bound, -math.MaxFloat64), min(value+bound, math.MaxFloat64)
	isClipped := false
	for _, threshold := range thresholds {
		if bound == 0 || !(low <= threshold && threshold <= high) {
			continue
		}
		isClipped = true
		context := numeric.ToInt(*previous >= threshold) + numeric.ToInt(*previous > threshold)
		switch {
		case c.CodeFlag(&m.isEqual[context], reading == threshold):
			*previous = threshold
			return threshold, 0
		case c.CodeFlag(&m.isAbove[context], reading > threshold):
			low = math.Nextafter(threshold, math.MaxFloat64)
		default:
			high = math.Nextafter(threshold, -math.MaxFloat64)
		}
	}
	if isClipped {
		value = float64(low*0.5) + float64(high*0.5)
		// The margin keeps the rounded ends inside [low, high]. A reading in it is sent exactly.
		bound = max(0, min(bound, float64(min(value-low, high-value)*residual.StepMargin)))
		isInside := low <= value-bound && value+bound <= high && residual.Contains(value, bound, reading)
		if c.CodeFlag(&m.isExact, !isInside) {
			value, bound = c.CodeRawFloat(reading), 0
		}
	}
	*previous = value
	return value, bound
}

// VisitState visits every probability.
func (m *GuardModel) VisitState(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &m.isExact)
	v.VisitModels(m.isEqual[:])
	v.VisitModels(m.isAbove[:])
}
