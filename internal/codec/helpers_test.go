package codec

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
)

const testIdentity = 0x1234567890abcdef

// failer is what testing.T and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// segment sends frames through an encoder and a decoder, and checks every guarantee on the way.
type segment struct {
	channels []schema.Channel
	encoder  *Encoder
	decoder  *Decoder
	decoded  schema.RowTable
	frames   [][]byte
	// isRestoring replaces the decoder with a restored one after every frame.
	isRestoring bool
	// high is the segment that frames may refer to, and stored holds the frames as history would.
	high   *segment
	stored [][]byte
}

func newSegment(channels ...schema.Channel) *segment {
	return &segment{
		channels: channels, encoder: NewEncoder(channels, testIdentity), decoder: NewDecoder(channels, testIdentity),
	}
}

func newFloatChannel(bound float64) schema.Channel {
	return schema.Channel{Bound: bound, MaxBound: min(16*bound, math.MaxFloat64)}
}

// sendFrame returns the frame's length in bits, of which the cost limits allot 16 to the checksum.
func (s *segment) sendFrame(t failer, rows *schema.RowTable, p schema.Parameters) int {
	t.Helper()
	if s.high != nil {
		s.encoder.SetReference(s.high.encoder)
		s.decoder.SetReference(s.high.decoder)
	}
	frame := s.encoder.Encode([]byte{0xff}, rows, p)
	if frame[0] != 0xff {
		t.Fatalf("Encode changed the existing content of dst")
	}
	s.frames = append(s.frames, frame[1:])
	actual, err := s.decoder.Decode(frame[1:], &s.decoded)
	if err != nil {
		t.Fatalf("frame %d: %v", len(s.frames)-1, err)
	}
	s.stored = append(s.stored, s.decoder.MakeSelfContained(frame[1:]))
	if !reflect.DeepEqual(actual, p) {
		t.Fatalf("parameters are %+v, expected %+v", actual, p)
	}
	if len(s.decoded.Times) != len(rows.Times) || s.encoder.CorrectionCount() != s.decoder.CorrectionCount() {
		t.Fatalf("the decoder's row count or correction count differs from the encoder's")
	}
	for index := range rows.Values {
		if row := index / rows.Width; s.decoded.Times[row] != rows.Times[row] {
			t.Fatalf("row %d has time %d, expected %d", row, s.decoded.Times[row], rows.Times[row])
		}
		s.checkSample(t, rows, p, index)
	}
	if s.isRestoring {
		s.restoreDecoder(t)
	}
	return 8 * (len(frame) - 1 - ChecksumSize + shortChecksumSize)
}

// restoreDecoder replaces the decoder with a restored one, which must equal it in every field that
// is not scratch space. The rings of the history may be rotated.
func (s *segment) restoreDecoder(t failer) {
	t.Helper()
	state := s.decoder.AppendState(nil)
	restored, err := RestoreDecoder(s.channels, state)
	if err != nil {
		t.Fatalf("RestoreDecoder: %v", err)
	}
	if path := findDifference(reflect.ValueOf(restored.lane), reflect.ValueOf(s.decoder.lane)); path != "" {
		t.Fatalf("the restored decoder differs in lane%s", path)
	}
	if !bytes.Equal(restored.AppendState(nil), state) {
		t.Fatalf("the restored decoder writes another state")
	}
	restored.SetModelResolver(s.decoder.predictors.resolve)
	s.decoder = restored
}

func (s *segment) checkSample(t failer, rows *schema.RowTable, p schema.Parameters, index int) {
	t.Helper()
	channel := s.channels[index%rows.Width]
	quality, reading := rows.Qualities[index], rows.Values[index].Float()
	if quality == schema.Good && channel.Kind == schema.Float && (math.IsNaN(reading) || math.IsInf(reading, 0)) {
		quality = schema.SensorFault
	}
	value, bound := s.decoded.Values[index].Float(), s.decoded.Bounds[index]
	override, _ := field.FindOverride(p.Overrides, index%rows.Width)
	limit := channel.BoundAt(p.Level)
	if override.LeaseBound > 0 {
		limit = min(limit, override.LeaseBound)
	}
	switch {
	case s.decoded.Qualities[index] != quality:
		t.Fatalf("sample %d has quality %v, expected %v", index, s.decoded.Qualities[index], quality)
	case bound > limit || bound != limit && len(override.Guards) == 0:
		t.Fatalf("sample %d has bound %v, expected %v", index, bound, limit)
	case quality != schema.Good:
		if s.decoded.Values[index] != 0 {
			t.Fatalf("sample %d has quality %v and value %v", index, quality, value)
		}
	case channel.Bound == 0:
		if s.decoded.Values[index] != rows.Values[index] {
			t.Fatalf("exact sample %d is %#x, expected %#x", index, s.decoded.Values[index], rows.Values[index])
		}
	case !(math.Abs(value-reading) <= bound):
		t.Fatalf("sample %d is %v ± %v, but the reading is %v", index, value, bound, reading)
	default:
		for _, threshold := range override.Guards {
			for _, end := range []float64{value - bound, value + bound} {
				if end > threshold != (reading > threshold) || end < threshold != (reading < threshold) {
					t.Fatalf("sample %d is %v ± %v: guard %v is not decided as for %v", index, value, bound, threshold,
						reading)
				}
			}
		}
	}
}

// sendRows sends rowCount rows at 10 Hz in frames of 50, and returns the bits per row.
func (s *segment) sendRows(
	t failer, rowCount int, p schema.Parameters,
	fillRow func(row int, qualities []schema.Quality, values []schema.Value),
) float64 {
	t.Helper()
	var rows schema.RowTable
	bitCount := 0
	for start := 0; start < rowCount; start += 50 {
		rows.Reset(len(s.channels))
		for row := start; row < start+50; row++ {
			qualities, values := rows.AppendRow(int64(len(s.frames)*50+row-start) * 100)
			for index := range qualities {
				qualities[index] = schema.Good
			}
			fillRow(row, qualities, values)
		}
		bitCount += s.sendFrame(t, &rows, p)
	}
	return float64(bitCount) / float64(rowCount)
}

// sendMixedSegment sends a segment that uses every element of the format.
func sendMixedSegment(t failer, seed uint64, frameCount int) *segment {
	t.Helper()
	return sendMixedFrames(t, seed, frameCount, func(int, int) schema.FrameRows { return schema.FrameRows{} })
}

// sendMixedFrames is sendMixedSegment with the rows that getRows states for each frame of rowCount rows.
func sendMixedFrames(
	t failer, seed uint64, frameCount int, getRows func(frame, rowCount int) schema.FrameRows,
) *segment {
	t.Helper()
	return newSegment(listMixedChannels()...).sendMixedFrames(t, seed, frameCount, getRows)
}

func listMixedChannels() []schema.Channel {
	return []schema.Channel{
		newFloatChannel(0.5), newFloatChannel(0.25), newFloatChannel(0.5), newFloatChannel(2), newFloatChannel(0.01),
		{Kind: schema.Uint}, {},
	}
}

// sendMixedFrames requires that s has the kinds and bounds of listMixedChannels.
func (s *segment) sendMixedFrames(
	t failer, seed uint64, frameCount int, getRows func(frame, rowCount int) schema.FrameRows,
) *segment {
	t.Helper()
	noise := signal.NewNoise(seed)
	var oscillator signal.Resonator
	var rows schema.RowTable
	row, walk := 0, 0.0
	for frame := range frameCount {
		rows.Reset(len(s.channels))
		for range noise.Uint64() % 24 {
			row++
			qualities, values := rows.AppendRow(1_800_000_000_000 + int64(row*100+row/97))
			wave := oscillator.Advance(noise.GetNoise())
			walk += noise.GetNoise()
			numbers := []float64{
				wave, wave + walk, walk + noise.GetNoise(), float64(row * 7 % 360), 1e308 * float64(row/200%2), 0,
				float64(row/30) / 10,
			}
			for index, number := range numbers {
				qualities[index], values[index] = schema.Good, schema.FloatValue(number)
			}
			values[5] = schema.Value(uint64(row)*3 - 500)
			if row%41 == 0 {
				qualities[row%7], values[row%7] = schema.Quality(row%4), 0
			}
		}
		p := schema.Parameters{
			Level: uint8(frame / 40 % 3), Decision: uint16(frame / 40), ClockErrorMs: uint32(300 + frame/25),
		}
		p.IsTimeEstimated, p.Rows = frame/60%2 == 1, getRows(frame, len(rows.Times))
		if frame%17 == 0 {
			p.Skip = schema.Skip(frame % 3)
		}
		if frame%50 > 30 {
			p.Overrides = []schema.Override{{Channel: 0, Guards: []float64{-3, 0}}, {Channel: 2, LeaseBound: 0.125}}
		}
		s.sendFrame(t, &rows, p)
	}
	return s
}

// findDifference returns the path of a field in which a and b differ, or "". It skips scratch space,
// caches, and the rings of the history, which may be rotated.
func findDifference(a, b reflect.Value) string {
	switch a.Kind() {
	case reflect.Pointer:
		if a.IsNil() || b.IsNil() {
			return strings.Repeat("(nil)", numeric.ToInt(a.IsNil() != b.IsNil()))
		}
		return findDifference(a.Elem(), b.Elem())
	case reflect.Struct:
		for index := range a.NumField() {
			name := a.Type().Field(index).Name
			if slices.Contains([]string{
				"coder", "history", "model", "resolve", "channels", "attachment", "sourceEnd", "Rows", "Omissions",
				"Skip",
			}, name) &&
				a.Type().Name()+"."+name != "Predictor.channels" {
				continue
			}
			if path := findDifference(a.Field(index), b.Field(index)); path != "" {
				return "." + name + path
			}
		}
	case reflect.Slice, reflect.Array:
		if a.Len() != b.Len() {
			return "(length)"
		}
		for index := range a.Len() {
			if path := findDifference(a.Index(index), b.Index(index)); path != "" {
				return fmt.Sprintf("[%d]%s", index, path)
			}
		}
	default:
		if !a.Equal(b) {
			return fmt.Sprintf(" (%v and %v)", a, b)
		}
	}
	return ""
}
