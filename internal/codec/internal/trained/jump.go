package trained

import (
	"math"
	"math/bits"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// Jump is a discontinuity, such as the wrap of an angle. It moves a channel's estimate before its
// sample is coded, and leaves no trace in the filter.
type Jump struct {
	Scan, Channel int
	Units         int64
}

const (
	maxJumpUnits = 1 << 50
	// A change is a jump if it is this far from the previous change: jumpRatio times the channel's
	// mean change, plus jumpStepCount steps.
	jumpRatio, jumpStepCount = 8, 5
	// gapContextCount is the number of distances, around that between the last two jumps, with their own probability.
	gapContextCount = 7
)

// jumpModel makes a jump cheap if it repeats the previous one, and after as many scans.
type jumpModel struct {
	previousChannel           int
	previousUnits             int64
	gap, previousGap          int32
	hasJump                   [gapContextCount]entropy.BitModel
	hasAnother, isSameChannel entropy.BitModel
	units                     [2]entropy.IntegerModel
}

// FindJumps sets f.Jumps for an encoder whose state is s.
func (s *State) FindJumps(f *Frame) {
	f.Jumps = f.Jumps[:0]
	for channel := range s.ChannelCount {
		quantizer := &f.Quantizers[channel]
		previous, previousChange := s.GetEstimate(channel, quantizer.Unit), float64(s.GetChange(channel, 0))
		var meanChange float64
		for lag := range s.ChangeRowCount {
			meanChange += math.Abs(float64(s.GetChange(channel, lag))) / float64(s.ChangeRowCount)
		}
		minJump := float64(jumpStepCount * float64(quantizer.StepInUnits))
		for scan := range f.ScanCount {
			reading := f.Readings[scan*s.ChannelCount+channel]
			if math.IsNaN(reading) {
				continue
			}
			change := (reading - previous) / quantizer.Unit
			previous = reading
			size, limit := math.Abs(change-previousChange), float64(jumpRatio*meanChange)+minJump
			if size <= limit {
				previousChange = change
				meanChange += float64((math.Abs(change) - meanChange) * 0.125)
				continue
			}
			if size < maxJumpUnits {
				f.Jumps = append(f.Jumps, s.jumps.newJump(scan, channel, change-previousChange, quantizer.StepInUnits))
			}
			// If the channel has become active instead, its next change is no jump.
			meanChange += float64(limit * 0.25)
		}
	}
	slices.SortStableFunc(f.Jumps, func(a, b Jump) int { return a.Scan - b.Scan })
}

func (m *jumpModel) newJump(scan, channel int, units float64, step float32) Jump {
	if channel == m.previousChannel && math.Abs(units-float64(m.previousUnits)) <= float64(step) {
		return Jump{scan, channel, m.previousUnits}
	}
	return Jump{scan, channel, int64(math.RoundToEven(units))}
}

// codeJumps codes and applies the jumps of scan, with which jumps starts, and returns the later ones.
func (s *State) codeJumps(c *entropy.Coder, f *Frame, scan int, jumps []Jump) []Jump {
	m := &s.jumps
	m.gap = min(m.gap, math.MaxInt16) + 1
	model := &m.hasJump[min(max(m.gap-m.previousGap+gapContextCount/2, 0), gapContextCount-1)]
	for count := 0; count < s.ChannelCount && c.CodeFlag(model, len(jumps) > 0 && jumps[0].Scan == scan); count++ {
		var jump Jump
		if !c.IsDecoding {
			jump, jumps = jumps[0], jumps[1:]
		}
		isSameChannel := c.CodeFlag(&m.isSameChannel, jump.Channel == m.previousChannel)
		if !isSameChannel {
			channel := c.CodeRawBits(uint64(jump.Channel), bits.Len(uint(s.ChannelCount-1)))
			m.previousChannel = int(c.CheckLimit("channel of a jump", int64(channel), int64(s.ChannelCount-1)))
			m.previousUnits = 0
		}
		m.previousUnits = c.CodeChange(&m.units[numeric.ToInt(isSameChannel)], m.previousUnits, jump.Units)
		s.moveBase(m.previousChannel, float64(float64(m.previousUnits)*f.Quantizers[m.previousChannel].Unit))
		if count == 0 {
			m.previousGap, m.gap = m.gap, 0
		}
		model = &m.hasAnother
	}
	return jumps
}

func (m *jumpModel) visitState(v *entropy.StateVisitor, channelCount int) {
	entropy.VisitUnsigned(v, &m.previousChannel, channelCount-1)
	entropy.VisitSigned(v, &m.previousUnits)
	entropy.VisitSigned(v, &m.gap, &m.previousGap)
	v.VisitModels(m.hasJump[:])
	entropy.VisitSigned(v, &m.hasAnother, &m.isSameChannel)
	v.VisitIntegerModels(&m.units[0], &m.units[1])
}
