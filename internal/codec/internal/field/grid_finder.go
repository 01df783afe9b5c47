package field

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// fitCount changed readings decide on a grid. Continuous ones fit one by chance about once in 4^(fitCount-3) tries.
	fitCount = 12
	// maxPauseShift limits the pause after failures to fitCount<<maxPauseShift samples.
	maxPauseShift = 10
)

// GridFinder is an encoder's search for grids. It affects only the cost. The zero value is ready.
type GridFinder struct {
	channels []gridSearch
	// grids is nil until the first one is found.
	grids []grid
}

type gridSearch struct {
	// readings is allocated only for a channel that changes by large steps alone.
	readings     []float64
	previous     float64
	pauseCount   int32
	failureCount uint8
}

// fail pauses the search for longer each time, so that a continuous channel costs no time, and one that often leaves
// its grid few bits.
func (s *gridSearch) fail() {
	s.readings, s.previous, s.pauseCount = nil, math.NaN(), fitCount<<s.failureCount
	s.failureCount = min(s.failureCount+1, maxPauseShift)
}

// findGrids returns, for each channel, a grid that contains all its readings wherever it applies, or none.
func (f *GridFinder) findGrids(readings []float64, quantizers []residual.Quantizer) []grid {
	width := len(quantizers)
	if f.channels == nil {
		f.channels = slices.Repeat([]gridSearch{{previous: math.NaN()}}, width)
	}
	for index := range f.channels {
		search, quantizer := &f.channels[index], &quantizers[index]
		if f.grids == nil || f.grids[index] == (grid{}) {
			found := search.addReadings(readings, index, width, quantizer.Unit/2)
			if found == (grid{}) {
				continue
			}
			f.grids = append(f.grids, make([]grid, width-len(f.grids))...)
			f.grids[index] = found
		}
		g := f.grids[index]
		for cell := index; cell < len(readings) && g.isUseful(quantizer.Bound); cell += width {
			if !math.IsNaN(readings[cell]) && !g.contains(readings[cell], quantizer.Bound) {
				g, f.grids[index] = grid{}, grid{}
				search.fail()
			}
		}
	}
	return f.grids
}

// addReadings takes the column at index of readings, and returns a grid once fitCount changes lie on one.
func (s *gridSearch) addReadings(readings []float64, index, width int, nominalBound float64) grid {
	if s.pauseCount > 0 {
		s.pauseCount -= int32(len(readings) / width)
		return grid{}
	}
	for cell := index; cell < len(readings); cell += width {
		reading := readings[cell]
		switch change := math.Abs(reading - s.previous); {
		case math.IsNaN(s.previous):
			s.previous = reading
		case !(change > nominalBound):
		case change < minStepInBounds*nominalBound:
			s.fail()
			return grid{}
		default:
			s.readings, s.previous = append(s.readings, reading), reading
		}
		if len(s.readings) == fitCount {
			found := fitGrid(s.readings, nominalBound)
			if s.readings, s.previous = nil, math.NaN(); found == (grid{}) {
				s.fail()
			}
			return found
		}
	}
	return grid{}
}

// fitGrid sorts readings, and returns the grid with their smallest distance as its step, if all are near it.
func fitGrid(readings []float64, bound float64) grid {
	slices.Sort(readings)
	step, hasRepeat := math.Inf(1), false
	for index, reading := range readings[1:] {
		if distance := reading - readings[index]; distance > bound {
			step = min(step, distance)
		} else {
			hasRepeat = true
		}
	}
	// The whole range gives the step more precisely than one distance does.
	lowest, highest := readings[0], readings[len(readings)-1]
	g := grid{step: float32((highest - lowest) / math.Round((highest-lowest)/step))}
	// A steady ramp has equal steps too, but never returns to a point, and the filters predict it better without.
	if !hasRepeat || !g.isUseful(bound) || g.step > math.MaxFloat32 {
		return grid{}
	}
	position := lowest / float64(g.step)
	g.phase = uint16(int32(math.Round(float64((position - math.Floor(position)) * (1 << phaseBits)))))
	if slices.ContainsFunc(readings, func(reading float64) bool { return !g.contains(reading, bound/2) }) {
		return grid{}
	}
	return g
}
