package codec

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// sendNoise sends a frame of up to 3 rows from startMs on, whose readings have the standard deviation scale.
func (s *segment) sendNoise(t *testing.T, random *rand.Rand, startMs int64, scale float64) []byte {
	rows := schema.RowTable{Width: 1}
	for row := range random.Int64N(4) {
		qualities, values := rows.AppendRow(startMs + 100*row)
		qualities[0], values[0] = schema.Good, schema.FloatValue(scale*random.NormFloat64())
	}
	s.sendFrame(t, &rows, schema.Parameters{})
	return s.frames[len(s.frames)-1]
}

func TestCodesOfManyLanesDecodeToTheirFramesWithoutLengths(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var segments []*segment
	var decoders []*Decoder
	for range 20 {
		s := newSegment(schema.Channel{Bound: 1, MaxBound: 1, Priority: schema.High})
		decoder := NewDecoder(s.channels, testIdentity)
		expect.Must(decoder.Decode(s.sendNoise(t, random, 0, 1), new(schema.RowTable)))
		segments, decoders = append(segments, s), append(decoders, decoder)
	}
	for round := range int64(500) {
		var written CodeString
		for index, s := range segments {
			written.AddFrame(s.sendNoise(t, random, 400*(round+1), float64(index*index)/10))
		}
		codes := CodeString{Data: written.Data}
		for index, s := range segments {
			var rows schema.RowTable
			_, frame, err := decoders[index].DecodeNextCode(&codes, &rows)
			if expected := s.frames[len(s.frames)-1]; err != nil || !bytes.Equal(frame, expected) ||
				len(rows.Times) > 0 && !reflect.DeepEqual(rows, s.decoded) {
				t.Fatalf("round %d: lane %d decodes to %x (%v), expected %x", round, index, frame, err, expected)
			}
		}
		expect.Equal(t, "decoded bit count", codes.position, written.position)
	}
}

// A frame that passed alone but not among others would make shore refuse its blocks without ever rejecting it.
func TestHighFrameWithAMovedEndMarkIsInvalid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		s := newSegment(schema.Channel{Bound: 1, MaxBound: 1, Priority: schema.High})
		frame := s.sendNoise(t, random, 0, 10)
		body := bytes.Clone(frame[:len(frame)-ChecksumSize])
		if body[len(body)-1] ^= 1; bytes.HasSuffix(body, []byte{0}) {
			continue
		}
		if _, _, err := NewDecoder(s.channels, testIdentity).DecodeBody(body, new(schema.RowTable)); err == nil &&
			GetCodeBitCount(append(body, make([]byte, ChecksumSize)...)) != GetCodeBitCount(frame) {
			t.Fatalf("the body %x of the frame %x decodes, expected an error", body, frame)
		}
	}
}

func TestTruncatedCodeStringIsAnError(t *testing.T) {
	s := newSegment(schema.Channel{Bound: 1, MaxBound: 1, Priority: schema.High})
	s.sendNoise(t, rand.New(rand.NewPCG(1, 2)), 0, 1)
	if _, _, err := s.decoder.DecodeNextCode(&CodeString{}, new(schema.RowTable)); err == nil {
		t.Error("an empty CodeString decodes, expected an error")
	}
}
