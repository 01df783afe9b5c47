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
	Units         float32
}

const (
	// maxJumpSteps keeps the steps of a jump exact in a float32.
	maxJumpSteps = 1 << 22
	// A change is a jump if it is this far from the previous change: jumpRatio times the channel's
	// mean change, plus jumpStepCount steps.
	jumpRatio, jumpStepCount = 8, 5
	// gapContextCount is the number of distances, around that between the last two jumps, with their own probability.
	gapContextCount = 7
	maxGap          = math.MaxInt16
)

// jumpModel makes a jump cheap if it comes after as many scans as the previous one, and if it repeats or
// reverts its channel's previous one.
type jumpModel struct {
	previousChannel                                   int
	gap, previousGap                                  int32
	hasJump                                           [gapContextCount]entropy.BitModel
	hasAnother, isSameChannel, isRepeated, isReverted entropy.BitModel
	steps                                             entropy.IntegerModel
}

func newJumpModel() (m jumpModel) {
	m.previousGap = maxGap + gapContextCount
	for context, probability := range [gapContextCount]float64{0.004, 0.05, 0.15, 0.3, 0.3, 0.2, 0.01} {
		m.hasJump[context] = entropy.NewBitModel(probability, int32(1+0.25/probability))
	}
	m.hasAnother = entropy.NewBitModel(0.125, 2)
	return m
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
			if size < float64(maxJumpSteps*quantizer.StepInUnits) {
				f.Jumps = append(f.Jumps, s.newJump(scan, channel, change-previousChange, quantizer.StepInUnits))
			}
			// If the channel has become active instead, its next change is no jump.
			meanChange += float64(limit * 0.25)
		}
	}
	slices.SortStableFunc(f.Jumps, func(a, b Jump) int { return a.Scan - b.Scan })
}

// newJump rounds units to the size of the channel's previous jump, or else to whole steps.
func (s *State) newJump(scan, channel int, units float64, step float32) Jump {
	previous := float64(s.jumpUnits[channel])
	if math.Abs(math.Abs(units)-math.Abs(previous)) <= float64(step) {
		return Jump{scan, channel, float32(math.Copysign(previous, units))}
	}
	return Jump{scan, channel, float32(float32(math.RoundToEven(units/float64(step))) * step)}
}

// codeJumpUnits codes the size of jump, which is in channel.
func (s *State) codeJumpUnits(c *entropy.Coder, jump Jump, channel int, step float32) {
	m, units := &s.jumps, &s.jumpUnits[channel]
	if *units != 0 && c.CodeFlag(&m.isRepeated, numeric.GetAbsolute(jump.Units) == numeric.GetAbsolute(*units)) {
		if c.CodeFlag(&m.isReverted, jump.Units != *units) {
			*units = -*units
		}
		return
	}
	steps := c.CodeInteger(&m.steps, int64(math.RoundToEven(float64(jump.Units)/float64(step))))
	*units = float32(float32(steps) * step)
}

// codeJumps codes and applies the jumps of scan, with which jumps starts, and returns the later ones.
func (s *State) codeJumps(c *entropy.Coder, f *Frame, scan int, jumps []Jump) []Jump {
	m := &s.jumps
	m.gap = min(m.gap, maxGap) + 1
	model := &m.hasJump[min(max(m.gap-m.previousGap+gapContextCount/2, 0), gapContextCount-1)]
	for count := 0; count < s.ChannelCount && c.CodeFlag(model, len(jumps) > 0 && jumps[0].Scan == scan); count++ {
		var jump Jump
		if !c.IsDecoding {
			jump, jumps = jumps[0], jumps[1:]
		}
		if !c.CodeFlag(&m.isSameChannel, jump.Channel == m.previousChannel) {
			channel := c.CodeRawBits(uint64(jump.Channel), bits.Len(uint(s.ChannelCount-1)))
			m.previousChannel = int(c.CheckLimit("channel of a jump", int64(channel), int64(s.ChannelCount-1)))
		}
		channel, quantizer := m.previousChannel, &f.Quantizers[m.previousChannel]
		s.codeJumpUnits(c, jump, channel, quantizer.StepInUnits)
		s.moveBase(channel, float64(float64(s.jumpUnits[channel])*quantizer.Unit))
		if count == 0 {
			m.previousGap, m.gap = m.gap, 0
		}
		model = &m.hasAnother
	}
	return jumps
}

func (m *jumpModel) visitState(v *entropy.StateVisitor, channelCount int) {
	entropy.VisitUnsigned(v, &m.previousChannel, channelCount-1)
	entropy.VisitSigned(v, &m.gap, &m.previousGap)
	v.VisitModels(m.hasJump[:])
	entropy.VisitSigned(v, &m.hasAnother, &m.isSameChannel, &m.isRepeated, &m.isReverted)
	v.VisitIntegerModels(&m.steps)
}
