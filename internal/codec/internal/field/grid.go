package field

import (
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	phaseBits = 16
	// A grid applies while its step is at least minStepInBounds bounds, where it saves a bit per correction.
	minStepInBounds = 4
	// cellRadius, in steps, is the bound of a predictor that has to identify a point of the grid.
	cellRadius = 0.499
	// maxPointIndex keeps the rounding errors of a point far below the rest of half a step.
	maxPointIndex = 1 << 36
)

// grid is the set of values that a sensor's converter can deliver: (index + phase / 2^phaseBits) * step.
// The zero value is no grid.
type grid struct {
	step  float32
	phase uint16
}

// snap returns the point that is nearest to value, and reports whether the grid reaches that far.
func (g grid) snap(value float64) (float64, bool) {
	step, phase := float64(g.step), float64(float64(g.phase)/(1<<phaseBits))
	index := math.RoundToEven(float64(value/step) - phase)
	return float64(float64(index+phase) * step), math.Abs(index) <= maxPointIndex
}

func (g grid) isUseful(bound float64) bool { return float64(g.step) >= float64(minStepInBounds*bound) }

func (g grid) contains(reading, bound float64) bool {
	point, isInRange := g.snap(reading)
	return isInRange && residual.Contains(point, bound, reading)
}

// Grids lets the predictors code the channels whose sensors are coarser than their bounds in the sensors' own steps.
// journal/decisions/codec-sensor-steps.md has the measurements.
type Grids struct {
	HasChanges entropy.BitModel
	// grids is nil until the first one, and then has an element for each bounded channel.
	grids []grid
}

var errGridInvalid = errors.New("the step of a grid is not finite")

// Code codes the changes of the grids. An encoder passes its finder and readings, as in residual.Samples, and a
// decoder passes nil.
func (s *Grids) Code(c *entropy.Coder, finder *GridFinder, readings []float64, quantizers []residual.Quantizer) {
	var next []grid
	if finder != nil {
		next = finder.findGrids(readings, quantizers)
	}
	if !c.CodeFlag(&s.HasChanges, !slices.Equal(next, s.grids)) {
		return
	}
	if s.grids == nil {
		s.grids = make([]grid, len(quantizers))
	}
	if next == nil {
		next = s.grids
	}
	var isChanged entropy.BitModel
	for index, g := range next {
		if !c.CodeFlag(&isChanged, g != s.grids[index]) {
			continue
		}
		if c.CodeRawBit(g == grid{}) {
			s.grids[index] = grid{}
			continue
		}
		g.step = math.Float32frombits(uint32(c.CodeRawBits(uint64(math.Float32bits(g.step)), 31)))
		g.phase = uint16(c.CodeRawBits(uint64(g.phase), phaseBits))
		if !(g.step <= math.MaxFloat32) {
			c.Fail(errGridInvalid)
			return
		}
		s.grids[index] = g
	}
}

// Coarsen returns the quantizers for the predictors, in buffer if any differs, and moves readings to their grids.
func (s *Grids) Coarsen(
	buffer *[]residual.Quantizer, quantizers []residual.Quantizer, readings []float64,
) []residual.Quantizer {
	if s.grids == nil {
		return quantizers
	}
	*buffer = append((*buffer)[:0], quantizers...)
	for index, g := range s.grids {
		if g.isUseful(quantizers[index].Bound) {
			(*buffer)[index] = quantizers[index].WithBound(float64(cellRadius * float64(g.step)))
		}
	}
	s.Snap(quantizers, readings)
	return *buffer
}

// Snap moves values, as in residual.Samples, to the grids that apply at the bounds of quantizers.
func (s *Grids) Snap(quantizers []residual.Quantizer, values []float64) {
	for index, g := range s.grids {
		for cell := index; cell < len(values) && g.isUseful(quantizers[index].Bound); cell += len(quantizers) {
			values[cell], _ = g.snap(values[cell])
		}
	}
}

// VisitState visits the grids of channelCount bounded channels.
func (s *Grids) VisitState(v *entropy.StateVisitor, channelCount int) {
	entropy.VisitSigned(v, &s.HasChanges)
	hasGrids := s.grids != nil
	if v.VisitBool(&hasGrids); hasGrids && v.Reader != nil {
		s.grids = make([]grid, channelCount)
	}
	for index := range s.grids {
		v.VisitNumbers(&s.grids[index].step)
		entropy.VisitUnsigned(v, &s.grids[index].phase, math.MaxUint16)
	}
}
