package codec

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newSlowSchema returns a list whose normal lane is too wide for experts. Every other channel has a bound of
// otherBound.
func newSlowSchema(otherBound float64) *schema.Schema {
	channels := listSlowChannels(150)
	for index := range channels {
		channels[index].Name, channels[index].Priority = fmt.Sprint("tag", index), schema.Normal
		if index%2 == 1 {
			channels[index].Bound, channels[index].MaxBound = otherBound, otherBound
		}
	}
	return expect.Must(schema.New(channels))
}

// trainSlowModel trains on the decoded rows of eight devices.
func trainSlowModel(t testing.TB, channels *schema.Schema) []byte {
	runs := make([]train.Run, 8)
	for index := range runs {
		s, plant := newSegment(channels.Channels...), plantSignal{noise: signal.NewNoise(uint64(100 + index))}
		s.sendRows(t, 150, schema.Parameters{}, plant.fillRow)
		runs[index][schema.Normal] = s.decoded
	}
	expect.NoError(t, train.CheckWidths(channels))
	return expect.Must(train.Train(t.Context(), channels, runs, train.Options{}))
}

// startSlowSegment returns a segment after its first frame, and that frame's bits per row. data is a model, or nil.
func startSlowSegment(t *testing.T, channels *schema.Schema, data []byte, plant *plantSignal) (*segment, float64) {
	s := newSegment(channels.Channels...)
	if s.isRestoring = true; data != nil {
		model := expect.Must(ParseModel(data))
		s.encoder.SetModel(model)
		s.decoder.SetModelResolver(func(ModelHash) (*Model, error) { return model, nil })
	}
	*plant = plantSignal{noise: signal.NewNoise(1)}
	return s, s.sendRows(t, 50, schema.Parameters{}, plant.fillRow)
}

func TestGoldenSlowLaneStartsFromItsModel(t *testing.T) {
	channels, plant := newSlowSchema(0.5), new(plantSignal)
	data := trainSlowModel(t, channels)
	_, coldBits := startSlowSegment(t, channels, nil, plant)
	s, trainedBits := startSlowSegment(t, channels, data, plant)
	if trainedBits > 0.85*coldBits {
		t.Errorf("a row takes %.1f bits with the model, and %.1f without", trainedBits, coldBits)
	}
	hash, isUsed := s.decoder.GetModelHash()
	expect.Equal(t, "whether the first frame uses the model", isUsed && hash == HashModel(data), true)
	_, err := NewDecoder(s.channels, testIdentity).Decode(s.frames[0], &s.decoded)
	expect.Equal(t, "whether that frame needs the model", errors.Is(err, ErrModelUnknown), true)

	s.decoder.SetModelResolver(nil)
	s.sendRows(t, 50, schema.Parameters{}, plant.fillRow)
	_, isUsed = s.decoder.GetModelHash()
	expect.Equal(t, "whether a later frame uses the model", isUsed, false)
	expect.Equal(t, "whether the segment gains from it", s.decoder.GainsFromModel(hash), true)
	checkGolden(t, "testdata/slow_trained.golden", s)
}

func TestOldSlowSegmentKeepsWhatItHasLearned(t *testing.T) {
	channels, plant := newSlowSchema(0.5), new(plantSignal)
	s, _ := startSlowSegment(t, channels, nil, plant)
	s.sendRows(t, 50, schema.Parameters{}, plant.fillRow)
	s.encoder.SetModel(expect.Must(ParseModel(trainSlowModel(t, channels))))
	s.sendRows(t, 50, schema.Parameters{}, plant.fillRow)
	expect.Equal(t, "whether the segment has adopted the model", s.decoder.predictors.hasAdopted, false)
}

func TestSlowModelFollowsNewBounds(t *testing.T) {
	source, target, plant := newSlowSchema(0.5), newSlowSchema(0.1), new(plantSignal)
	data := trainSlowModel(t, source)
	_, unchangedBits := startSlowSegment(t, target, data, plant)
	_, rescaledBits := startSlowSegment(t, target, expect.Must(train.Rescale(data, source, target)), plant)
	if rescaledBits > 0.95*unchangedBits {
		t.Errorf("a row takes %.1f bits with the rescaled model, and %.1f with the old one", rescaledBits,
			unchangedBits)
	}
}

// FuzzParseCodedModel overwrites a part of a model with a prior, or of one with range-coded weights.
func FuzzParseCodedModel(f *testing.F) {
	channels := newSlowSchema(0.5)
	models := map[bool][]byte{true: trainSlowModel(f, channels), false: expect.Must(readForecasterModel())}
	f.Add(true, uint32(3000), []byte{0xff, 0xff, 0x7f, 0x49})
	f.Add(false, uint32(3000), []byte{0xff, 0xff, 0x7f, 0x49})
	f.Fuzz(func(t *testing.T, isSlow bool, position uint32, patch []byte) {
		patched := slices.Clone(models[isSlow])
		copy(patched[position%uint32(len(patched)):], patch)
		if _, err := ParseModel(patched); err == nil && isSlow {
			startSlowSegment(t, channels, patched, new(plantSignal))
		}
	})
}
