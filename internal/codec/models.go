package codec

import "math/bits"

const (
	countBits = 10
	// maxCount sets the slowest adaptation: about the last 1,024 bits count.
	maxCount = 1<<countBits - 1
	// half is the probability one half in a bitModel's scale.
	half = 1 << (31 - countBits)
)

// bitModel is an adaptive probability. The high 22 bits hold the signed difference between the
// probability of true and one half, and the low 10 bits count observations. The zero value knows nothing.
type bitModel int32

// adaptationRates holds 1/(count+1.5) with 16 fractional bits, which makes a new model a
// frequency count and an old one an exponential average.
var adaptationRates = func() (rates [maxCount + 1]int32) {
	for count := range rates {
		rates[count] = int32(1 << 17 / (2*count + 3))
	}
	return rates
}()

// newBitModel returns a model that trusts probability as much as count observations.
func newBitModel(probability float64, count int32) bitModel {
	return bitModel((int32(float64(probability*(2*half-1)))-half)<<countBits | count)
}

// codeFlag codes bit with model and adapts model.
func (c *rangeCoder) codeFlag(model *bitModel, bit bool) bool {
	offset, count := int32(*model)>>countBits, int32(*model)&maxCount
	bit = c.codeBit(uint32(offset+half)>>(32-countBits-probabilityBits)|1, bit)
	target := -int32(toInt(bit))&(2*half-1) - half
	offset += int32(int64(target-offset) * int64(adaptationRates[count]) >> 16)
	*model = bitModel(offset<<countBits | min(count+1, maxCount))
	return bit
}

// codeSymbol codes a number below len(tree), which is a power of two, bit by bit. Index 0 is unused.
func (c *rangeCoder) codeSymbol(tree []bitModel, symbol int) int {
	node := 1
	for mask := len(tree) / 2; mask > 0; mask /= 2 {
		node = 2*node + toInt(c.codeFlag(&tree[node], symbol&mask != 0))
	}
	return node - len(tree)
}

// longLength stands for a bit length that follows in six raw bits.
const longLength = 15

// integerModel is an adaptive Elias gamma code for 64-bit integers.
type integerModel struct {
	isNonzero, isNegative bitModel
	// length is a binary tree over the magnitude's bit length minus one, or longLength.
	length [longLength + 1]bitModel
}

func (c *rangeCoder) codeInteger(model *integerModel, value int64) int64 {
	if !c.codeFlag(&model.isNonzero, value != 0) {
		return 0
	}
	isNegative := c.codeFlag(&model.isNegative, value < 0)
	magnitude := getMagnitude(value)
	actualLength := bits.Len64(magnitude) - 1
	length := c.codeSymbol(model.length[:], min(actualLength, longLength))
	if length == longLength {
		length = int(c.codeRawBits(uint64(actualLength), 6))
	}
	return applySign(1<<length|c.codeRawBits(magnitude, length), isNegative)
}

// codeChange codes value as a difference from previous, with wraparound.
func (c *rangeCoder) codeChange(model *integerModel, previous, value int64) int64 {
	return previous + c.codeInteger(model, value-previous)
}

func getMagnitude(value int64) uint64 { return uint64(applySign(uint64(value), value < 0)) }

func applySign(magnitude uint64, isNegative bool) int64 {
	mask := -int64(toInt(isNegative))
	return int64(magnitude) ^ mask - mask
}

func toInt(bit bool) int {
	if bit {
		return 1
	}
	return 0
}
