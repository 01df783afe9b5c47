package codec

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
)

func TestTrainedModelSavesBits(t *testing.T) {
	data, err := trainTestModel(2, siteSignal{gain: 1}, siteSignal{gain: 12})
	model := parseTestModel(t, data, err)
	if model.GetSchemaHash() != testSchema.Hash || model.GetHash() != HashModel(data) {
		t.Errorf("the model has the schema %v and the hash %v", model.GetSchemaHash(), model.GetHash())
	}
	measure := func(model *Model, hasReference bool, pathCount int) [2]float64 {
		s := newSite(model, 3)
		s.lanes[schema.Normal].encoder.SetPathCount(pathCount)
		if !hasReference {
			s.lanes[schema.Normal].high = nil
		}
		s.measure(t, 7, schema.Parameters{})
		return s.measure(t, 20, schema.Parameters{Level: 4})
	}
	cold, alone := measure(nil, true, DefaultPathCount), measure(model, false, DefaultPathCount)
	referring, greedy := measure(model, true, DefaultPathCount), measure(model, true, 1)
	checkCost(t, "high, which the adaptive predictor has learned too", referring[schema.High], 1.01*cold[schema.High])
	checkCost(t, "normal without a reference", alone[schema.Normal], 0.95*cold[schema.Normal])
	checkCost(t, "normal with a reference", referring[schema.Normal], 0.75*alone[schema.Normal])
	checkCost(t, "look-ahead", referring[schema.Normal], 0.97*greedy[schema.Normal])
}

// measureFront returns each lane's cost in a front that follows calmFrameCount frames of fair weather.
func measureFront(t *testing.T, model *Model, seed uint64, calmFrameCount int, level uint8) [2]float64 {
	t.Helper()
	s := newSite(model, seed)
	s.gain = 0.3
	s.measure(t, calmFrameCount, schema.Parameters{})
	s.gain = 12
	return s.measure(t, 20, schema.Parameters{Level: level})
}

// Which inputs the adaptive predictor happens to choose moves one lane's cost by about 2%. The limit therefore
// applies to every device's total, and to each priority's total over the devices.
func TestBadModelCostsLittleMoreThanNone(t *testing.T) {
	for name, history := range map[string]siteSignal{"foreign": {gain: 12, isForeign: true}, "calm": {gain: 0.3}} {
		data, err := trainTestModel(4, history)
		model := parseTestModel(t, data, err)
		for _, level := range []uint8{0, 4} {
			label := fmt.Sprintf("%s model, level %d", name, level)
			var totalWithout, totalWith [2]float64
			for seed := uint64(5); seed <= 10; seed++ {
				without, with := measureFront(t, nil, seed, 10, level), measureFront(t, model, seed, 10, level)
				checkCost(t, fmt.Sprintf("%s, seed %d", label, seed), with[0]+with[1], 1.05*(without[0]+without[1]))
				for priority := range 2 {
					totalWithout[priority] += without[priority]
					totalWith[priority] += with[priority]
				}
			}
			for priority := range 2 {
				checkCost(t, fmt.Sprintf("%s, lane %d", label, priority), totalWith[priority],
					1.05*totalWithout[priority])
			}
		}
	}
}

// The limit holds for the site's total. The widened lanes alone exceed it; see journal/decisions/codec-switching.md.
func TestFairWeatherModelCostsLittleMoreThanNoneAfterLongUse(t *testing.T) {
	data, err := trainTestModel(4, siteSignal{gain: 0.3})
	model := parseTestModel(t, data, err)
	var totalWithout, totalWith float64
	for seed := uint64(5); seed <= 16; seed++ {
		without, with := measureFront(t, nil, seed, 40, 4), measureFront(t, model, seed, 40, 4)
		totalWithout += without[0] + without[1]
		totalWith += with[0] + with[1]
	}
	checkCost(t, "all lanes of 12 devices", totalWith, 1.05*totalWithout)
}

func TestModelIsReplacedAndWithdrawnWithinASegment(t *testing.T) {
	first := loadGoldenModel(t)
	data, err := trainTestModel(6, siteSignal{gain: 12})
	second := parseTestModel(t, data, err)
	s := newSite(nil, 7)
	s.lanes[schema.Normal].isRestoring = true
	for _, model := range []*Model{nil, first, second, nil, first} {
		s.setModels(model, first, second)
		s.measure(t, 6, schema.Parameters{Level: 4})
		hash, isUsed := s.lanes[schema.Normal].decoder.GetModelHash()
		if isUsed != (model != nil) || isUsed && hash != model.GetHash() {
			t.Fatalf("the lane uses model %v (%v), expected another", hash, isUsed)
		}
	}
}

func TestModelIsNamedBeforeItsFirstUse(t *testing.T) {
	model := loadGoldenModel(t)
	s := newSite(model, 12)
	s.isForeign = true
	s.measure(t, 4, schema.Parameters{})
	expected := selection{hash: model.GetHash()}
	if actual := s.lanes[schema.Normal].decoder.predictors.selection; actual != expected {
		t.Errorf("the selection is %+v, expected %+v", actual, expected)
	}
}

// replayStored decodes the segment's stored frames with nothing but the models.
func (s *segment) replayStored(t failer, models ...*Model) {
	t.Helper()
	decoder := NewDecoder(s.channels, testIdentity)
	decoder.SetModelResolver(resolveAmong(models...))
	if err := decodeFrames(decoder, s.stored...); err != nil {
		t.Fatalf("stored frames: %v", err)
	}
	if !bytes.Equal(decoder.AppendState(nil), s.decoder.AppendState(nil)) {
		t.Fatalf("the stored frames lead to another state")
	}
}

func TestStoredFramesDecodeWithoutTheHighLane(t *testing.T) {
	model := loadGoldenModel(t)
	normal := sendMixedSite(t, model, 8, true).lanes[schema.Normal]
	normal.replayStored(t, model)
	for name, test := range map[string]struct {
		model    *Model
		frames   [][]byte
		expected error
	}{
		"live frames without high": {model, normal.frames, ErrReferenceUnavailable},
		"unknown model":            {nil, normal.stored, ErrModelUnknown},
	} {
		decoder := NewDecoder(normal.channels, testIdentity)
		decoder.SetModelResolver(resolveAmong(test.model))
		if err := decodeFrames(decoder, test.frames...); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestFrameRefersOnlyToConfirmedScans(t *testing.T) {
	s := newSite(loadGoldenModel(t), 9)
	s.measure(t, 5, schema.Parameters{Level: 4})
	high := s.lanes[schema.High]
	normal := s.lanes[schema.Normal]
	run := s.generate(48)
	high.encoder.Encode(nil, &run[schema.High], schema.Parameters{}) // The decoder does not get this frame.
	normal.sendFrame(t, &run[schema.Normal], schema.Parameters{Level: 4})
}

func TestFrameThatOutlastsItsReferenceIsRefused(t *testing.T) {
	s := newSite(loadGoldenModel(t), 10)
	s.measure(t, 5, schema.Parameters{Level: 4})
	high := s.lanes[schema.High]
	normal := s.lanes[schema.Normal]
	run := s.generate(48)
	high.sendFrame(t, &run[schema.High], schema.Parameters{})
	high.encoder.ConfirmFrames(uint64(len(high.frames)))
	normal.encoder.SetReference(high.encoder)
	frame := normal.encoder.Encode(nil, &run[schema.Normal], schema.Parameters{Level: 4})
	later := s.generate(referenceScanCount)
	high.sendFrame(t, &later[schema.High], schema.Parameters{})
	normal.decoder.SetReference(high.decoder)
	if err := decodeFrames(normal.decoder, frame); !errors.Is(err, ErrReferenceUnavailable) {
		t.Fatalf("error is %v, expected %v", err, ErrReferenceUnavailable)
	}
}

func TestEveryTrainedSampleKeepsItsGuarantees(t *testing.T) {
	model := loadGoldenModel(t)
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		s, noise := newSite(model, seed), signal.NewNoise(^seed)
		s.lanes[schema.Normal].isRestoring = rapid.Bool().Draw(t, "is restoring")
		s.lanes[schema.Normal].encoder.SetPathCount(rapid.IntRange(1, 64).Draw(t, "path count"))
		var p schema.Parameters
		var held [2]schema.RowTable
		for range rapid.IntRange(1, 8).Draw(t, "frame count") {
			if rapid.Bool().Draw(t, "has new parameters") {
				p = drawParameters(t, s.lanes[schema.Normal].channels)
			}
			outlierPeriod := rapid.SampledFrom([]uint64{3, 100, 10000, 10000}).Draw(t, "outlier period")
			isStaggered := rapid.Bool().Draw(t, "is staggered")
			s.send(t, p, func(rows *schema.RowTable) {
				for cell, value := range rows.Values {
					rows.Values[cell] = generateReading(noise, value.Float(), nil, outlierPeriod)
					if noise.Uint64()%outlierPeriod == 0 {
						rows.Qualities[cell], rows.Values[cell] = schema.Quality(noise.Uint64()%4), 0
					}
				}
				if isStaggered {
					staggerRows(rows, &held[rows.Width/7], int(noise.Uint64()%3), func(_, column int) int64 {
						return int64(column * 5 % 7)
					})
				}
			})
		}
		s.lanes[schema.Normal].replayStored(t, model)
	})
}

func TestTrainingRefusesUnusableInput(t *testing.T) {
	s := siteSignal{gain: 1, noise: signal.NewNoise(1)}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := train.Train(t.Context(), testSchema, []train.Run{s.generate(100)}, train.Options{})
	if !errors.Is(err, train.ErrTooFewRows) {
		t.Errorf("100 rows: error is %v, expected %v", err, train.ErrTooFewRows)
	}
	if _, err := train.Train(canceled, testSchema, []train.Run{s.generate(1000)},
		train.Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
	run := s.generate(1000)
	run[schema.Low] = run[schema.High]
	run[schema.High] = run[schema.Normal]
	if _, err := train.Train(t.Context(), testSchema, []train.Run{run}, train.Options{}); err == nil {
		t.Error("the rows of another lane were accepted")
	}
}

func TestTrainingSurvivesExtremeHistory(t *testing.T) {
	for _, outlierPeriod := range []uint64{1, 20, 500} {
		s := siteSignal{gain: 12, noise: signal.NewNoise(outlierPeriod)}
		runs := []train.Run{s.generate(1500), {}}
		for _, rows := range runs[0] {
			for cell, value := range rows.Values {
				rows.Values[cell] = generateReading(s.noise, value.Float(), nil, outlierPeriod)
				if cell%rows.Width == 1 && outlierPeriod == 20 || s.noise.Uint64()%outlierPeriod == 1 {
					rows.Qualities[cell], rows.Values[cell] = schema.Absent, 0
				}
			}
		}
		data, err := train.Train(t.Context(), testSchema, runs, train.Options{Effort: 0.05})
		newSite(parseTestModel(t, data, err), 1).measure(t, 5, schema.Parameters{Level: 4})
	}
}

// FuzzParseModel also codes with every model that parses.
func FuzzParseModel(f *testing.F) {
	data, err := readGoldenModel()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(uint32(0), data[:40])
	f.Add(uint32(3000), []byte{0xff, 0xff, 0x7f, 0x49})
	// The input overwrites a part of a valid model, which is too long to mutate as a whole.
	f.Fuzz(func(t *testing.T, position uint32, patch []byte) {
		if _, err := ParseModel(patch); err == nil && len(patch) < len(schema.Hash{}) {
			t.Fatalf("%x is a model", patch)
		}
		patched := slices.Clone(data)
		copy(patched[position%uint32(len(data)):], patch)
		if model, err := ParseModel(patched); err == nil {
			s := newSite(model, 1)
			for _, p := range []schema.Parameters{{}, {Level: 4}, {Level: 4}, {Level: 4, Decimated: true}} {
				s.send(t, p, nil)
			}
		}
	})
}

// FuzzDecodeTrained decodes any frame against any state of a lane with a model and a reference.
func FuzzDecodeTrained(f *testing.F) {
	model := loadGoldenModel(f)
	s := sendMixedSite(f, model, 1, false)
	fuzzDecoder(f, s.lanes[schema.Normal], func(decoder *Decoder) {
		decoder.SetModelResolver(resolveAmong(model))
		decoder.SetReference(s.lanes[schema.High].decoder)
	})
}

func TestLaneThatSendsEachRowAtOnceLeavesAModelThatStopsFitting(t *testing.T) {
	s := newSite(loadGoldenModel(t), 11)
	s.measure(t, 10, schema.Parameters{})
	normal := s.lanes[schema.Normal]
	for _, isForeign := range []bool{false, true} {
		s.isForeign = isForeign
		for range []int{60, 300}[numeric.ToInt(isForeign)] {
			run := s.generate(1)
			normal.sendFrame(t, &run[schema.Normal], schema.Parameters{})
		}
		if _, isUsed := normal.decoder.GetModelHash(); isUsed == isForeign {
			t.Errorf("the model is in use: %v; the signal is foreign: %v", isUsed, isForeign)
		}
	}
}

func TestLaneTakesTheJitterOfItsScansFromHigh(t *testing.T) {
	model := loadGoldenModel(t)
	measure := func(jitterMs uint64) float64 {
		s := newSite(model, 13)
		normal := s.lanes[schema.Normal]
		normal.isRestoring = true
		bitCount := 0
		for frame := range 30 {
			bitCounts := s.send(t, schema.Parameters{Level: 4}, func(rows *schema.RowTable) {
				for row, timeMs := range rows.Times {
					rows.Times[row] += int64(signal.NewNoise(uint64(timeMs)).Uint64() % (jitterMs + 1))
				}
			})
			bitCount += bitCounts[schema.Normal] * numeric.ToInt(frame >= 10)
		}
		normal.replayStored(t, model)
		return float64(bitCount) / (20 * 48)
	}
	// The last 5 of a frame's 48 scans have no reference.
	checkCost(t, "4 bits of jitter", measure(15), measure(0)+1)
}

func TestDeviceWithLittleLookAheadLeavesAModelThatStopsFitting(t *testing.T) {
	s := newSite(loadGoldenModel(t), 14)
	normal := s.lanes[schema.Normal]
	normal.encoder.SetPathCount(2)
	for _, isForeign := range []bool{false, true} {
		s.isForeign = isForeign
		s.measure(t, 12, schema.Parameters{})
		if _, isUsed := normal.decoder.GetModelHash(); isUsed == isForeign {
			t.Errorf("the model is in use: %v; the signal is foreign: %v", isUsed, isForeign)
		}
	}
}

func TestBackfillUsesTheModelWithoutAWarmUp(t *testing.T) {
	data, err := trainTestModel(2, siteSignal{gain: 1}, siteSignal{gain: 12})
	model := parseTestModel(t, data, err)
	var totals [2]float64
	for seed := range uint64(8) {
		for index, newEncoder := range []func([]schema.Channel, uint64) *Encoder{NewEncoder, NewBackfillEncoder} {
			s := newSite(nil, seed)
			lane := s.lanes[schema.Normal]
			lane.encoder, lane.high = newEncoder(lane.encoder.channels, lane.encoder.identity), nil
			s.gain = 1
			s.setModels(model)
			totals[index] += s.measure(t, 6, schema.Parameters{})[schema.Normal]
		}
	}
	checkCost(t, "a backfill segment's first scans", totals[1], 0.98*totals[0])
}
