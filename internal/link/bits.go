package link

import (
	"fmt"
	"math/bits"

	"twinsync.example/twinsync/internal/base/wire"
)

// A number's code has a parameter k. The number's quotient by 2^k comes first, and then its low k bits.
// A quotient below unaryLimit is that many one bits and a zero, as in a Rice code. A larger one is
// unaryLimit one bits and the Elias gamma code of the rest plus 1, so that an outlier stays cheap.
const (
	unaryLimit = 3
	// parameterWidth is the number of bits that state a parameter.
	parameterWidth = 3
)

// getCodeWidth returns the number of bits in the code of value.
func getCodeWidth(value uint32, parameter int) int {
	quotient := value >> parameter
	if quotient < unaryLimit {
		return int(quotient) + 1 + parameter
	}
	return unaryLimit + 2*bits.Len32(quotient-unaryLimit+1) - 1 + parameter
}

// chooseParameter returns the parameter that codes values in the fewest bits, and their number.
func chooseParameter(values []uint32) (best, bestWidth int) {
	for parameter := range 1 << parameterWidth {
		width := 0
		for _, value := range values {
			width += getCodeWidth(value, parameter)
		}
		if parameter == 0 || width < bestWidth {
			best, bestWidth = parameter, width
		}
	}
	return best, bestWidth
}

// bitWriter appends bit fields to data, least significant bit first.
type bitWriter struct {
	data         []byte
	pending      uint32
	pendingCount int
}

// writeBits writes the low width bits of value; width is at most 24.
func (w *bitWriter) writeBits(value uint32, width int) {
	w.pending |= value & (1<<width - 1) << w.pendingCount
	for w.pendingCount += width; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.data = append(w.data, byte(w.pending))
		w.pending >>= 8
	}
}

func (w *bitWriter) writeFlag(isSet bool) {
	var bit uint32
	if isSet {
		bit = 1
	}
	w.writeBits(bit, 1)
}

func (w *bitWriter) writeNumber(value uint32, parameter int) {
	quotient := value >> parameter
	if quotient < unaryLimit {
		w.writeBits(1<<quotient-1, int(quotient)+1)
	} else {
		rest := quotient - unaryLimit + 1
		width := bits.Len32(rest) - 1
		w.writeBits(1<<unaryLimit-1, unaryLimit)
		w.writeBits(1<<width-1, width+1)
		w.writeBits(rest, width)
	}
	w.writeBits(value, parameter)
}

// finish pads the last byte with zeros and returns the data.
func (w *bitWriter) finish() []byte {
	w.writeBits(0, 7)
	return w.data
}

// bitReader reads what bitWriter wrote. Errors are recorded in source.
type bitReader struct {
	source       *wire.Reader
	pending      uint32
	pendingCount int
}

func (r *bitReader) readBits(width int) uint32 {
	for ; r.pendingCount < width; r.pendingCount += 8 {
		r.pending |= uint32(r.source.ReadUint8()) << r.pendingCount
	}
	value := r.pending & (1<<width - 1)
	r.pending >>= width
	r.pendingCount -= width
	return value
}

// countOnes reads up to limit one bits, and the zero that ends them if they are fewer.
func (r *bitReader) countOnes(limit int) (count int) {
	for count < limit && r.readBits(1) == 1 {
		count++
	}
	return count
}

// readNumber reads a value and fails if it exceeds limit, which must be below 2^17.
func (r *bitReader) readNumber(parameter int, limit uint32) uint32 {
	const maxGammaWidth = 18
	quotient := uint32(r.countOnes(unaryLimit))
	if quotient == unaryLimit {
		width := r.countOnes(maxGammaWidth)
		quotient += 1<<width + r.readBits(width) - 1
	}
	value := quotient<<parameter | r.readBits(parameter)
	if value > limit {
		r.source.Fail(fmt.Errorf("coded value %d exceeds the limit %d", value, limit))
		return 0
	}
	return value
}
