package link

import (
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// maxRiceParameter is the largest parameter that a block header can state.
const maxRiceParameter = 15

// bitWriter appends bit fields to data, least significant bit first.
type bitWriter struct {
	data         []byte
	pending      uint32
	pendingCount int
}

// writeBits writes the low width bits of value; width is at most 16.
func (w *bitWriter) writeBits(value uint32, width int) {
	w.pending |= value & (1<<width - 1) << w.pendingCount
	for w.pendingCount += width; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.data = append(w.data, byte(w.pending))
		w.pending >>= 8
	}
}

// writeRice writes value>>parameter in unary, then the low parameter bits of value.
func (w *bitWriter) writeRice(value uint32, parameter int) {
	for range value >> parameter {
		w.writeBits(1, 1)
	}
	w.writeBits(value<<1, parameter+1)
}

// finish pads the last byte with zeros and returns the data.
func (w *bitWriter) finish() []byte {
	w.writeBits(0, 7)
	return w.data
}

// chooseRiceParameter returns the parameter that codes values in the fewest bits.
func chooseRiceParameter(values []uint32) int {
	for parameter := range maxRiceParameter {
		// The cost is convex in the parameter, and a step adds one bit per value.
		var savedBits uint32
		for _, value := range values {
			savedBits += value>>parameter - value>>(parameter+1)
		}
		if int(savedBits) <= len(values) {
			return parameter
		}
	}
	return maxRiceParameter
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

// readRice reads a value and fails if it exceeds limit.
func (r *bitReader) readRice(parameter int, limit uint32) uint32 {
	var value uint32
	for value <= limit && r.readBits(1) == 1 {
		value += 1 << parameter
	}
	if value += r.readBits(parameter); value > limit {
		r.source.Fail(fmt.Errorf("coded value %d exceeds the limit %d", value, limit))
		return 0
	}
	return value
}
