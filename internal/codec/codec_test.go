package codec

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
)

func TestSingleChannelCosts(t *testing.T) {
	noise := signal.NewNoise(1)
	float := schema.FloatValue
	for _, test := range []struct {
		name       string
		channel    schema.Channel
		guards     []float64
		getReading func(row int) schema.Value
		// maxBits is per row and includes about 0.4 for the frames' checksums and termination.
		maxBits float64
	}{
		{"constant", newFloatChannel(0.1), nil, func(int) schema.Value { return float(5) }, 0.55},
		{"constant 1e308", newFloatChannel(0.1), nil, func(int) schema.Value { return float(1e308) }, 0.6},
		{
			"drift of 1% of the bound", newFloatChannel(1), nil,
			func(row int) schema.Value { return float(float64(row) / 100) }, 0.7,
		},
		{"steep ramp", newFloatChannel(1), nil, func(row int) schema.Value { return float(float64(row) * 37.3) }, 0.6},
		{
			"step and spike", newFloatChannel(1), nil,
			func(row int) schema.Value { return float(float64(row/3000*500 + numeric.ToInt(row == 1000)*9000)) }, 0.7,
		},
		{
			"ties between decimal cells", newFloatChannel(0.05), nil,
			func(int) schema.Value { return float(float64(noise.Uint64()%4) * 0.05) }, 2.6,
		},
		{"constant at a guard", newFloatChannel(1), []float64{0}, func(int) schema.Value { return 0 }, 0.6},
		{
			"noise beside a guard", newFloatChannel(1), []float64{0.5},
			func(int) schema.Value { return float(noise.GetNoise() / 10) }, 0.6,
		},
		{
			"counter with rollover", schema.Channel{Kind: schema.Uint}, nil,
			func(row int) schema.Value { return schema.Value(row*1000 - 2_000_000) }, 0.55,
		},
		{
			"counter of seconds", schema.Channel{Kind: schema.Int}, nil,
			func(row int) schema.Value { return schema.Value(1<<60 + int64(row/10)) }, 0.55,
		},
		{
			"exact float32", schema.Channel{}, nil,
			func(int) schema.Value { return float(float64(float32(1000 + noise.GetNoise()))) }, 18,
		},
		{
			"exact noisy decimal", schema.Channel{}, nil,
			func(int) schema.Value { return float(math.Round(noise.GetNoise()*100) / 100) }, 10.3,
		},
		{"exact decimal", schema.Channel{}, nil, func(row int) schema.Value { return float(float64(row) / 100) }, 0.6},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := schema.Parameters{ClockErrorMs: 350, Overrides: []schema.Override{{Guards: test.guards}}}
			// A high lane's frames have an end mark, which the link does not carry.
			test.channel.Priority = schema.Normal
			// A frame's last byte depends on its checksum, so one segment's cost varies by about 0.01.
			const segmentCount = 16
			var bits float64
			for identity := range uint64(segmentCount) {
				s := newSegment(test.channel)
				s.encoder, s.decoder = NewEncoder(s.channels, identity), NewDecoder(s.channels, identity)
				bits += s.sendRows(t, 5000, p, func(row int, _ []schema.Quality, values []schema.Value) {
					values[0] = test.getReading(row)
				}) / segmentCount
			}
			if bits > test.maxBits {
				t.Errorf("cost is %.3f bits per row, expected at most %v", bits, test.maxBits)
			}
		})
	}
}

func TestRegularSamplingPatternsAreNearlyFree(t *testing.T) {
	s := newSegment(slices.Repeat([]schema.Channel{newFloatChannel(1)}, 4)...)
	bits := s.sendRows(t, 5000, schema.Parameters{}, func(row int, qualities []schema.Quality, _ []schema.Value) {
		qualities[0] = schema.Quality(numeric.ToInt(row%10 == 0))
		qualities[1] = schema.Quality(numeric.ToInt(row%7 == 3))
		qualities[2] = schema.Quality(numeric.ToInt(row < 100))
		qualities[3] = schema.NoData
	})
	if bits > 0.6 {
		t.Errorf("cost is %.3f bits per row, expected at most 0.6", bits)
	}
}

func TestRelatedChannelIsPredictedAndRecoversFromFaults(t *testing.T) {
	s := newSegment(newFloatChannel(0.5), newFloatChannel(0.5))
	noise, walk := signal.NewNoise(2), 0.0
	fillRow := func(row int, _ []schema.Quality, values []schema.Value) {
		walk += 30 * noise.GetNoise()
		values[0], values[1] = schema.FloatValue(walk), schema.FloatValue(100-walk/2)
		if row == 1000 || row == 1001 {
			values[0] = schema.FloatValue([]float64{math.NaN(), math.Inf(1)}[row-1000])
		}
	}
	s.sendRows(t, 3000, schema.Parameters{}, fillRow)
	// Coded independently, the channels need 7 and 6 bits.
	if bits := s.sendRows(t, 1000, schema.Parameters{}, fillRow); bits > 10 {
		t.Errorf("cost is %.2f bits per row, expected at most 10", bits)
	}
}

// decodeFrames returns the first error.
func decodeFrames(decoder *Decoder, frames ...[]byte) error {
	var out schema.RowTable
	for _, frame := range frames {
		if _, err := decoder.Decode(frame, &out); err != nil {
			return err
		}
	}
	return nil
}

func TestFrameIsRefusedAgainstTheWrongState(t *testing.T) {
	s := sendMixedSegment(t, 4, 20)
	otherBounds := slices.Clone(s.channels)
	otherBounds[4] = newFloatChannel(0.02)
	diverged := NewDecoder(s.channels, testIdentity)
	if err := decodeFrames(diverged, s.frames[:10]...); err != nil {
		t.Fatal(err)
	}
	diverged.InjectDivergence()
	for name, err := range map[string]error{
		"other segment":    decodeFrames(NewDecoder(s.channels, testIdentity+1), s.frames[0]),
		"other bounds":     decodeFrames(NewDecoder(otherBounds, testIdentity), s.frames[0]),
		"lost frame":       decodeFrames(NewDecoder(s.channels, testIdentity), s.frames[0], s.frames[2]),
		"duplicated frame": decodeFrames(NewDecoder(s.channels, testIdentity), s.frames[0], s.frames[1], s.frames[1]),
		"empty frame":      decodeFrames(NewDecoder(s.channels, testIdentity), nil),
		"trailing bytes": decodeFrames(NewDecoder(s.channels, testIdentity),
			slices.Concat(s.frames[0], []byte{0, 0})),
		"divergence":     decodeFrames(diverged, s.frames[10]),
		"after an error": decodeFrames(diverged, s.frames[11]),
	} {
		if err == nil {
			t.Errorf("%s: the frame was accepted", name)
		}
	}
}

// InjectDivergence also changes the checksum itself, so it cannot show that the checksum covers the values.
func TestCorruptPredictorAloneNeverYieldsOtherValues(t *testing.T) {
	s := sendMixedSegment(t, 7, 60)
	for first := 1; first < 40; first++ {
		intact, corrupt := NewDecoder(s.channels, testIdentity), NewDecoder(s.channels, testIdentity)
		if err := errors.Join(decodeFrames(intact, s.frames[:first]...),
			decodeFrames(corrupt, s.frames[:first]...)); err != nil {
			t.Fatal(err)
		}
		corrupt.predictors.moveEstimate(first%4, corrupt.bounds.Quantizers[first%4].Unit)
		var expected, actual schema.RowTable
		for index, frame := range s.frames[first:] {
			if _, err := corrupt.Decode(frame, &actual); err != nil {
				break
			}
			if _, err := intact.Decode(frame, &expected); err != nil || !slices.Equal(actual.Values, expected.Values) {
				t.Fatalf(
					"frame %d was accepted with other values after a corruption before frame %d (intact decoder: %v)",
					first+index, first, err)
			}
		}
	}
}

func TestDivergedEncoderFailsEvenAnEmptyFrame(t *testing.T) {
	s := sendMixedSegment(t, 5, 5)
	p := s.encoder.parameters.current
	s.encoder.InjectDivergence()
	if err := decodeFrames(s.decoder, s.encoder.Encode(nil, &schema.RowTable{}, p)); !errors.Is(err, ErrChecksum) {
		t.Fatalf("error is %v, expected %v", err, ErrChecksum)
	}
}

func TestOtherVersionIsNamed(t *testing.T) {
	err := decodeFrames(NewDecoder(nil, 0), []byte{Version + 1, 0, 0, 0})
	if err == nil || !strings.Contains(err.Error(), "codec version 6 is not supported") {
		t.Fatalf("error is %v, expected one that names the version", err)
	}
}

func TestCorruptStateIsRefused(t *testing.T) {
	s := sendMixedSegment(t, 6, 10)
	state := s.decoder.AppendState(nil)
	if _, err := RestoreDecoder(s.channels[:3], state); err == nil {
		t.Error("the state of another lane was accepted")
	}
	state[len(state)/2] ^= 1
	if _, err := RestoreDecoder(s.channels, state); err == nil {
		t.Error("a state with a flipped bit was accepted")
	}
}

func TestRandomFramesAreRefused(t *testing.T) {
	s := sendMixedSegment(t, 7, 40)
	state, noise := s.decoder.AppendState(nil), signal.NewNoise(7)
	for range 2000 {
		frame := make([]byte, noise.Uint64()%200)
		for index := range frame {
			frame[index] = byte(noise.Uint64())
		}
		decoder, err := RestoreDecoder(s.channels, state)
		if err != nil {
			t.Fatal(err)
		}
		if decodeFrames(decoder, frame) == nil {
			t.Fatalf("frame %x was accepted", frame)
		}
	}
}

// The model of a rare symbol affects no value until that symbol occurs, which can take days.
func TestCorruptionThatAffectsNoValueIsFoundWithinTheAuditInterval(t *testing.T) {
	s := newSegment(newFloatChannel(1))
	var rows schema.RowTable
	for index := range int64(AuditRowCount + 2) {
		if index == 1 {
			s.decoder.predictors.hasNewModel++
			s.decoder.parameters.overrides.HasChange++
		}
		rows.Reset(1)
		qualities, _ := rows.AppendRow(100 * index)
		qualities[0] = schema.Good
		if _, err := s.decoder.Decode(s.encoder.Encode(nil, &rows, schema.Parameters{}),
			&s.decoded); errors.Is(err, ErrChecksum) && index > 0 {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Error("the corruption was not found")
}

func TestInjectedDivergencesOnBothEndsDoNotCancelOut(t *testing.T) {
	s := sendMixedSegment(t, 5, 5)
	s.restoreDecoder(t)
	s.encoder.InjectDivergence()
	s.decoder.InjectDivergence()
	if err := decodeFrames(s.decoder,
		s.encoder.Encode(nil, &schema.RowTable{}, s.encoder.parameters.current)); !errors.Is(err, ErrChecksum) {
		t.Fatalf("error is %v, expected %v", err, ErrChecksum)
	}
}
