package codec

import "encoding/binary"

// These primitive polynomials lack their leading terms: x^32 + x^7 + x^6 + x^2 + 1, and x^16 + x^5 + x^3 + x^2 + 1.
const sharedChecksumPolynomial, shortChecksumPolynomial = 0xc5, 0x2d

// SharedChecksum stands for the checksums of a sequence of frames. It is their polynomial in GF(2^32), at x. One
// wrong checksum always changes it, and several do unless they cancel, with a probability of 2^-32.
type SharedChecksum struct {
	Value uint32
	// IsShort means that the frames are of an earlier release, and the field is GF(2^16).
	IsShort bool
}

// AddFrame takes in the checksum at the end of the next frame, and returns its body.
func (s *SharedChecksum) AddFrame(frame []byte) (body []byte) {
	end := len(frame) - getChecksumSize(s.IsShort)
	if s.IsShort {
		s.Value = s.Value<<1&0xffff ^ s.Value>>15*shortChecksumPolynomial ^
			uint32(binary.LittleEndian.Uint16(frame[end:]))
	} else {
		s.Value = s.Value<<1 ^ s.Value>>31*sharedChecksumPolynomial ^ binary.LittleEndian.Uint32(frame[end:])
	}
	return frame[:end]
}
