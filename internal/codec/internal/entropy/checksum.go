package entropy

import (
	"errors"
	"math/bits"
)

const checksumFactor, checksumRotation = 0x9e3779b97f4a7c15, 29

// ErrChecksum means that a frame does not match the decoder's state.
var ErrChecksum = errors.New("frame checksum mismatch")

// Checksum is a running hash of everything that a segment has decoded to.
type Checksum uint64

// Add is a bijection of the state for every word, so a divergence never heals by itself.
func (h *Checksum) Add(word uint64) { *h = h.With(word) }

// With returns the result of Add. A loop can keep it in a register.
func (h Checksum) With(word uint64) Checksum {
	return Checksum(bits.RotateLeft64((uint64(h)^word)*checksumFactor, checksumRotation))
}

// GetDigest returns the bits that a frame carries.
func (h Checksum) GetDigest() uint32 {
	return uint32((uint64(h) ^ uint64(h)>>32) * 0xd6e8feb86659fd93 >> 32)
}

// GetShortDigest returns the bits that a frame of an earlier release carries.
func (h Checksum) GetShortDigest() uint16 { return uint16(h.GetDigest() >> 16) }
