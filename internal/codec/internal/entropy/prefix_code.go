package entropy

import (
	"bytes"
	"errors"
	"math/bits"
)

// A prefix code is a range code that decodes alike whatever bits follow it, and whose length its decoder can tell. In
// a byte string, a one bit and zero bits up to a whole byte end it.

var errWrongEnd = errors.New("frame does not end where its code does")

// findPrefix returns the first of the widest aligned ranges inside the interval: its start, and log2 of its width.
func findPrefix(low uint64, width uint32) (start uint64, freeBits int) {
	for freeBits = bits.Len32(width) - 1; ; freeBits-- {
		size := uint64(1) << freeBits
		if start = (low + size - 1) &^ (size - 1); start+size <= low+uint64(width) {
			return start, freeBits
		}
	}
}

// FinishPrefixEncoding is FinishEncoding for a prefix code with its end mark.
func (c *Coder) FinishPrefixEncoding() []byte {
	start, freeBits := findPrefix(c.low, c.width)
	c.low = start | 1<<(freeBits-1)
	// freeBits is at least 23, so two bytes hold the end mark.
	c.shiftByte()
	c.shiftByte()
	frame := bytes.TrimRight(c.data, "\x00")
	c.data = nil
	return frame
}

// FinishPrefixDecoding returns the number of bits in the prefix code that has been decoded.
func (c *Coder) FinishPrefixDecoding() (bitCount int) {
	var window uint32
	for position := c.position - windowBytes; position < c.position; position++ {
		window <<= 8
		if position < len(c.data) {
			window |= uint32(c.data[position])
		}
	}
	_, freeBits := findPrefix(uint64(window-uint32(c.low)), c.width)
	c.data = nil
	return 8*c.position - freeBits
}

// FinishMarkedDecoding fails unless the end mark of the frame directly follows the prefix code.
func (c *Coder) FinishMarkedDecoding() {
	if markPosition := FindEndMark(c.data); markPosition != c.FinishPrefixDecoding() {
		c.Fail(errWrongEnd)
	}
}

// FindEndMark returns the number of bits before the end mark of data, or -1 if it has none.
func FindEndMark(data []byte) int {
	if len(data) == 0 || data[len(data)-1] == 0 {
		return -1
	}
	return 8*len(data) - 1 - bits.TrailingZeros8(data[len(data)-1])
}
