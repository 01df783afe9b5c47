package codec

import (
	"math"
	"slices"
	"testing"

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
	bits := newUniformSegment(1).sendRows(t, 5000, schema.Parameters{}, func(row int, _ []schema.Quality, values []schema.Value) {
		values[0] = schema.FloatValue(math.Mod(7.26*float64(row), 360))
	})
	checkCost(t, "one wrap in 50 rows", bits, 0.9)
}

// Two random walks cost 7 bits each. The third channel follows one of them for about 1 bit.
// The other channels are constant, so the lane as a whole does not drift.
func TestDriftTriggersAPredictorChange(t *testing.T) {
	s, noise := newUniformSegment(40), newNoiseSource(1)
	var numbers [3]float64
	follow := func(source int) func(int, []schema.Quality, []schema.Value) {
		return func(_ int, _ []schema.Quality, values []schema.Value) {
			changes := [2]float64{30 * noise.getNoise(), 30 * noise.getNoise()}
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
	s, noise := newUniformSegment(1), newNoiseSource(2)
	var oscillator resonator
	gain := 2.0
	fillRow := func(_ int, _ []schema.Quality, values []schema.Value) {
		values[0] = schema.FloatValue(gain * oscillator.advance(noise.getNoise()))
	}
	s.sendRows(t, 1000, schema.Parameters{}, fillRow)
	learned := s.sendRows(t, 1000, schema.Parameters{}, fillRow)
	gain *= 2
	checkCost(t, "twice the signal at twice the bound", s.sendRows(t, 100, schema.Parameters{Level: 1}, fillRow), learned+0.8)
}

func TestIdleChannelReturnsToHoldAndRestarts(t *testing.T) {
	s, noise := newUniformSegment(1), newNoiseSource(3)
	var oscillator resonator
	fillRow := func(_ int, _ []schema.Quality, values []schema.Value) {
		values[0] = schema.FloatValue(oscillator.advance(2 * noise.getNoise()))
	}
	fresh := s.sendRows(t, 500, schema.Parameters{}, fillRow)
	s.sendRows(t, 200_000, schema.Parameters{}, func(int, []schema.Quality, []schema.Value) {})
	if s.decoder.bounded[0].isFiltering {
		t.Error("a constant channel still runs a filter")
	}
	checkCost(t, "after five idle hours", s.sendRows(t, 500, schema.Parameters{}, fillRow), fresh+0.3)
}

// The last channel is the sum of more walks than a filter has inputs, in a lane that is wider than
// a neighbourhood.
func TestFullFilterInAWideLane(t *testing.T) {
	const channelCount = maxNeighbourCount + 10
	s, noise := newUniformSegment(channelCount), newNoiseSource(4)
	s.isRestoring = true
	var walks [channelCount - 1]float64
	s.sendRows(t, 2500, schema.Parameters{}, func(_ int, _ []schema.Quality, values []schema.Value) {
		sum := 0.0
		for index := range walks {
			walks[index] += 5 * noise.getNoise()
			values[index] = schema.FloatValue(walks[index])
			sum += walks[index] * float64(toInt(index >= len(walks)-30))
		}
		values[len(walks)] = schema.FloatValue(sum)
	})
	if count := len(s.decoder.bounded[channelCount-1].filter.extraInputs); count != maxExtraCount {
		t.Errorf("the sum has %d extra inputs, expected %d", count, maxExtraCount)
	}
}

func TestRewoundHistoryRepeatsThePastRows(t *testing.T) {
	h, noise := newHistory(2), newNoiseSource(5)
	inputs := []input{newInput(changeSeries, 1, maxLag), newInput(deviationSeries, 0, 0), newInput(deviationSeries, 1, 1), newInput(innovationSeries, 0, 3)}
	var expected []float32
	for range 100 {
		h.advance()
		for channel, change := range noise.getNumbers(2, 10) {
			h.record(channel, change, change/3)
		}
		for _, of := range inputs {
			expected = append(expected, h.getNumber(of))
		}
	}
	h.advance()
	past := h.rewind(new([]float32))
	for index, number := range expected[len(expected)-replayRowCount*len(inputs):] {
		if index%len(inputs) == 0 {
			past.advance()
		}
		if of := inputs[index%len(inputs)]; getAbsolute(past.getNumber(of)-number) > 1e-3 {
			t.Fatalf("replayed row %d has %v for %+v, expected %v", index/len(inputs), past.getNumber(of), of, number)
		}
	}
}
