// Package codec turns the readings of one lane into frames and back; docs/codec.md has the format.
//
// The device and the twin run the same code. Every function whose name starts with "code" takes
// the value to write, which is ignored when decoding, and returns the value that both ends now
// share. Shared state is updated from returned values only.
//
// Shared state must be bit-exact on every CPU. Go may fuse a product with a sum, so every
// floating-point product is rounded by an explicit conversion, and the only library functions
// used are those that IEEE 754 defines exactly.
package codec

import (
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// Version is the frame format version, which every keyframe states.
	Version = 1
	// MaxRowCount limits the rows of one frame.
	MaxRowCount = 1024
	// MaxSampleCount limits the rows of one frame times the lane's channels.
	MaxSampleCount = 1 << 16
)

// ErrChecksum means that a frame does not match the decoder's state.
var ErrChecksum = errors.New("frame checksum mismatch")

// GetRowLimit returns the most rows that one frame of a lane with channelCount channels holds.
func GetRowLimit(channelCount int) int { return min(MaxRowCount, MaxSampleCount/max(channelCount, 1)) }

// Encoder encodes one segment of one lane.
type Encoder struct{ lane }

// NewEncoder returns an Encoder whose first frame is a keyframe. identity seeds the checksum.
func NewEncoder(channels []schema.Channel, identity uint64) *Encoder {
	encoder := NewHoldEncoder(channels, identity)
	encoder.selector = newSelector(len(encoder.bounded), identity)
	return encoder
}

// NewHoldEncoder returns an Encoder that never leaves the hold predictor. It is the reference
// against which prediction is measured; its frames decode like any others.
func NewHoldEncoder(channels []schema.Channel, identity uint64) *Encoder {
	encoder := &Encoder{}
	encoder.allocate(channels)
	encoder.startSegment(identity)
	return encoder
}

// Encode appends one frame to dst. A Good Float sample that is not finite becomes a SensorFault.
// It panics if rows does not fit the lane and GetRowLimit, or a field of p exceeds its limit.
func (e *Encoder) Encode(dst []byte, rows *schema.Block, p schema.Parameters) []byte {
	if len(rows.Times) > 0 && rows.Width != len(e.channels) {
		panic(fmt.Sprintf("codec: rows.Width is %d, but the lane has %d channels", rows.Width, len(e.channels)))
	}
	if e.selector != nil && p.Level > e.parameters.current.Level {
		e.selector.wideningStart = e.selector.rowCount
	}
	e.coder.startEncoding(dst)
	e.codeFrame(rows, p)
	if e.coder.err != nil {
		panic(fmt.Sprintf("codec: encode frame: %v", e.coder.err))
	}
	return e.coder.finishEncoding()
}

// Decoder decodes one segment of one lane.
type Decoder struct{ lane }

// NewDecoder returns a Decoder that expects the keyframe of the segment with this identity.
func NewDecoder(channels []schema.Channel, identity uint64) *Decoder {
	decoder := AllocateDecoder(channels)
	decoder.StartSegment(identity)
	return decoder
}

// AllocateDecoder is the expensive half of NewDecoder, with all of the Decoder's page faults.
// StartSegment must follow, once.
func AllocateDecoder(channels []schema.Channel) *Decoder {
	decoder := &Decoder{}
	decoder.allocate(channels)
	for _, series := range decoder.history.series {
		clear(series.numbers) // Go does not touch memory that is new to the process
	}
	return decoder
}

// StartSegment makes the result of AllocateDecoder expect the keyframe of the segment with identity.
func (d *Decoder) StartSegment(identity uint64) { d.startSegment(identity) }

// Decode resets out and fills it, Bounds included, from the segment's next frame. A sample's bound
// is that of the level or the lease, or narrower next to a guard threshold. After an error out is
// empty and every later call fails.
func (d *Decoder) Decode(frame []byte, out *schema.Block) (schema.Parameters, error) {
	out.Reset(len(d.channels))
	if d.coder.err == nil {
		d.coder.startDecoding(frame)
		d.codeFrame(out, schema.Parameters{})
		d.coder.finishDecoding()
	}
	if d.coder.err != nil {
		out.Reset(len(d.channels))
		return schema.Parameters{}, fmt.Errorf("decode frame: %w", d.coder.err)
	}
	return d.parameters.current, nil
}
