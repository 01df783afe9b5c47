package codec

import "math"

// escapeDigit is the unary digit before which a flag says whether the residual is an escape.
const escapeDigit = 2

// residualModel holds the contexts that the bounded channels of a lane share.
type residualModel struct {
	// exceeds[row][digit] is the probability that the unary code continues after digit.
	exceeds [distributionCount][digitModelCount]bitModel
	// isEscape is indexed by row/classesPerOctave.
	isEscape            [distributionCount / classesPerOctave]bitModel
	isExact, isRepeated bitModel
	// escape codes a magnitude, and repeat its difference from the channel's previous escape.
	escape, repeat integerModel
}

// splitClass returns the row of distributions for class, and the number of low bits that are sent raw.
func splitClass(class int) (row, shift int) {
	if class < directClassCount {
		return class, 0
	}
	shift = (class - directClassCount) / classesPerOctave
	return class - shift*classesPerOctave, shift
}

// codeResidual codes residual in a Golomb code with adaptive unary digits, or returns false if it
// is an escape.
func (m *residualModel) codeResidual(c *rangeCoder, class int, residual int64) (int64, bool) {
	row, shift := splitClass(class)
	quotient, zigzag := getMagnitude(residual), uint64(residual<<1^residual>>63)
	if row >= directClassCount {
		shift += 2
		quotient = zigzag >> shift
	}
	models, limit := &m.exceeds[row], uint64(distributions[row].digitLimit)
	digit := uint64(0)
	for digit < limit && c.codeFlag(&models[min(digit, digitModelCount-1)], quotient > digit) {
		if digit++; digit == escapeDigit && c.codeFlag(&m.isEscape[row/classesPerOctave], quotient > limit) {
			return 0, false
		}
	}
	switch {
	case shift > 0:
		zigzag = digit<<shift | c.codeRawBits(zigzag, shift)
		return int64(zigzag>>1) ^ -int64(zigzag&1), true
	case digit > 0:
		return applySign(digit, c.codeRawBit(residual < 0)), true
	}
	return 0, true
}

// codeEscape codes any residual. One whose magnitude is near that of the channel's previous
// escape is cheap: that is an angle that wraps, or the end of a spike.
func (m *residualModel) codeEscape(c *rangeCoder, channel *boundedChannel, residual int64) int64 {
	if c.codeFlag(&m.isExact, residual == exactResidual) {
		return exactResidual
	}
	magnitude := int64(getMagnitude(residual))
	previous := int64(math.RoundToEven(float64(getAbsolute(channel.previousEscape) / channel.stepInUnits)))
	if previous > 0 && c.codeFlag(&m.isRepeated, 4*getMagnitude(magnitude-previous) < uint64(magnitude)) {
		magnitude = c.codeChange(&m.repeat, previous, magnitude)
	} else {
		magnitude = c.codeInteger(&m.escape, magnitude)
	}
	return applySign(uint64(magnitude), c.codeRawBit(residual < 0))
}
