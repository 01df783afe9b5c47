package adaptive

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/signal"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

func checkSameBits(t *testing.T, name string, actual, expected []float32) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b float32) bool {
		return math.Float32bits(a) == math.Float32bits(b)
	}) {
		t.Fatalf("%s gives %v, but its generic version %v", name, actual, expected)
	}
}

func newTestFilter(inputCount int) *filter {
	f := &filter{extraInputs: make([]input, inputCount-baseInputCount)}
	f.numbers = make([]float32, f.getNumberCount())
	f.resetCovariance()
	return f
}

func TestBasePredictionMatchesTheGenericOne(t *testing.T) {
	const channelCount, first = 11, 3
	noise := signal.NewNoise(4)
	h := newHistory(first + channelCount)
	channels := make([]boundedChannel, channelCount)
	for range 2 * replayRowCount {
		h.advance()
		copy(h.numbers, noise.GetNumbers(len(h.numbers), 10))
		for index := range channels {
			channels[index].filter.numbers = noise.GetNumbers(baseInputCount, 1)
		}
		actual, expected := make([]filterSample, channelCount), make([]filterSample, channelCount)
		predictBase(actual, channels, &h, first)
		predictBaseGeneric(expected, channels, &h, first)
		for index := range actual {
			checkSameBits(t, "predictBase", append(actual[index].inputs[:], actual[index].baseChange),
				append(expected[index].inputs[:], expected[index].baseChange))
		}
	}
}

// There is a filter of each size. The inputs range from zeros and subnormal products to ones that make the covariance
// indefinite.
func TestFilterUpdateMatchesTheGenericOne(t *testing.T) {
	noise := signal.NewNoise(2)
	samples := make([]filterSample, maxExtraCount+1)
	refusalCount := 0
	for index := range samples {
		samples[index].filter = newTestFilter(baseInputCount + index)
	}
	for step := range 600 {
		mask := uint32(step) * 0x9e3779b1 >> (32 - len(samples))
		for index := range samples {
			s := &samples[index]
			copy(s.inputs[:], noise.GetNumbers(baseInputCount+index, []float64{1, 0, 1e-20, 50, 1e6, 1e25}[step/100]))
			s.observation = observation{float32(noise.GetNoise()), 0.1, 0.8, 1.002}
			s.gainFactor, s.filter.growth = -1, 1
		}
		expected := slices.Clone(samples)
		for index := range expected {
			expected[index].filter = &filter{
				numbers: slices.Clone(samples[index].filter.numbers), extraInputs: samples[index].filter.extraInputs,
			}
		}
		updateFilters(samples, mask)
		computeGainsGeneric(expected, mask)
		for index := range samples {
			s, e := &samples[index], &expected[index]
			// A NaN's bits differ between CPUs, but any NaN refuses the update.
			if cmp.Compare(s.leverage, e.leverage) != 0 || cmp.Compare(s.squaredGain, e.squaredGain) != 0 {
				t.Fatalf("step %d: leverage and squaredGain are %v and %v, expected %v and %v", step, s.leverage,
					s.squaredGain, e.leverage, e.squaredGain)
			}
			e.weightFactor, e.gainFactor = s.weightFactor, s.gainFactor
			if s.gainFactor != -1 {
				applyGainsGeneric(expected, 1<<index)
			} else if mask>>index&1 != 0 {
				e.filter.resetCovariance()
				refusalCount++
			}
			checkSameBits(t, "updateFilters", s.filter.numbers, e.filter.numbers)
		}
	}
	if refusalCount == 0 {
		t.Error("no update was refused")
	}
}

func TestFilterLearnsTheWeightsOfEveryInput(t *testing.T) {
	noise := signal.NewNoise(3)
	for inputCount := baseInputCount; inputCount <= maxInputCount; inputCount++ {
		f, expected := newTestFilter(inputCount), noise.GetNumbers(inputCount, 0.5)
		for range 4 * inputCount {
			var inputs inputVector
			var predictionError float32
			for index, number := range noise.GetNumbers(inputCount, 10) {
				inputs[index] = number
				predictionError += (expected[index] - f.numbers[index]) * number
			}
			// updateFilters would take the first errors for outliers.
			samples := []filterSample{{inputs: inputs, filter: f, observation: observation{growth: 1}}}
			computeGains(samples, 1)
			variance := samples[0].leverage + 0.1
			samples[0].weightFactor = predictionError / variance
			samples[0].gainFactor = float32(math.Sqrt(float64(1 / variance)))
			applyGains(samples, 1)
		}
		for index, weight := range expected {
			if numeric.GetAbsolute(f.numbers[index]-weight) > 0.01 {
				t.Fatalf("weight %d of %d is %v, expected %v", index, inputCount, f.numbers[index], weight)
			}
		}
	}
}

func TestRewoundHistoryRepeatsThePastRows(t *testing.T) {
	h, noise := newHistory(2), signal.NewNoise(5)
	inputs := []input{
		newInput(changeSeries, 1, maxLag), newInput(deviationSeries, 0, 0), newInput(deviationSeries, 1, 1),
		newInput(innovationSeries, 0, 3),
	}
	var expected []float32
	for range 100 {
		h.advance()
		for channel, change := range noise.GetNumbers(2, 10) {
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
		if of := inputs[index%len(inputs)]; numeric.GetAbsolute(past.getNumber(of)-number) > 1e-3 {
			t.Fatalf("replayed row %d has %v for %+v, expected %v", index/len(inputs), past.getNumber(of), of, number)
		}
	}
}
