package codec

import (
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// makeSlow declares an interval of 1 s for channels, and returns them.
func makeSlow(channels []schema.Channel) []schema.Channel {
	for index := range channels {
		channels[index].Interval = time.Second
	}
	return channels
}

func listSlowChannels(count int) []schema.Channel {
	return makeSlow(slices.Repeat([]schema.Channel{newFloatChannel(0.5)}, count))
}

func sendMixedSlowSegment(t failer, seed uint64, frameCount int) *segment {
	s := newSegment(makeSlow(listMixedChannels())...)
	s.isRestoring = true
	return s.sendMixedFrames(t, seed, frameCount, func(int, int) schema.FrameRows { return schema.FrameRows{} })
}

func TestGoldenSlowSegment(t *testing.T) {
	checkGolden(t, "testdata/slow.golden", sendMixedSlowSegment(t, 42, 100))
}

func FuzzDecodeSlow(f *testing.F) { fuzzDecoder(f, sendMixedSlowSegment(f, 1, 50), func(*Decoder) {}) }

// Earlier releases wrote adaptive segments for slow channels, and a later one may choose differently again.
func TestKeyframeSelectsThePredictor(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		channels := listMixedChannels()
		if !isSlow {
			makeSlow(channels)
		}
		s := newSegment(channels...)
		s.encoder, s.isRestoring = newEncoder(channels, testIdentity, isSlow), true
		s.encoder.predictors.enableSelection(testIdentity)
		s.sendMixedFrames(t, 1, 30, func(int, int) schema.FrameRows { return schema.FrameRows{} })
		expect.Equal(t, "whether the decoder has the slow predictor", s.decoder.predictors.slow != nil, isSlow)
	}
}

// plantSignal has channels that follow three common quantities, each with a small random walk of its own.
type plantSignal struct {
	noise      signal.Noise
	quantities [3]float64
	walks      []float64
}

func (p *plantSignal) fillRow(_ int, _ []schema.Quality, values []schema.Value) {
	if p.walks == nil {
		p.walks = make([]float64, len(values))
	}
	for index := range p.quantities {
		p.quantities[index] += p.noise.GetNoise()
	}
	for index := range values {
		p.walks[index] += 0.12 * p.noise.GetNoise()
		gain := 0.3 + float64(index%7)/7
		values[index] = schema.FloatValue(float64(10*index) + gain*p.quantities[index%3] + p.walks[index])
	}
}

func TestWideSlowLaneSendsCommonChangesOnce(t *testing.T) {
	const width = 150
	measure := func(s *segment) float64 {
		plant := plantSignal{noise: signal.NewNoise(1)}
		s.sendRows(t, 500, schema.Parameters{}, plant.fillRow)
		return s.sendRows(t, 500, schema.Parameters{}, plant.fillRow) / width
	}
	slowLane := newSegment(listSlowChannels(width)...)
	adaptiveLane := newSegment(slices.Repeat([]schema.Channel{newFloatChannel(0.5)}, width)...)
	slowBits, adaptiveBits := measure(slowLane), measure(adaptiveLane)
	if slowBits > 0.9*adaptiveBits {
		t.Errorf("a sample takes %.2f bits, and %.2f with the adaptive predictor", slowBits, adaptiveBits)
	}
	slowSize, adaptiveSize := len(slowLane.decoder.AppendState(nil)), len(adaptiveLane.decoder.AppendState(nil))
	if slowSize > adaptiveSize/4 {
		t.Errorf("the state has %d bytes, and %d with the adaptive predictor", slowSize, adaptiveSize)
	}
}

func TestSlowLaneLearnsOscillationsAndCopies(t *testing.T) {
	s := newSegment(listSlowChannels(4)...)
	noise := signal.NewNoise(1)
	fillRow := func(row int, qualities []schema.Quality, values []schema.Value) {
		rough := 100 * noise.GetNoise()
		values[0], values[1] = schema.FloatValue(rough), schema.FloatValue(rough/2)
		values[2], values[3] = schema.FloatValue(100*math.Sin(float64(row)*math.Pi/5)), schema.FloatValue(7)
		if row%10 != 0 {
			qualities[3], values[3] = schema.Absent, 0
		}
	}
	s.sendRows(t, 500, schema.Parameters{}, fillRow)
	// Channel 0 alone has an entropy of 8.7 bits. Without filters, the next two would take about as many each.
	if bitCount := s.sendRows(t, 500, schema.Parameters{}, fillRow); bitCount > 13 {
		t.Errorf("a row takes %.1f bits, expected at most 13", bitCount)
	}
}

func TestConstantSlowChannelsCostAlmostNothing(t *testing.T) {
	s := newSegment(listSlowChannels(100)...)
	fillRow := func(_ int, _ []schema.Quality, values []schema.Value) { values[0] = schema.FloatValue(3) }
	s.sendRows(t, 200, schema.Parameters{}, fillRow)
	if bitCount := s.sendRows(t, 200, schema.Parameters{}, fillRow); bitCount > 1 {
		t.Errorf("a row of 100 channels takes %.2f bits, expected at most 1", bitCount)
	}
}
