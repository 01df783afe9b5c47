package history

import (
	"encoding/binary"
	"math"

	"twinsync.example/twinsync/internal/base/wordhash"
)

// HashAccumulators adds to hash the fields that carry every earlier sample forward. Equal encodings by Append give
// equal results.
func (s *Summary) HashAccumulators(hash wordhash.Hash) wordhash.Hash {
	held := &s.held
	return hash.Add(s.goodCount).Add(s.badCount).Add(uint64(s.lastMs)).Add(uint64(s.gapMs)).Add(uint64(s.openStateMs)).
		AddFloat(held.weight).AddFloat(held.sum).AddFloat(held.boundSum).AddFloat(held.squares).
		AddFloat(held.minimum).AddFloat(held.maximum).AddFloat(s.run.sum).AddFloat(s.run.resetSum)
}

// AppendAccumulators appends those fields for the digest of 0.5.0.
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
