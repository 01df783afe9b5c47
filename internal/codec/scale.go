package codec

import "math"

const (
	initialMagnitude = 0.3
	// The rates of a scale's three averages.
	fastRate, mediumRate, slowRate = 0.2, 0.05, 0.005
	mixerRate                      = 0.004
	maxClass                       = 30 * classesPerOctave
	// classOffset is the number of octaves from minMagnitude to 1.
	classOffset = 10
	// A channel whose medium and slow averages add up to less than idleMagnitude has class 0.
	idleMagnitude = 4 * minMagnitude
	// These are added to the averages before their logarithms. The fast one also gets a share of the medium one.
	averageFloor, fastFloor, fastFloorShare = 0.002, 0.01, 0.1
	// From maxScaleSampleCount samples on, no average is a plain mean.
	maxScaleSampleCount = uint8(1/slowRate - 2)
)

func getAbsolute(number float32) float32 {
	return math.Float32frombits(math.Float32bits(number) &^ (1 << 31))
}

// getLog2 interpolates linearly between powers of two. number is positive and normal.
func getLog2(number float32) float32 {
	return float32(float32(int32(math.Float32bits(number))-127<<23) * (1.0 / (1 << 23)))
}

// getExp2 is the inverse of getLog2.
func getExp2(exponent float32) float32 {
	return math.Float32frombits(uint32(int32(float32(exponent*(1<<23))) + 127<<23))
}

// toClass converts the log2 of an expected magnitude to a class.
func toClass(logMagnitude float32) int {
	// The comparisons also catch a NaN, whose conversion to an integer depends on the CPU.
	if position := float32((logMagnitude + classOffset) * classesPerOctave); position >= maxClass {
		return maxClass
	} else if position > 0 {
		return int(position)
	}
	return 0
}

// scale tracks the mean magnitude of a channel's residuals, in steps, at three speeds.
type scale struct {
	fast, medium, slow float32
	// sampleCount saturates. It makes the averages of a new channel plain means.
	sampleCount uint8
}

func newScale() scale {
	return scale{fast: initialMagnitude, medium: initialMagnitude, slow: initialMagnitude}
}

// scaleRates holds the fast, medium and slow rate for each sampleCount, padded to a vector of four.
var scaleRates = func() (rates [math.MaxUint8 + 1][4]float32) {
	for count := range rates {
		meanRate := 1 / float32(count+3)
		rates[count] = [4]float32{fastRate, max(meanRate, mediumRate), max(meanRate, slowRate)}
	}
	return rates
}()

func (s *scale) update(magnitude float32) {
	rates := &scaleRates[s.sampleCount]
	s.sampleCount += uint8(toInt(s.sampleCount < maxScaleSampleCount))
	// The floor keeps the averages from decaying to subnormal numbers.
	magnitude += minMagnitude
	s.fast += float32((magnitude - s.fast) * rates[0])
	s.medium += float32((magnitude - s.medium) * rates[1])
	s.slow += float32((magnitude - s.slow) * rates[2])
}

// multiply follows a change of the step.
func (s *scale) multiply(factor float32) {
	for _, average := range []*float32{&s.fast, &s.medium, &s.slow} {
		*average = min(max(float32(*average*factor), minMagnitude), maxChange)
	}
}

// getDistribution returns the typical distribution of the channel's recent errors.
func (s *scale) getDistribution() distribution {
	row, shift := splitClass(toClass(getLog2(s.medium)))
	result := distributions[row]
	result.errorScale = float32(result.errorScale * float32(int32(1)<<shift))
	return result
}

// scaleFeatures holds corrections to a channel's medium average, in octaves.
type scaleFeatures struct{ fast, slow, lane float32 }

// scaleMixer predicts a residual's magnitude from its channel's averages and from how the lane's
// other channels have just behaved. It learns its weights by gradient descent on code length.
type scaleMixer struct {
	// decode_amd64.s loads weights and bias as one vector.
	weights scaleFeatures
	bias    float32
	// surprise is positive when the lane's residuals of the last four rows were larger than predicted.
	surprise                    float32
	surpriseDecay, surpriseGain float32
}

func newScaleMixer(channelCount int) scaleMixer {
	sampleCount := float32(4*channelCount + 16)
	return scaleMixer{weights: scaleFeatures{0.3, 0.45, 0.5}, surpriseDecay: 1 - 1/sampleCount, surpriseGain: 4 / sampleCount}
}

func (m *scaleMixer) predictClass(s *scale) (int, scaleFeatures) {
	if s.medium+s.slow < idleMagnitude {
		return 0, scaleFeatures{}
	}
	medium := getLog2(s.medium + averageFloor)
	x, w := scaleFeatures{getLog2(s.fast+float32(s.medium*fastFloorShare)+fastFloor) - medium, getLog2(s.slow+averageFloor) - medium, m.surprise}, &m.weights
	return toClass((medium + m.bias + float32(w.lane*x.lane)) + (float32(w.fast*x.fast) + float32(w.slow*x.slow))), x
}

// getGradient approximates the log-likelihood's derivative by the predicted log magnitude.
func getGradient(magnitude, expected float32) float32 {
	gradient := (magnitude - expected) / (expected + 0.5)
	if gradient > 2 {
		return 2
	}
	return gradient
}

func (m *scaleMixer) update(x scaleFeatures, gradient float32) {
	step, w := float32(gradient*mixerRate), &m.weights
	w.fast += float32(step * x.fast)
	w.slow += float32(step * x.slow)
	w.lane += float32(step * x.lane)
	m.bias += step
	m.surprise = float32(m.surprise*m.surpriseDecay) + float32(gradient*m.surpriseGain)
}
