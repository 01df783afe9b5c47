package codec

import "encoding/binary"

// sharedChecksumPolynomial is x^16 + x^5 + x^3 + x^2 + 1, which is primitive, without its leading term.
const sharedChecksumPolynomial = 0x002d

// SharedChecksum stands for the checksums of a sequence of frames. It is their polynomial in GF(2^16), at x. One
// wrong checksum always changes it, and several do unless they cancel, with a probability of 2^-16.
type SharedChecksum uint16

// AddFrame takes in the checksum of the next frame, which has at least ChecksumSize bytes, and returns its body.
func (s *SharedChecksum) AddFrame(frame []byte) (body []byte) {
	end := len(frame) - ChecksumSize
	*s = *s<<1 ^ *s>>15*sharedChecksumPolynomial ^ SharedChecksum(binary.LittleEndian.Uint16(frame[end:]))
	return frame[:end]
}
