package codec

import "math"

const (
	// Every filter has baseInputCount inputs from its own channel: the deviation, then the changes
	// at lags 1 to 7. The device chooses the others.
	baseInputCount = vectorLength
	maxInputCount  = 4 * vectorLength
	maxExtraCount  = maxInputCount - baseInputCount

	priorVariance = 0.15
	// forgettingRate makes the weights follow about the last 400 fully informative samples.
	forgettingRate = 0.0025
	// An error scale above regimeChangeRatio times its slow average is a change of regime.
	regimeChangeRatio = 1.6
	// maxGrowth is the growth of the covariance after which limitCovariance runs.
	maxGrowth = 1.12
	// outlierShare is the least variance of a sample, as a share of its squared error.
	outlierShare = 0.25
)

// filter predicts a channel's change as a weighted sum of inputs. Both ends adapt the weights by
// recursive least squares, so only the choice of inputs is ever sent.
type filter struct {
	// numbers holds the weights, padded with zeros to whole vectors, then their covariance in
	// panels. A panel has one vector of columns, and the rows from its first column to the last
	// input; symmetry gives the rest.
	numbers     []float32
	extraInputs []input
	// growth is the factor by which forgetting has scaled the covariance since limitCovariance.
	growth float32
	// errorScale is a slow average of the error's standard deviation, in units.
	errorScale float32
}

func (f *filter) getInputCount() int { return baseInputCount + len(f.extraInputs) }

// getCovarianceIndex requires that row is not above the panel of column.
func (f *filter) getCovarianceIndex(row, column int) int {
	inputCount, start := f.getInputCount(), column&^(vectorLength-1)
	panelIndex := roundUpToVector(inputCount) + start*inputCount - start*(start-vectorLength)/2
	return panelIndex + (row-start)*vectorLength + column - start
}

func (f *filter) getNumberCount() int {
	last := f.getInputCount() - 1
	return f.getCovarianceIndex(last, last&^(vectorLength-1)) + vectorLength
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

// predict fills x with the inputs, and returns the channel's predicted change in the current row.
func (f *filter) predict(h *history, channel int, x *inputVector) float32 {
	own, starts, w := h.series[changeSeries].numbers[channel:], &h.baseStarts, (*vector)(f.numbers)
	x[0], x[1], x[2], x[3] = h.series[deviationSeries].numbers[starts[0]+channel], own[starts[1]], own[starts[2]], own[starts[3]]
	x[4], x[5], x[6], x[7] = own[starts[4]], own[starts[5]], own[starts[6]], own[starts[7]]
	change := (float32(w[0]*x[0]) + float32(w[1]*x[1]) + (float32(w[2]*x[2]) + float32(w[3]*x[3]))) +
		(float32(w[4]*x[4]) + float32(w[5]*x[5]) + (float32(w[6]*x[6]) + float32(w[7]*x[7])))
	if len(f.extraInputs) > 0 {
		*(*vector)(x[roundUpToVector(len(f.extraInputs)):]) = vector{}
		weights, inputs := f.numbers[baseInputCount:][:len(f.extraInputs)], x[baseInputCount:][:len(f.extraInputs)]
		for slot, extra := range f.extraInputs {
			inputs[slot] = h.getNumber(extra)
			change += float32(weights[slot] * inputs[slot])
		}
	}
	if !(math.Abs(float64(change)) <= maxChange) {
		clear(f.numbers)
		f.resetCovariance()
		return 0
	}
	return flushToZero(change)
}

// adapt learns from the current sample. It forgets fast while the error scale rises, so that the
// samples of a new regime soon outweigh those of the old one.
func (f *filter) adapt(inputs *inputVector, innovation, errorScale, information float32) {
	o := observation{innovation, float32(errorScale * errorScale), information, 1 + float32(information*forgettingRate)}
	if errorScale > float32(f.errorScale*regimeChangeRatio) {
		f.errorScale, o.growth = float32(f.errorScale*1.05)+float32(errorScale*(1.0/64)), 1.1
	} else {
		f.errorScale += float32((errorScale - f.errorScale) * 0.01)
	}
	f.observe(inputs, &o)
	if f.growth = float32(f.growth * o.growth); f.growth > maxGrowth {
		f.limitCovariance()
	}
}

func (f *filter) observe(inputs *inputVector, o *observation) {
	if least := float32(float32(o.predictionError*o.predictionError) * outlierShare); o.variance < least {
		o.variance = least
	}
	if !updateFilter(f.numbers, inputs, f.getInputCount(), o) {
		f.resetCovariance()
	}
}

// limitCovariance keeps forgetting from making a weight less certain than its prior, by observing
// that the weight is 0. It also loads the diagonal against rounding errors.
func (f *filter) limitCovariance() {
	f.growth = 1
	for index := range f.getInputCount() {
		variance, prior := f.getVariance(index), getPriorVariance(index)
		if *variance = float32(*variance * (1 + 1.0/(1<<16))); *variance > float32(1.5*prior) {
			var inputs inputVector
			inputs[index] = 1
			f.observe(&inputs, &observation{-f.numbers[index], float32(prior**variance) / (*variance - prior), 1, 1})
		} else if !(*variance > 0) {
			f.resetCovariance()
		}
	}
}

// replay trains the filter, from its prior covariance, on a rewound history.
func (f *filter) replay(past history, channel int, errorScale float32) {
	f.resetCovariance()
	var inputs inputVector
	for range replayRowCount {
		past.advance()
		if change := past.getNumber(newInput(changeSeries, channel, 0)); change != 0 {
			f.observe(&inputs, &observation{change - f.predict(&past, channel, &inputs), float32(errorScale * errorScale), 1, 1})
		}
	}
}
