package codec

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
)

func newUniformSegment(channelCount int) *segment {
	return newSegment(slices.Repeat([]schema.Channel{newFloatChannel(0.5)}, channelCount)...)
}

func checkCost(t *testing.T, phase string, bits, maxBits float64) {
	t.Helper()
	if bits > maxBits {
		t.Errorf("%s: cost is %.2f bits per row, expected at most %v", phase, bits, maxBits)
	}
}

func TestWrappingAngleIsPredicted(t *testing.T) {
	bits := newUniformSegment(1).sendRows(t, 5000, schema.Parameters{},
		func(row int, _ []schema.Quality, values []schema.Value) {
			values[0] = schema.FloatValue(math.Mod(7.26*float64(row), 360))
		})
	checkCost(t, "one wrap in 50 rows", bits, 0.9)
}

// Two random walks cost 7 bits each. The third channel follows one of them for about 1 bit.
// The other channels are constant, so the lane as a whole does not drift.
func TestDriftTriggersAPredictorChange(t *testing.T) {
	s, noise := newUniformSegment(40), signal.NewNoise(1)
	var numbers [3]float64
	follow := func(source int) func(int, []schema.Quality, []schema.Value) {
		return func(_ int, _ []schema.Quality, values []schema.Value) {
			changes := [2]float64{30 * noise.GetNoise(), 30 * noise.GetNoise()}
			for index, change := range []float64{changes[0], changes[1], changes[source]} {
				numbers[index] += change
				values[index] = schema.FloatValue(numbers[index])
			}
		}
	}
	s.sendRows(t, 4000, schema.Parameters{}, follow(0))
	checkCost(t, "first regime", s.sendRows(t, 200, schema.Parameters{}, follow(0)), 16.5)
	s.sendRows(t, 150, schema.Parameters{}, follow(1))
	checkCost(t, "15 s into the second regime", s.sendRows(t, 200, schema.Parameters{}, follow(1)), 17)
}

func TestWeightsOutlastALevelChange(t *testing.T) {
	s, noise := newUniformSegment(1), signal.NewNoise(2)
	var oscillator signal.Resonator
	gain := 2.0
	fillRow := func(_ int, _ []schema.Quality, values []schema.Value) {
		values[0] = schema.FloatValue(gain * oscillator.Advance(noise.GetNoise()))
	}
	s.sendRows(t, 1000, schema.Parameters{}, fillRow)
	learned := s.sendRows(t, 1000, schema.Parameters{}, fillRow)
	gain *= 2
	checkCost(t, "twice the signal at twice the bound", s.sendRows(t, 100, schema.Parameters{Level: 1}, fillRow),
		learned+0.8)
}

func TestIdleChannelReturnsToHoldAndRestarts(t *testing.T) {
	s, noise := newUniformSegment(1), signal.NewNoise(3)
	var oscillator signal.Resonator
	fillRow := func(_ int, _ []schema.Quality, values []schema.Value) {
		values[0] = schema.FloatValue(oscillator.Advance(2 * noise.GetNoise()))
	}
	fresh := s.sendRows(t, 500, schema.Parameters{}, fillRow)
	s.sendRows(t, 200_000, schema.Parameters{}, func(int, []schema.Quality, []schema.Value) {})
	if getFilterField(s, 0, "isFiltering").Bool() {
		t.Error("a constant channel still runs a filter")
	}
	checkCost(t, "after five idle hours", s.sendRows(t, 500, schema.Parameters{}, fillRow), fresh+0.3)
}

// The last channel is the sum of more walks than a filter has inputs, in a lane that is wider than
// a neighbourhood.
func TestFullFilterInAWideLane(t *testing.T) {
	const channelCount = 106
	s, noise := newUniformSegment(channelCount), signal.NewNoise(4)
	s.isRestoring = true
	var walks [channelCount - 1]float64
	s.sendRows(t, 2500, schema.Parameters{}, func(_ int, _ []schema.Quality, values []schema.Value) {
		sum := 0.0
		for index := range walks {
			walks[index] += 5 * noise.GetNoise()
			values[index] = schema.FloatValue(walks[index])
			sum += walks[index] * float64(numeric.ToInt(index >= len(walks)-30))
		}
		values[len(walks)] = schema.FloatValue(sum)
	})
	if count := getFilterField(s, channelCount-1, "filter").FieldByName("extraInputs").Len(); count != 24 {
		t.Errorf("the sum has %d extra inputs, expected the limit of 24", count)
	}
}

func TestAdaptiveLookAheadSavesBitsInAWidenedLane(t *testing.T) {
	measure := func(pathCount int) float64 {
		s := newSite(nil, 5)
		s.lanes[schema.Normal].encoder.SetPathCount(pathCount)
		s.gain = 3
		s.measure(t, 7, schema.Parameters{})
		return s.measure(t, 40, schema.Parameters{Level: 4})[schema.Normal]
	}
	checkCost(t, "look-ahead", measure(DefaultPathCount), 0.96*measure(1))
}

// Each random walk costs 7 bits. The device chooses no input before row 48.
func TestNewFilterFollowsItsNeighbour(t *testing.T) {
	s, noise := newUniformSegment(2), signal.NewNoise(6)
	var walk float64
	checkCost(t, "two equal channels", s.sendRows(t, 50, schema.Parameters{},
		func(_ int, _ []schema.Quality, values []schema.Value) {
			walk += 30 * noise.GetNoise()
			values[0], values[1] = schema.FloatValue(walk), schema.FloatValue(walk)
		}), 15.5)
}

// getFilterField returns a field of the adaptive predictor's channel at index.
func getFilterField(s *segment, index int, name string) reflect.Value {
	predictor := reflect.ValueOf(s.decoder.predictors.adaptive.GetFullRate()).Elem()
	return predictor.FieldByName("channels").Index(index).FieldByName(name)
}
