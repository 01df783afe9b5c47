package residual

import (
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// escapeDigit is the unary digit before which a flag says whether the residual is an escape.
const escapeDigit = 2

// Model holds the contexts that the bounded channels of a lane share.
type Model struct {
	// exceeds[row][digit] is the probability that the unary code continues after digit.
	exceeds [distributionCount][digitModelCount]entropy.BitModel
	// isEscape is indexed by row/classesPerOctave.
	isEscape            [distributionCount / classesPerOctave]entropy.BitModel
	isExact, isRepeated entropy.BitModel
	// escape codes a magnitude, and repeat its difference from the channel's previous escape.
	escape, repeat entropy.IntegerModel
}

// NewModel returns a Model with the prior probabilities.
func NewModel() Model { return Model{exceeds: initialDigitModels} }

// GetDistribution returns the distribution of class.
func GetDistribution(class int) *Distribution { return &classDistributions[class] }

var classDistributions = func() (table [MaxClass + 1]Distribution) {
	for class := range table {
		row, shift := splitClass(class)
		d, multiplier := distributions[row], float32(int32(1)<<shift)
		d.Magnitude, d.ErrorScale = float32(d.Magnitude*multiplier), float32(d.ErrorScale*multiplier)
		d.ZeroGradient = GetGradient(0, d.Magnitude)
		table[class] = d
	}
	return table
}()

// GetCentroid returns the mean error, in steps, of the readings that have residual, which is not 0.
func (d *Distribution) GetCentroid(residual int64) float32 {
	magnitude := float32(int64(numeric.GetMagnitude(residual)))
	return float32((magnitude - d.Shrinkage[numeric.ToInt(magnitude > 1)]) * float32(residual>>63|1))
}

// splitClass returns the row of distributions for class, and the number of low bits that are sent raw.
func splitClass(class int) (row, shift int) {
	if class < directClassCount {
		return class, 0
	}
	shift = (class - directClassCount) / classesPerOctave
	return class - shift*classesPerOctave, shift
}

// CodeResidual codes residual in a Golomb code with adaptive unary digits, or returns false if it
// is an escape.
func (m *Model) CodeResidual(c *entropy.Coder, class int, residual int64) (int64, bool) {
	if class < directClassCount && c.TryFalse(m.exceeds[class][0].GetProbability(), residual != 0) {
		m.exceeds[class][0].Adapt(false)
		return 0, true
	}
	return m.codeDigits(c, class, residual)
}

// codeDigits is all of CodeResidual. Its callers first try the few instructions that suffice for most residuals of 0.
func (m *Model) codeDigits(c *entropy.Coder, class int, residual int64) (int64, bool) {
	row, shift := splitClass(class)
	quotient, zigzag := numeric.GetMagnitude(residual), uint64(residual<<1^residual>>63)
	if row >= directClassCount {
		shift += 2
		quotient = zigzag >> shift
	}
	models, limit := &m.exceeds[row], uint64(distributions[row].digitLimit)
	digit := uint64(0)
	for digit < limit && c.CodeFlag(&models[min(digit, digitModelCount-1)], quotient > digit) {
		digit++
		if digit == escapeDigit && c.CodeFlag(&m.isEscape[row/classesPerOctave], quotient > limit) {
			return 0, false
		}
	}
	switch {
	case shift > 0:
		zigzag = digit<<shift | c.CodeRawBits(zigzag, shift)
		return int64(zigzag>>1) ^ -int64(zigzag&1), true
	case digit > 0:
		return numeric.ApplySign(digit, c.CodeRawBit(residual < 0)), true
	}
	return 0, true
}

// CodeEscape codes any residual. One whose magnitude is near previous, that of the channel's
// previous escape, is cheap: that is an angle that wraps, or the end of a spike.
func (m *Model) CodeEscape(c *entropy.Coder, previous, residual int64) int64 {
	if c.CodeFlag(&m.isExact, residual == Exact) {
		return Exact
	}
	magnitude := int64(numeric.GetMagnitude(residual))
	if previous > 0 && c.CodeFlag(&m.isRepeated, 4*numeric.GetMagnitude(magnitude-previous) < uint64(magnitude)) {
		magnitude = c.CodeChange(&m.repeat, previous, magnitude)
	} else {
		magnitude = c.CodeInteger(&m.escape, magnitude)
	}
	return numeric.ApplySign(uint64(magnitude), c.CodeRawBit(residual < 0))
}

// VisitState visits the probabilities, as differences from their priors.
func (m *Model) VisitState(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &m.isExact, &m.isRepeated)
	v.VisitIntegerModels(&m.escape, &m.repeat)
	v.VisitModels(m.isEscape[:])
	for row := range m.exceeds {
		for digit, initial := range initialDigitModels[row] {
			difference := m.exceeds[row][digit] - initial
			entropy.VisitSigned(v, &difference)
			if v.Reader != nil {
				m.exceeds[row][digit] = initial + difference
			}
		}
	}
}
