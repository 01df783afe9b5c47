package codec

import (
	"errors"
	"fmt"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	probabilityBits = 16
	// minRangeWidth is the width below which the coder shifts out a byte.
	minRangeWidth = 1 << 24
	windowBytes   = 4
)

var errTrailingBytes = errors.New("frame has trailing bytes")

// rangeCoder is a binary range coder that encodes or decodes one frame.
type rangeCoder struct {
	// low is the interval's lower end when encoding, with a pending carry in bit 32. When
	// decoding, it is the distance from the lower end to the frame's value.
	low        uint64
	width      uint32
	isDecoding bool
	data       []byte
	// position is the frame's start in data when encoding, and the next byte when decoding.
	position int
	// err is the first error. Decoding continues with values that are in range but meaningless.
	err error
}

func (c *rangeCoder) fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *rangeCoder) startEncoding(dst []byte) {
	*c = rangeCoder{width: math.MaxUint32, data: dst, position: len(dst)}
}

// finishEncoding appends the fewest bytes that, followed by zeros, lie inside the interval.
func (c *rangeCoder) finishEncoding() []byte {
	if rounded := (c.low + math.MaxUint32) &^ math.MaxUint32; rounded < c.low+uint64(c.width) {
		c.low = rounded
		c.propagateCarry()
	} else {
		c.low += minRangeWidth - 1
		c.shiftByte()
	}
	frame := c.data
	c.data = nil
	return frame
}

func (c *rangeCoder) startDecoding(frame []byte) {
	*c = rangeCoder{isDecoding: true, data: frame}
	for range windowBytes {
		c.shiftByte()
	}
	c.width = math.MaxUint32
}

func (c *rangeCoder) finishDecoding() {
	if len(c.data) > c.position-windowBytes+1 {
		c.fail(errTrailingBytes)
	}
	c.data = nil
}

func (c *rangeCoder) propagateCarry() {
	if c.low <= math.MaxUint32 {
		return
	}
	c.low &= math.MaxUint32
	for index := len(c.data) - 1; index >= c.position; index-- {
		if c.data[index]++; c.data[index] != 0 {
			return
		}
	}
}

func (c *rangeCoder) shiftByte() {
	c.width <<= 8
	if !c.isDecoding {
		c.propagateCarry()
		c.data = append(c.data, byte(c.low>>24))
		c.low = c.low << 8 & math.MaxUint32
		return
	}
	c.low = c.low << 8 & math.MaxUint32
	if c.position < len(c.data) {
		c.low |= uint64(c.data[c.position])
	} else if c.position >= len(c.data)+windowBytes {
		c.fail(wire.ErrTruncated)
	}
	c.position++
}

// codeBit codes a bit that is true with the given probability, which is in (0, 1<<probabilityBits).
func (c *rangeCoder) codeBit(probability uint32, bit bool) bool {
	split := c.width - uint32(uint64(c.width)*uint64(probability)>>probabilityBits)
	offset := uint64(split)
	if c.isDecoding {
		bit, offset = c.low >= offset, -offset
	}
	// Masks instead of branches, because the bit is often unpredictable.
	mask := -uint64(toInt(bit))
	c.low += offset & mask
	c.width = split + (c.width-2*split)&uint32(mask)
	for c.width < minRangeWidth {
		c.shiftByte()
	}
	return bit
}

// codeRawBits codes the low bitCount bits of value with a uniform distribution.
func (c *rangeCoder) codeRawBits(value uint64, bitCount int) uint64 {
	var result uint64
	for bitCount > 0 {
		chunkBits := min(bitCount, 8)
		bitCount -= chunkBits
		c.width >>= chunkBits
		mask := uint64(1)<<chunkBits - 1
		chunk := value >> bitCount & mask
		if c.isDecoding {
			chunk = min(uint64(uint32(c.low)/c.width), mask)
			c.low -= chunk * uint64(c.width)
		} else {
			c.low += chunk * uint64(c.width)
		}
		result = result<<chunkBits | chunk
		if c.width < minRangeWidth {
			c.shiftByte()
		}
	}
	return result
}

// codeRawBit codes a bit that is true with probability one half.
func (c *rangeCoder) codeRawBit(bit bool) bool { return c.codeBit(1<<(probabilityBits-1), bit) }

func (c *rangeCoder) codeRawFloat(value float64) float64 {
	return math.Float64frombits(c.codeRawBits(math.Float64bits(value), 64))
}

// checkLimit returns value if it is in [0, limit]. Otherwise it fails, naming field, and returns 0.
func (c *rangeCoder) checkLimit(field string, value, limit int64) int64 {
	if value < 0 || value > limit {
		c.fail(fmt.Errorf("%s %d is outside 0 to %d", field, value, limit))
		return 0
	}
	return value
}
