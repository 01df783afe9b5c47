package codec

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// heldSource writes rows at 10 Hz. Each channel but the last holds its reading with heldProbability.
type heldSource struct {
	random          *rand.Rand
	channels        []schema.Channel
	readings        []float64
	timeMs          int64
	heldProbability float64
}

func newHeldSource(channelCount int, heldProbability float64) *heldSource {
	s := &heldSource{
		random: rand.New(rand.NewPCG(1, 2)), readings: make([]float64, channelCount), heldProbability: heldProbability,
	}
	for range channelCount {
		s.channels = append(s.channels, schema.Channel{Bound: 1, MaxBound: 16})
	}
	return s
}

func (s *heldSource) readRows(rowCount int) *schema.RowTable {
	rows := &schema.RowTable{Width: len(s.channels)}
	for range rowCount {
		s.timeMs += 100
		qualities, values := rows.AppendRow(s.timeMs)
		for column := range s.readings {
			if qualities[column] = schema.Held; s.random.Float64() >= s.heldProbability || column == len(s.readings)-1 {
				qualities[column] = schema.Good
				s.readings[column] += float64(s.random.IntN(41)-20) / 4
			}
			values[column] = schema.FloatValue(s.readings[column])
		}
	}
	return rows
}

// expectFlags allows an extra held flag only on a widened number that is not its channel's newest, and not in the last
// column.
func expectFlags(t *testing.T, sent, decoded *schema.RowTable) (extraCount int) {
	t.Helper()
	for cell, quality := range sent.Qualities {
		mayAdd := decoded.Bounds[cell] > 1 && cell < len(sent.Qualities)-sent.Width && cell%sent.Width < sent.Width-1
		if quality == schema.Good && decoded.Qualities[cell] == schema.Held && mayAdd {
			extraCount++
		} else if decoded.Qualities[cell] != quality {
			t.Fatalf("cell %d has the quality %v, expected %v", cell, decoded.Qualities[cell], quality)
		}
		distance := math.Abs(decoded.Values[cell].Float() - sent.Values[cell].Float())
		if quality.IsGood() && distance > decoded.Bounds[cell] ||
			quality == schema.DisputeMark && decoded.Values[cell] != sent.Values[cell] {
			t.Fatalf("cell %d has the value %v, expected %v", cell, decoded.Values[cell], sent.Values[cell])
		}
	}
	return extraCount
}

func TestCompactMarksHaveAFixedEncoding(t *testing.T) {
	digest := crc32.NewIEEE()
	// They are allowed from the keyframe on, or after plain marks, in a frame with a new level or in one without.
	for firstAllowedFrame := range 4 {
		source := newHeldSource(3, 0.1)
		encoder, decoder := NewEncoder(source.channels, 1), NewDecoder(source.channels, 1)
		for frameIndex := range 80 {
			sent := source.readRows(1 + frameIndex%16)
			if frameIndex%7 == 6 {
				sent.Qualities[0], sent.Values[0] = schema.DisputeMark, schema.Value(frameIndex)
			}
			encoder.AllowCompactMarks(frameIndex >= firstAllowedFrame && frameIndex < 40)
			frame := encoder.Encode(nil, sent, schema.Parameters{Level: uint8(frameIndex / 2 % 2)})
			digest.Write(frame)
			var decoded schema.RowTable
			expect.Equal(t, "level", expect.Must(decoder.Decode(frame, &decoded)).Level, uint8(frameIndex/2%2))
			expectFlags(t, sent, &decoded)
			if frameIndex < firstAllowedFrame && decoder.getMarkFormat() == marksCompact {
				t.Fatalf("frame %d has the compact marks, which are allowed from %d on", frameIndex, firstAllowedFrame)
			}
			decoder = expect.Must(RestoreDecoder(source.channels, decoder.AppendState(nil)))
		}
		expect.Equal(t, "format", decoder.getMarkFormat(), marksCompact)
	}
	expect.Equal(t, "CRC-32 of the frames", digest.Sum32(), 1503547495)
}

func TestCompactMarksTakeFewerBytes(t *testing.T) {
	// maxRatios holds the limit of the compact flags' bytes to the plain ones', by level.
	for level, maxRatio := range map[uint8]float64{0: 0.8, 4: 1} {
		countBytes := func(hasFlags, isCompact bool) (byteCount float64) {
			source := newHeldSource(32, 0.02)
			encoder := NewEncoder(source.channels, 1)
			encoder.AllowCompactMarks(isCompact)
			for range 100 {
				rows := source.readRows(32)
				for cell := 0; cell < len(rows.Qualities) && !hasFlags; cell++ {
					rows.Qualities[cell] = schema.Good
				}
				byteCount += float64(len(encoder.Encode(nil, rows, schema.Parameters{Level: level})))
			}
			return byteCount
		}
		unflagged := countBytes(false, false)
		if ratio := (countBytes(true, true) - unflagged) / (countBytes(true, false) - unflagged); ratio > maxRatio {
			t.Errorf("level %d: compact flags take %.2f times the bytes, expected at most %v", level, ratio, maxRatio)
		}
	}
}

// A watch with require_measured is undetermined at each extra flag. The plain marks have none in such a frame.
func TestWidenedFrameWithoutAHeldSampleHasNoExtraFlags(t *testing.T) {
	source := newHeldSource(2, 0.5)
	encoder, decoder := NewEncoder(source.channels, 1), NewDecoder(source.channels, 1)
	encoder.AllowCompactMarks(true)
	for ; source.timeMs < 30_000; source.heldProbability = 0 {
		sent := source.readRows(20)
		var decoded schema.RowTable
		expect.Must(decoder.Decode(encoder.Encode(nil, sent, schema.Parameters{Level: 1}), &decoded))
		expect.Equal(t, "has extra flags", expectFlags(t, sent, &decoded) > 0, source.heldProbability > 0)
	}
}
