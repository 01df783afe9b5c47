package codec

import "math"

const (
	// A residual's context is its channel's magnitude, in half octaves from minMagnitude.
	minMagnitude = 1.0 / 1024
	contextCount = 26
	// unaryLimit is the number of unary digits after which a residual is an escape.
	unaryLimit = 12
)

// residualModel codes residuals with contexts that all bounded channels of a lane share.
type residualModel struct {
	// exceeds[context][n] is the probability that the magnitude exceeds n, given that it reaches n.
	exceeds [contextCount][4]bitModel
	isExact bitModel
	escape  integerModel
}

// initialResidualModel assumes a geometric distribution.
var initialResidualModel = func() (model residualModel) {
	for context := range model.exceeds {
		mean := float64(math.Float32frombits(math.Float32bits(minMagnitude) + uint32(context)<<22))
		for digit := range model.exceeds[context] {
			model.exceeds[context][digit] = newBitModel(mean/(1+mean), 4)
		}
	}
	return model
}()

func updateMagnitude(magnitude float32, residual int64) float32 {
	observed := min(float32(getMagnitude(residual)), float32(magnitude*8)+8)
	return min(max(magnitude+float32((observed-magnitude)*(1.0/16)), minMagnitude), maxChange)
}

// codeResidual codes residual in a Golomb code whose unary digits are adaptive.
func (m *residualModel) codeResidual(c *rangeCoder, expectedMagnitude float32, residual int64) int64 {
	context := int(math.Float32bits(expectedMagnitude)-math.Float32bits(minMagnitude)) >> 22
	shift := max(0, context-contextCount+2) / 2
	models := &m.exceeds[context-2*shift]
	if !c.codeFlag(&models[0], residual != 0) {
		return 0
	}
	excess := getMagnitude(residual) - 1
	for digit := range uint64(unaryLimit) {
		if !c.codeFlag(&models[min(digit+1, 3)], excess>>shift > digit) {
			excess = digit<<shift | c.codeRawBits(excess, shift)
			return applySign(excess+1, c.codeRawBit(residual < 0))
		}
	}
	if c.codeFlag(&m.isExact, residual == exactResidual) {
		return exactResidual
	}
	return c.codeInteger(&m.escape, residual)
}
