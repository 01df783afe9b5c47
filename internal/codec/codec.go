// Package codec turns the readings of one lane into frames and back.
package codec

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/wire"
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

type lane struct {
	channels        []schema.Channel
	checksum        uint32
	correctionCount uint64
}

// CorrectionCount returns how many readings left their predicted bound.
func (l *lane) CorrectionCount() uint64 { return l.correctionCount }

// InjectDivergence corrupts the shared state, so that the next frame fails its checksum.
func (l *lane) InjectDivergence() { l.checksum++ }

// Encoder encodes one segment of one lane.
type Encoder struct{ lane }

// NewEncoder returns an Encoder whose first frame is a keyframe.
func NewEncoder(channels []schema.Channel, identity uint64) *Encoder {
	return &Encoder{lane{channels: channels, checksum: uint32(identity)}}
}

// Encode appends one frame with at most GetRowLimit rows to dst.
func (e *Encoder) Encode(dst []byte, rows *schema.Block, p schema.Parameters) []byte {
	start := len(dst)
	dst = wire.AppendBool(append(dst, p.Level, byte(p.Reason)), p.Shed)
	for _, field := range []int{int(p.Decision), int(p.ClockErrorMs), len(rows.Times)} {
		dst = binary.AppendUvarint(dst, uint64(field))
	}
	for row, timeMs := range rows.Times {
		dst = binary.AppendVarint(dst, timeMs)
		qualities, values := rows.Row(row)
		for index, quality := range qualities {
			dst = wire.AppendUint64(append(dst, byte(quality)), uint64(values[index]))
			e.correctionCount++
		}
	}
	e.checksum = crc32.Update(e.checksum, crc32.IEEETable, dst[start:])
	return binary.LittleEndian.AppendUint16(dst, uint16(e.checksum))
}

// Decoder decodes one segment of one lane.
type Decoder struct{ lane }

// NewDecoder returns a Decoder that expects a keyframe.
func NewDecoder(channels []schema.Channel, identity uint64) *Decoder {
	return &Decoder{lane{channels: channels, checksum: uint32(identity)}}
}

// Decode resets out and fills it from frame. After an error the Decoder is unusable.
func (d *Decoder) Decode(frame []byte, out *schema.Block) (schema.Parameters, error) {
	out.Reset(len(d.channels))
	end := len(frame) - 2
	if end < 0 {
		return schema.Parameters{}, wire.ErrTruncated
	}
	if d.checksum = crc32.Update(d.checksum, crc32.IEEETable, frame[:end]); uint16(d.checksum) != binary.LittleEndian.Uint16(frame[end:]) {
		return schema.Parameters{}, ErrChecksum
	}
	r := wire.NewReader(frame[:end])
	p := schema.Parameters{Level: r.ReadUint8(), Reason: schema.Reason(r.ReadUint8()), Shed: r.ReadBool(),
		Decision: uint16(r.ReadUvarintMax(math.MaxUint16)), ClockErrorMs: r.ReadUvarint32()}
	for range r.ReadUvarintMax(uint64(GetRowLimit(len(d.channels)))) {
		qualities, values := out.AppendRow(r.ReadVarint())
		for index := range qualities {
			qualities[index], values[index] = schema.Quality(r.ReadUint8()&3), schema.Value(r.ReadUint64())
			out.Bounds = append(out.Bounds, d.channels[index].BoundAt(p.Level))
			d.correctionCount++
		}
	}
	return p, r.Finish()
}

// AppendState appends the state from which RestoreDecoder continues the segment.
func (d *Decoder) AppendState(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.checksum)), d.correctionCount)
}

// RestoreDecoder returns the Decoder that wrote state.
func RestoreDecoder(channels []schema.Channel, state []byte) (*Decoder, error) {
	r := wire.NewReader(state)
	return &Decoder{lane{channels, r.ReadUvarint32(), r.ReadUvarint()}}, r.Finish()
}
