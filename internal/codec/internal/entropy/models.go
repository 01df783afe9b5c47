package entropy

import (
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	countBits = 10
	// maxCount sets the slowest adaptation: about the last 1,024 bits count.
	maxCount = 1<<countBits - 1
	// half is the probability one half in a BitModel's scale.
	half = 1 << (31 - countBits)
)

// BitModel is an adaptive probability. The high 22 bits hold the signed difference between the
// probability of true and one half, and the low 10 bits count observations. The zero value knows nothing.
type BitModel int32

// adaptationRates holds 1/(count+1.5) with 16 fractional bits, which makes a new model a
// frequency count and an old one an exponential average.
var adaptationRates = func() (rates [maxCount + 1]int32) {
	for count := range rates {
		rates[count] = int32(1 << 17 / (2*count + 3))
	}
	return rates
}()

// NewBitModel returns a model that trusts probability as much as count observations.
func NewBitModel(probability float64, count int32) BitModel {
	return BitModel((int32(float64(probability*(2*half-1)))-half)<<countBits | count)
}

// GetProbability returns that of true, for Coder.CodeBit.
func (m BitModel) GetProbability() uint32 {
	return uint32(int32(m)>>countBits+half)>>(32-countBits-probabilityBits) | 1
}

// Adapt follows a coded bit.
func (m *BitModel) Adapt(bit bool) {
	offset, count := int32(*m)>>countBits, int32(*m)&maxCount
	target := -int32(numeric.ToInt(bit))&(2*half-1) - half
	offset += int32(int64(target-offset) * int64(adaptationRates[count]) >> 16)
	*m = BitModel(offset<<countBits | min(count+1, maxCount))
}

// CodeFlag codes bit with model and adapts model.
func (c *Coder) CodeFlag(model *BitModel, bit bool) bool {
	bit = c.narrow(c.getSplit(model.GetProbability()), bit)
	model.Adapt(bit)
	c.normalize()
	return bit
}

// LimitCount makes m adapt at least as fast as after count observations.
func (m *BitModel) LimitCount(count BitModel) { *m = *m&^maxCount | min(*m&maxCount, count) }

// CodeSymbol codes a number below len(tree), which is a power of two, bit by bit. Index 0 is unused.
func (c *Coder) CodeSymbol(tree []BitModel, symbol int) int {
	node := 1
	for mask := len(tree) / 2; mask > 0; mask /= 2 {
		node = 2*node + numeric.ToInt(c.CodeFlag(&tree[node], symbol&mask != 0))
	}
	return node - len(tree)
}

// longLength stands for a bit length that follows in six raw bits.
const longLength = 15

// IntegerModel is an adaptive Elias gamma code for 64-bit integers.
type IntegerModel struct {
	isNonzero, isNegative BitModel
	// length is a binary tree over the magnitude's bit length minus one, or longLength.
	length [longLength + 1]BitModel
}

// CodeInteger codes value with model and adapts model.
func (c *Coder) CodeInteger(model *IntegerModel, value int64) int64 {
	if !c.CodeFlag(&model.isNonzero, value != 0) {
		return 0
	}
	isNegative := c.CodeFlag(&model.isNegative, value < 0)
	magnitude := numeric.GetMagnitude(value)
	length := c.codeLength(model, magnitude)
	return numeric.ApplySign(1<<length|c.CodeRawBits(magnitude, length), isNegative)
}

// CodeChange codes value as a difference from previous, with wraparound.
func (c *Coder) CodeChange(model *IntegerModel, previous, value int64) int64 {
	return previous + c.CodeInteger(model, value-previous)
}

// fineBitCount is the number of bits after the leading one that a FineIntegerModel learns.
const fineBitCount = 2

// FineIntegerModel is an IntegerModel that also learns the distribution within each octave of small magnitudes.
type FineIntegerModel struct {
	IntegerModel
	leadingBits [10][1 << fineBitCount]BitModel
}

// CodeFineInteger codes value with model and adapts model.
func (c *Coder) CodeFineInteger(model *FineIntegerModel, value int64) int64 {
	if !c.CodeFlag(&model.isNonzero, value != 0) {
		return 0
	}
	isNegative := c.CodeFlag(&model.isNegative, value < 0)
	magnitude := numeric.GetMagnitude(value)
	length := c.codeLength(&model.IntegerModel, magnitude)
	leading := uint64(1)
	if length < len(model.leadingBits) {
		for tree := &model.leadingBits[length]; length > 0 && leading < 1<<fineBitCount; {
			length--
			leading = 2*leading + uint64(numeric.ToInt(c.CodeFlag(&tree[leading], magnitude>>length&1 != 0)))
		}
	}
	return numeric.ApplySign(leading<<length|c.CodeRawBits(magnitude, length), isNegative)
}

// codeLength codes the bit length of magnitude, less one.
func (c *Coder) codeLength(model *IntegerModel, magnitude uint64) int {
	actualLength := bits.Len64(magnitude) - 1
	length := c.CodeSymbol(model.length[:], min(actualLength, longLength))
	if length == longLength {
		length = int(c.CodeRawBits(uint64(actualLength), 6))
	}
	return length
}

// InitializeRare makes models expect false. A flag that is never set then costs almost nothing to learn.
func InitializeRare(models ...*BitModel) {
	for _, model := range models {
		*model = NewBitModel(1.0/64, 2)
	}
}

// priorCount is the number of observations that a known probability is worth, and uniformCount that of a bit which
// is close to uniform.
const priorCount, uniformCount = 4, 24

// InitializeSmall makes m expect a number other than 0 with nonzeroProbability. Each bit of length is then ratio times
// as likely as one less.
func (m *IntegerModel) InitializeSmall(nonzeroProbability, ratio float64) {
	m.isNonzero, m.isNegative = NewBitModel(nonzeroProbability, priorCount), NewBitModel(0.5, uniformCount)
	// Each level of the tree halves the distance between the lengths that its nodes choose from.
	for first := len(m.length) / 2; first > 0; first /= 2 {
		for node := first; node < 2*first; node++ {
			m.length[node] = NewBitModel(max(ratio/(1+ratio), 1.0/64), priorCount)
		}
		ratio = float64(ratio * ratio)
	}
}

// InitializeFine is InitializeSmall with nearly uniform bits after the leading one.
func (m *FineIntegerModel) InitializeFine(nonzeroProbability, ratio float64) {
	m.InitializeSmall(nonzeroProbability, ratio)
	for length := range m.leadingBits {
		for node := range m.leadingBits[length] {
			m.leadingBits[length][node] = NewBitModel(0.45, priorCount)
		}
	}
}
