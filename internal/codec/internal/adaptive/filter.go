package adaptive

import (
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// Every filter has baseInputCount inputs from its own channel: the deviation, then the changes
	// at lags 1 to 7. The device chooses the others.
	baseInputCount = numeric.VectorLength
	maxInputCount  = 4 * numeric.VectorLength
	maxExtraCount  = maxInputCount - baseInputCount

	priorVariance = 0.15
	// forgettingRate makes the weights follow about the last 400 fully informative samples.
	forgettingRate = 0.0025
	// An error scale above regimeChangeRatio times its slow average is a change of regime.
	regimeChangeRatio = 1.6
	// errorScaleRate is the rate of that average. In a change of regime, regimeScaleGrowth and
	// regimeScaleGain weight the average and the sample instead, and the covariance grows by regimeGrowth.
	errorScaleRate                                   = 0.01
	regimeScaleGrowth, regimeScaleGain, regimeGrowth = 1.05, 1.0 / 64, 1.1
	// maxGrowth is the growth of the covariance after which limitCovariance runs.
	maxGrowth = 1.12
	// outlierShare is the least variance of a sample, as a share of its squared error.
	outlierShare = 0.25
	// maxGain limits the change of a covariance in one update. A valid covariance stays far below it;
	// it keeps one that rounding has made indefinite from overflowing.
	maxGain = 64
)

// inputVector holds a filter's inputs. Finite numbers without weight or covariance follow, up to a whole vector.
type inputVector [maxInputCount]float32

// indexGroup holds the indexes of inputs in history.numbers. A filter's last group repeats its last input.
type indexGroup [4]uint32

// filter predicts a channel's change as a weighted sum of inputs. Both ends adapt the weights by
// recursive least squares, so only the choice of inputs is ever sent.
type filter struct {
	// numbers holds the weights, padded with zeros to whole vectors, then their covariance row by row.
	// A row ends with the vector that holds its diagonal element; symmetry gives the rest.
	numbers     []float32
	extraInputs []input
	// extraIndexes never changes, so copies share it.
	extraIndexes []indexGroup
	// growth is the factor by which forgetting has scaled the covariance since limitCovariance.
	growth float32
	// errorScale is a slow average of the error's standard deviation, in units.
	errorScale float32
}

func (f *filter) getInputCount() int { return baseInputCount + len(f.extraInputs) }

// getCovarianceIndex requires that column does not follow the vector of the diagonal element of row.
func (f *filter) getCovarianceIndex(row, column int) int {
	start := row &^ (numeric.VectorLength - 1)
	return numeric.RoundUpToVector(f.getInputCount()) + (row-start/2)*(start+numeric.VectorLength) + column
}

func (f *filter) getNumberCount() int {
	last := f.getInputCount() - 1
	return f.getCovarianceIndex(last, last&^(numeric.VectorLength-1)) + numeric.VectorLength
}

func (f *filter) getVariance(index int) *float32 {
	return &f.numbers[f.getCovarianceIndex(index, index)]
}

// getPriorVariance returns the variance of a weight before any sample. Old changes matter less.
func getPriorVariance(index int) float32 {
	if 0 < index && index < baseInputCount {
		return priorVariance / float32(index)
	}
	return priorVariance
}

// resetCovariance keeps the weights as an initial estimate.
func (f *filter) resetCovariance() {
	clear(f.numbers[f.getInputCount():])
	for index := range f.getInputCount() {
		*f.getVariance(index) = getPriorVariance(index)
	}
	f.growth = 1
}

// predict adds the extra inputs to what predictBase left in sample, and returns the channel's
// predicted change in the current row.
func (f *filter) predict(h *history, sample *filterSample) float32 {
	numbers, w, x, change := h.numbers, (*inputVector)(f.numbers), &sample.inputs, sample.baseChange
	groups := f.extraIndexes
	for group := range groups {
		indexes, slot := &groups[group], (baseInputCount+4*group)&(maxInputCount-4)
		x0, x1, x2, x3 := numbers[indexes[0]], numbers[indexes[1]], numbers[indexes[2]], numbers[indexes[3]]
		x[slot], x[slot+1], x[slot+2], x[slot+3] = x0, x1, x2, x3
		change = change + float32(x0*w[slot]) + float32(x1*w[slot+1]) + float32(x2*w[slot+2]) + float32(x3*w[slot+3])
	}
	if !numeric.IsWithin(change, residual.MaxChange) {
		clear(f.numbers)
		f.resetCovariance()
		return 0
	}
	return numeric.FlushToZero(change)
}

// observation is the error of a filter's prediction.
type observation struct {
	// predictionError has the given variance if the weights are right.
	predictionError, variance float32
	// information is the share of an exact sample's information that the quantized one carries.
	information float32
	// growth multiplies the covariance afterwards, so that old samples lose weight.
	growth float32
}

// prepareUpdate completes sample for updateFilters. The filter forgets fast while the error scale
// rises, so that the samples of a new regime soon outweigh those of the old one.
func (f *filter) prepareUpdate(sample *filterSample, innovation, errorScale, information float32) {
	growth := 1 + float32(information*forgettingRate)
	if errorScale > float32(f.errorScale*regimeChangeRatio) {
		f.errorScale, growth = float32(f.errorScale*regimeScaleGrowth)+float32(errorScale*regimeScaleGain), regimeGrowth
	} else {
		f.errorScale += float32((errorScale - f.errorScale) * errorScaleRate)
	}
	sample.filter = f
	sample.observation = observation{innovation, float32(errorScale * errorScale), information, growth}
}

// updateFilters takes one step of recursive least squares for each samples[i] with bit i set in
// mask. Their filters are distinct. One whose covariance is not positive definite is reset instead.
func updateFilters(samples []filterSample, mask uint32) {
	computeGains(samples, mask)
	var grownMask uint32
	for rest := mask; rest != 0; rest &= rest - 1 {
		s, bit := &samples[bits.TrailingZeros32(rest)], rest&-rest
		variance := s.variance
		if least := float32(float32(s.predictionError*s.predictionError) * outlierShare); variance < least {
			variance = least
		}
		variance += s.leverage
		if s.leverage >= 0 && s.squaredGain < float32(variance*maxGain) {
			s.weightFactor = s.predictionError / variance
			s.gainFactor = float32(math.Sqrt(float64(s.information / variance)))
		} else {
			mask &^= bit
			s.filter.resetCovariance()
		}
		s.filter.growth = float32(s.filter.growth * s.growth)
		if s.filter.growth > maxGrowth {
			grownMask |= bit
		}
	}
	applyGains(samples, mask)
	for ; grownMask != 0; grownMask &= grownMask - 1 {
		samples[bits.TrailingZeros32(grownMask)].filter.limitCovariance()
	}
}

// limitCovariance keeps forgetting from making a weight less certain than its prior, by observing
// that the weight is 0. It also loads the diagonal against rounding errors.
func (f *filter) limitCovariance() {
	f.growth = 1
	for index := range f.getInputCount() {
		variance, prior := f.getVariance(index), getPriorVariance(index)
		*variance = float32(*variance * (1 + 1.0/(1<<16)))
		if *variance > float32(1.5*prior) {
			samples := []filterSample{
				{
					filter:      f,
					observation: observation{-f.numbers[index], float32(prior**variance) / (*variance - prior), 1, 1},
				},
			}
			samples[0].inputs[index] = 1
			updateFilters(samples, 1)
		} else if !(*variance > 0) {
			f.resetCovariance()
		}
	}
}

// replayFilter trains the filter of the channel at index, from its prior covariance, on a rewound history.
func (p *Predictor) replayFilter(past history, index int) {
	channel := &p.channels[index]
	f, errorScale := &channel.filter, float32(channel.scale.getDistribution().ErrorScale*channel.StepInUnits)
	f.resetCovariance()
	samples := []filterSample{{filter: f}}
	for range replayRowCount {
		past.advance()
		if change := past.getNumber(newInput(changeSeries, index, 0)); change != 0 {
			predictBase(samples, p.channels[index:][:1], &past, index)
			samples[0].observation = observation{
				change - f.predict(&past, &samples[0]), float32(errorScale * errorScale), 1, 1,
			}
			updateFilters(samples, 1)
		}
	}
}
