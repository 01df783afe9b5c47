package codec

import (
	"cmp"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/schema"
)

// The body of a high lane's frame is a prefix code and an end mark. The codes of many lanes can therefore follow one
// another bit by bit, without lengths, if they are decoded in that order. High lanes send most frames, and the
// shortest. The other lanes have most samples, which must be decoded in parallel.

func (l *lane) hasPrefixCodes() bool {
	return len(l.channels) > 0 && l.channels[0].Priority == schema.High
}

// GetCodeBitCount returns the number of bits in the code of a high lane's frame, or -1 if frame is malformed.
func GetCodeBitCount(frame []byte) int {
	return entropy.FindEndMark(frame[:max(len(frame)-ChecksumSize, 0)])
}

// CodeString holds the codes of frames of high lanes, most significant bit first. None may be a keyframe.
type CodeString struct {
	Data []byte
	// position is the number of bits that have been added, or decoded.
	position int
	// shifted caches Data without its first 0 to 7 bits, for getRest.
	shifted [8][]byte
}

// AddFrame appends the code of frame, whose GetCodeBitCount must not be negative.
func (s *CodeString) AddFrame(frame []byte) {
	first, shift := s.position/8, s.position%8
	s.position += GetCodeBitCount(frame)
	s.Data = append(s.Data, make([]byte, len(frame))...)
	for index, value := range frame[:len(frame)-ChecksumSize] {
		s.Data[first+index] |= value >> shift
		s.Data[first+index+1] |= value << (8 - shift)
	}
	// This removes the end mark.
	s.Data[s.position/8] &^= 0xff >> (s.position % 8)
	s.Data = s.Data[:(s.position+7)/8]
}

// getRest returns the bits of s from its position on. Data must not change between calls.
func (s *CodeString) getRest() []byte {
	shift := s.position % 8
	if s.shifted[shift] == nil {
		shifted := make([]byte, len(s.Data))
		var next byte
		for index, value := range slices.Backward(s.Data) {
			shifted[index], next = value<<shift|next>>(8-shift), value
		}
		s.shifted[shift] = shifted
	}
	return s.shifted[shift][s.position/8:]
}

// DecodeNextCode is DecodeBody for the next code of codes. It returns the whole frame, whose checksum the caller must
// verify. After an error, or with a wrong checksum, the position of the later codes is unknown.
func (d *Decoder) DecodeNextCode(codes *CodeString, out *schema.RowTable) (schema.Parameters, []byte, error) {
	out.Reset(len(d.channels))
	if d.frozen != nil || !d.hasKeyframe || !d.hasPrefixCodes() {
		d.err = cmp.Or(d.err, errors.New("the segment's next frame has no prefix code"))
	}
	var frame []byte
	if d.err == nil {
		frame, d.err = d.decodeNextCode(codes, out)
	}
	p, err := d.finishFrame(d.parameters.current, out)
	return p, frame, err
}

func (d *Decoder) decodeNextCode(codes *CodeString, out *schema.RowTable) ([]byte, error) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	rest := codes.getRest()
	d.decodeTable(w, rest, nil)
	bitCount := d.coder.FinishPrefixDecoding()
	if codes.position+bitCount > 8*len(codes.Data) {
		d.coder.Fail(wire.ErrTruncated)
	}
	if err := d.coder.Err(); err != nil {
		return nil, err
	}
	codes.position += bitCount
	frame := make([]byte, bitCount/8+1, bitCount/8+1+ChecksumSize)
	copy(frame, rest)
	last := &frame[len(frame)-1]
	*last = *last&^(0xff>>(bitCount%8)) | 0x80>>(bitCount%8)
	frame = d.appendChecksum(frame)
	return frame, d.expandRows(w, out)
}
