package codec

import "math"

const (
	initialMagnitude = 0.3
	// The rates of a scale's three averages.
	fastRate, mediumRate, slowRate = 0.2, 0.05, 0.005
	mixerRate                      = 0.004
	maxClass                       = 30 * classesPerOctave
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
	if position := float32((logMagnitude + 10) * classesPerOctave); position >= maxClass {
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

func (s *scale) update(magnitude float32) {
	medium, slow := float32(mediumRate), float32(slowRate)
	if s.sampleCount < 1/slowRate-2 {
		s.sampleCount++
		if slow = 1 / float32(s.sampleCount+2); slow > medium {
			medium = slow
		}
	}
	// The floor keeps the averages from decaying to subnormal numbers.
	magnitude += minMagnitude
	s.fast += float32((magnitude - s.fast) * fastRate)
	s.medium += float32((magnitude - s.medium) * medium)
	s.slow += float32((magnitude - s.slow) * slow)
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
	if s.medium+s.slow < 4*minMagnitude {
		return 0, scaleFeatures{}
	}
	medium := getLog2(s.medium + 0.002)
	x, w := scaleFeatures{getLog2(s.fast+float32(s.medium*0.1)+0.01) - medium, getLog2(s.slow+0.002) - medium, m.surprise}, &m.weights
	return toClass((medium + m.bias + float32(w.lane*x.lane)) + (float32(w.fast*x.fast) + float32(w.slow*x.slow))), x
}

func (m *scaleMixer) update(x scaleFeatures, magnitude, expected float32) {
	// This approximates the log-likelihood's derivative by the predicted log magnitude.
	gradient := (magnitude - expected) / (expected + 0.5)
	if gradient > 2 {
		gradient = 2
	}
	step, w := float32(gradient*mixerRate), &m.weights
	w.fast += float32(step * x.fast)
	w.slow += float32(step * x.slow)
	w.lane += float32(step * x.lane)
	m.bias += step
	m.surprise = float32(m.surprise*m.surpriseDecay) + float32(gradient*m.surpriseGain)
}
