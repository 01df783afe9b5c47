// Package entropy holds what the codec's versions share below the level of samples: the range coder,
// adaptive probabilities, the checksum and the serialization of state.
//
// The device and the twin run the same code. Every function whose name starts with "Code" takes the
// value to write, which is ignored when decoding, and returns the value that both ends now share.
// Shared state is updated from returned values only.
package entropy

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	probabilityBits = 16
	// minRangeWidth is the width below which the coder shifts out a byte.
	minRangeWidth = 1 << 24
	windowBytes   = 4
)

var errTrailingBytes = errors.New("frame has trailing bytes")

// Coder is a binary range coder that encodes or decodes one frame.
type Coder struct {
	// low is the interval's lower end when encoding, with a pending carry in bit 32. When
	// decoding, it is the distance from the lower end to the frame's value.
	low        uint64
	width      uint32
	IsDecoding bool
	data       []byte
	// position is the frame's start in data when encoding, and the next byte when decoding.
	position int
	// err is the first error. Decoding continues with values that are in range but meaningless.
	err error
}

// Err returns the first error.
func (c *Coder) Err() error { return c.err }

// Fail records err, unless there is an earlier error.
func (c *Coder) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
}

// StartEncoding starts a frame at the end of dst.
func (c *Coder) StartEncoding(dst []byte) {
	*c = Coder{width: math.MaxUint32, data: dst, position: len(dst)}
}

// FinishEncoding appends the fewest bytes that, followed by zeros, lie inside the interval.
func (c *Coder) FinishEncoding() []byte {
	if rounded := (c.low + math.MaxUint32) &^ math.MaxUint32; rounded < c.low+uint64(c.width) {
		c.low = rounded
		c.propagateCarry()
	} else {
		c.low += minRangeWidth - 1
		c.shiftByte()
	}
	frame := c.data[:c.position+len(bytes.TrimRight(c.data[c.position:], "\x00"))]
	c.data = nil
	return frame
}

// GetBitCount returns the length of what has been encoded, to a tenth of a bit.
func (c *Coder) GetBitCount() float32 {
	return float32(8*(len(c.data)-c.position)+32) - numeric.GetLog2(float32(c.width))
}

// StartDecoding starts to read frame, which is followed by any number of zeros.
func (c *Coder) StartDecoding(frame []byte) {
	*c = Coder{IsDecoding: true, data: frame}
	for range windowBytes {
		c.shiftByte()
	}
	c.width = math.MaxUint32
}

// IsPastEnd reports whether the decoder has read more zeros after the frame than its window holds.
func (c *Coder) IsPastEnd() bool { return c.position > len(c.data)+windowBytes }

// FinishDecoding fails if the frame is longer than its encoder would have made it.
func (c *Coder) FinishDecoding() {
	if len(c.data) > c.position-windowBytes+1 {
		c.Fail(errTrailingBytes)
	}
	c.data = nil
}

func (c *Coder) propagateCarry() {
	if c.low <= math.MaxUint32 {
		return
	}
	c.low &= math.MaxUint32
	for index := len(c.data) - 1; index >= c.position; index-- {
		c.data[index]++
		if c.data[index] != 0 {
			return
		}
	}
}

func (c *Coder) shiftByte() {
	c.width <<= 8
	if !c.IsDecoding {
		c.propagateCarry()
		c.data = append(c.data, byte(c.low>>24))
		c.low = c.low << 8 & math.MaxUint32
		return
	}
	c.low = c.low << 8 & math.MaxUint32
	if c.position < len(c.data) {
		c.low |= uint64(c.data[c.position])
	}
	c.position++
}

// getSplit returns the part of the width that belongs to false.
func (c *Coder) getSplit(probability uint32) uint32 {
	return c.width - uint32(uint64(c.width)*uint64(probability)>>probabilityBits)
}

// narrow codes bit, and leaves the width for normalize.
func (c *Coder) narrow(split uint32, bit bool) bool {
	offset := uint64(split)
	if c.IsDecoding {
		bit, offset = c.low >= offset, -offset
	}
	// Masks instead of branches, because the bit is often unpredictable.
	mask := -uint64(numeric.ToInt(bit))
	c.low += offset & mask
	c.width = split + (c.width-2*split)&uint32(mask)
	return bit
}

func (c *Coder) normalize() {
	for c.width < minRangeWidth {
		c.shiftByte()
	}
}

// CodeBit codes a bit that is true with the given probability, which is in (0, 1<<probabilityBits).
func (c *Coder) CodeBit(probability uint32, bit bool) bool {
	bit = c.narrow(c.getSplit(probability), bit)
	c.normalize()
	return bit
}

// TryFalse is CodeBit for a false bit that needs no byte. Otherwise it codes nothing, and returns false. The compiler
// inlines it.
func (c *Coder) TryFalse(probability uint32, bit bool) bool {
	split := c.getSplit(probability)
	if c.IsDecoding {
		bit = c.low >= uint64(split)
	}
	if bit || split < minRangeWidth {
		return false
	}
	c.width = split
	return true
}

// CodeRawBits codes the low bitCount bits of value with a uniform distribution.
func (c *Coder) CodeRawBits(value uint64, bitCount int) uint64 {
	var result uint64
	for bitCount > 0 {
		chunkBits := min(bitCount, 8)
		bitCount -= chunkBits
		c.width >>= chunkBits
		mask := uint64(1)<<chunkBits - 1
		chunk := value >> bitCount & mask
		if c.IsDecoding {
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

// CodeRawBit codes a bit that is true with probability one half.
func (c *Coder) CodeRawBit(bit bool) bool { return c.CodeBit(1<<(probabilityBits-1), bit) }

// CodeRawFloat codes the 64 bits of value.
func (c *Coder) CodeRawFloat(value float64) float64 {
	return math.Float64frombits(c.CodeRawBits(math.Float64bits(value), 64))
}

// CheckLimit returns value if it is in [0, limit]. Otherwise it fails, naming field, and returns 0.
func (c *Coder) CheckLimit(field string, value, limit int64) int64 {
	if value < 0 || value > limit {
		c.Fail(fmt.Errorf("%s %d is outside 0 to %d", field, value, limit))
		return 0
	}
	return value
}
