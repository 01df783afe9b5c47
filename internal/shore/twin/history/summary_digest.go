package history

import (
	"encoding/binary"
	"math"
)

// AppendAccumulators appends the fields that carry every earlier sample forward, at a tenth of the cost of Append. It
// has no reader. Equal encodings by Append give equal bytes.
func (s *Summary) AppendAccumulators(dst []byte) []byte {
	for _, word := range [...]uint64{
		s.goodCount, s.badCount, uint64(s.lastMs), uint64(s.gapMs),
		math.Float64bits(s.held.weight), math.Float64bits(s.held.sum), math.Float64bits(s.held.boundSum),
		math.Float64bits(s.held.minimum), math.Float64bits(s.held.maximum),
		math.Float64bits(s.run.sum), math.Float64bits(s.run.resetSum),
		math.Float64bits(s.held.squares), uint64(s.openStateMs),
	} {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return dst
}
