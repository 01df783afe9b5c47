package adaptive

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	initialMagnitude = 0.3
	// The rates of a scale's three averages.
	fastRate, mediumRate, slowRate = 0.2, 0.05, 0.005
	mixerRate                      = 0.004
	// A channel whose medium and slow averages add up to less than idleMagnitude has class 0.
	idleMagnitude = 4 * residual.MinMagnitude
	// These are added to the averages before their logarithms. The fast one also gets a share of the medium one.
	averageFloor, fastFloor, fastFloorShare = 0.002, 0.01, 0.1
	// From maxScaleSampleCount samples on, no average is a plain mean.
	maxScaleSampleCount = uint8(1/slowRate - 2)
)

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
	s.sampleCount += uint8(numeric.ToInt(s.sampleCount < maxScaleSampleCount))
	// The floor keeps the averages from decaying to subnormal numbers.
	magnitude += residual.MinMagnitude
	s.fast += float32((magnitude - s.fast) * rates[0])
	s.medium += float32((magnitude - s.medium) * rates[1])
	s.slow += float32((magnitude - s.slow) * rates[2])
}

// multiply follows a change of the step.
func (s *scale) multiply(factor float32) {
	for _, average := range []*float32{&s.fast, &s.medium, &s.slow} {
		*average = min(max(float32(*average*factor), residual.MinMagnitude), residual.MaxChange)
	}
}

// getDistribution returns the typical distribution of the channel's recent errors.
func (s *scale) getDistribution() *residual.Distribution {
	return residual.GetDistribution(residual.ToClass(numeric.GetLog2(s.medium)))
}

// scaleFeatures holds corrections to a channel's medium average, in octaves.
type scaleFeatures struct{ fast, slow, lane float32 }

// scaleMixer predicts a residual's magnitude from its channel's averages and from how the lane's
// other channels have just behaved. It learns its weights by gradient descent on code length.
type scaleMixer struct {
	weights scaleFeatures
	bias    float32
	// laneExcess is positive when the lane's residuals of the last four rows were larger than predicted.
	laneExcess              float32
	excessDecay, excessGain float32
}

func newScaleMixer(channelCount int) scaleMixer {
	sampleCount := float32(4*channelCount + 16)
	return scaleMixer{
		weights: scaleFeatures{0.3, 0.45, 0.5}, excessDecay: 1 - 1/sampleCount, excessGain: 4 / sampleCount,
	}
}

// isIdle reports whether the channel's class is 0, whatever the mixer says.
func (s *scale) isIdle() bool { return s.medium+s.slow < idleMagnitude }

func (s *scale) getMediumLog() float32 { return numeric.GetLog2(s.medium + averageFloor) }

// getFeatures takes the result of getMediumLog.
func (m *scaleMixer) getFeatures(s *scale, medium float32) scaleFeatures {
	return scaleFeatures{
		numeric.GetLog2(s.fast+float32(s.medium*fastFloorShare)+fastFloor) - medium,
		numeric.GetLog2(s.slow+averageFloor) - medium, m.laneExcess,
	}
}

func (m *scaleMixer) predictClass(medium float32, x scaleFeatures) int {
	return residual.ToClass((medium + m.bias + float32(m.weights.lane*x.lane)) +
		(float32(m.weights.fast*x.fast) + float32(m.weights.slow*x.slow)))
}

func (m *scaleMixer) update(x scaleFeatures, gradient float32) {
	step, w := float32(gradient*mixerRate), &m.weights
	w.fast += float32(step * x.fast)
	w.slow += float32(step * x.slow)
	w.lane += float32(step * x.lane)
	m.bias += step
	m.laneExcess = float32(m.laneExcess*m.excessDecay) + float32(gradient*m.excessGain)
}
