package codec

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
)

var extremeNumbers = []float64{
	0, math.Copysign(0, -1), 1, -1, 0.1, 0.3, 1e308, -1e308, math.MaxFloat64, -math.MaxFloat64,
	math.SmallestNonzeroFloat64, -math.SmallestNonzeroFloat64, 1e-310, 1 << 53, 1<<53 + 2, 1e17,
}

func drawChannel(t *rapid.T) schema.Channel {
	if kind := rapid.IntRange(0, 9).Draw(t, "kind"); kind > 6 {
		return schema.Channel{Kind: schema.Kind(kind - 7)}
	}
	return newFloatChannel(rapid.SampledFrom([]float64{
		0.05, 0.1, 1, 1e-3, 1e-18, 1e-310, 5e-324, 1e300, math.MaxFloat64,
	}).Draw(t, "bound"))
}

func drawParameters(t *rapid.T, channels []schema.Channel) schema.Parameters {
	p := schema.Parameters{
		Level:        rapid.Uint8Max(schema.MaxLevel).Draw(t, "level"),
		Decimated:    rapid.Bool().Draw(t, "decimated"),
		Shed:         rapid.Bool().Draw(t, "shed"),
		Reason:       schema.Reason(rapid.Uint8Max(uint8(schema.ReasonCount-1)).Draw(t, "reason")),
		Decision:     rapid.Uint16().Draw(t, "decision"),
		ClockErrorMs: rapid.Uint32().Draw(t, "clock error"),
	}
	for index, channel := range channels {
		if rapid.Bool().Draw(t, "has override") {
			override := schema.Override{
				Channel:    index,
				LeaseBound: channel.Bound * rapid.SampledFrom([]float64{0, 0.3, 1e-9, 1}).Draw(t, "lease"),
			}
			threshold := rapid.OneOf(rapid.SampledFrom(extremeNumbers), rapid.Float64Range(-2, 2))
			override.Guards = slices.Sorted(slices.Values(rapid.SliceOfN(threshold, 0, schema.MaxSentGuardCount).Draw(t,
				"guards")))
			p.Overrides = append(p.Overrides, override)
		}
	}
	return p
}

// generateReading mixes a signal that predictors can learn with the values that break them.
func generateReading(noise signal.Noise, wave float64, guards []float64, outlierPeriod uint64) schema.Value {
	choice := noise.Uint64()
	if noise.Uint64()%outlierPeriod != 0 {
		return schema.FloatValue(wave)
	}
	switch noise.Uint64() % 4 {
	case 0:
		return schema.FloatValue(extremeNumbers[choice%uint64(len(extremeNumbers))])
	case 1:
		return schema.FloatValue(math.Round(wave*10) / 10)
	case 2:
		if len(guards) > 0 {
			return schema.FloatValue(guards[choice%uint64(len(guards))]) + schema.Value(noise.Uint64()%3) - 1
		}
	}
	return schema.Value(choice)
}

func TestEverySampleKeepsItsGuarantees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		channels := rapid.SliceOfN(rapid.Custom(drawChannel), 1, 6).Draw(t, "channels")
		if rapid.Bool().Draw(t, "is slow") {
			channels = makeSlow(channels)
		}
		s := newSegment(channels...)
		s.isRestoring = rapid.Bool().Draw(t, "is restoring")
		noise := signal.NewNoise(rapid.Uint64().Draw(t, "seed"))
		outlierPeriod := rapid.SampledFrom([]uint64{1, 5, 100, 10000}).Draw(t, "outlier period")
		var p schema.Parameters
		var rows schema.RowTable
		var oscillator signal.Resonator
		var timeMs int64
		for range rapid.IntRange(1, 30).Draw(t, "frame count") {
			if rapid.IntRange(0, 3).Draw(t, "has new parameters") == 0 {
				p = drawParameters(t, s.channels)
			}
			gain := rapid.SampledFrom([]float64{1, 1, 1, 0, 0.02, 1e5}).Draw(t, "gain")
			rows.Reset(len(s.channels))
			for range rapid.IntRange(0, 100).Draw(t, "row count") {
				timeMs += 100
				if noise.Uint64()%outlierPeriod == 0 {
					timeMs += int64(noise.Uint64()) >> (noise.Uint64() % 64)
				}
				qualities, values := rows.AppendRow(timeMs)
				wave := gain * oscillator.Advance(noise.GetNoise())
				for index := range qualities {
					override, _ := field.FindOverride(p.Overrides, index)
					qualities[index] = schema.Good
					if noise.Uint64()%outlierPeriod == 0 {
						qualities[index] = schema.Quality(noise.Uint64() % 4)
					}
					if qualities[index] == schema.Good {
						values[index] = generateReading(noise, wave+gain*noise.GetNoise()/4, override.Guards,
							outlierPeriod)
					}
				}
			}
			s.sendFrame(t, &rows, p)
		}
	})
}

func TestRestoredDecoderHasTheSameStateAsAnUninterruptedOne(t *testing.T) {
	s := sendMixedSegment(t, 3, 150)
	restored := NewDecoder(s.channels, testIdentity)
	for index, frame := range s.frames {
		var err error
		if restored, err = RestoreDecoder(s.channels, restored.AppendState([]byte{1, 2})[2:]); err != nil {
			t.Fatal(err)
		}
		if _, err = restored.Decode(frame, &s.decoded); err != nil {
			t.Fatalf("frame %d: %v", index, err)
		}
	}
	if !bytes.Equal(restored.AppendState(nil), s.decoder.AppendState(nil)) {
		t.Fatal("the states differ")
	}
}

// FuzzEncode treats the input as raw readings.
func FuzzEncode(f *testing.F) {
	for _, number := range extremeNumbers {
		f.Add(0.1, number, bytes.Repeat(binary.LittleEndian.AppendUint64(nil, math.Float64bits(number)), 3))
	}
	f.Fuzz(func(t *testing.T, bound, threshold float64, data []byte) {
		if !(bound >= 0) || !numeric.IsFinite(bound) || !numeric.IsFinite(threshold) {
			t.Skip("a schema and a directive hold finite numbers only")
		}
		s := newSegment(newFloatChannel(bound))
		s.isRestoring = true
		rows := schema.RowTable{Width: 1}
		for ; len(data) >= 8 && len(rows.Times) < MaxRowCount; data = data[8:] {
			qualities, values := rows.AppendRow(int64(data[0]))
			qualities[0], values[0] = schema.Good, schema.Value(binary.LittleEndian.Uint64(data))
		}
		s.sendFrame(t, &rows, schema.Parameters{})
		s.sendFrame(t, &rows, schema.Parameters{Level: 2, Overrides: []schema.Override{{Guards: []float64{threshold}}}})
	})
}

func FuzzDecode(f *testing.F) { fuzzDecoder(f, sendMixedSegment(f, 1, 50), func(*Decoder) {}) }

// fuzzDecoder decodes any frame against any state. It seals the state with a valid CRC, so that the
// fuzzer reaches the parser, and ignores the frame's checksum.
func fuzzDecoder(f *testing.F, s *segment, prepare func(*Decoder)) {
	decoder := NewDecoder(s.channels, testIdentity)
	prepare(decoder)
	for index, frame := range s.stored {
		if state := decoder.AppendState(nil); index%7 == 0 {
			f.Add(state[:len(state)-crc32.Size], frame[:len(frame)-ChecksumSize])
		}
		if _, err := decoder.Decode(frame, &s.decoded); err != nil {
			f.Fatal(err)
		}
	}
	f.Fuzz(func(t *testing.T, state, frame []byte) {
		decoder, err := RestoreDecoder(s.channels,
			binary.LittleEndian.AppendUint32(slices.Clone(state),
				crc32.Checksum(state, crc32.MakeTable(crc32.Castagnoli))))
		if err != nil {
			return
		}
		var out schema.RowTable
		prepare(decoder)
		if _, _, err = decoder.DecodeBody(frame, &out); err != nil && len(out.Times) > 0 {
			t.Fatalf("%d rows are visible after the error %v", len(out.Times), err)
		}
		for index, value := range out.Values {
			if s.channels[index%out.Width].Kind == schema.Float && !numeric.IsFinite(value.Float()) {
				t.Fatalf("sample %d is %v", index, value.Float())
			}
		}
	})
}
