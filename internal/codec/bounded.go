package codec

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// stepMargin makes neighbouring quantizer cells overlap, so that rounding leaves no gap.
	stepMargin = 1 - 1.0/(1<<20)
	// maxStep keeps a step finite.
	maxStep = 1e300
	// maxResidual is the largest residual in steps. A reading farther away is sent exactly.
	maxResidual = 1 << 40
	// exactResidual stands for a reading that is sent exactly.
	exactResidual = maxResidual + 1
	// maxChange limits a predictor's inputs and output, in units, so that they stay finite.
	maxChange = 1 << 20
	// minLearningClass expects a correction every 32 samples. Below it, a suppressed sample tells
	// a filter too little to pay for an update.
	minLearningClass = 20
)

// boundedChannel is the state of a Float channel with a positive bound.
type boundedChannel struct {
	// estimate is the expected value of the previous reading, given what both ends know. It is
	// usually closer to that reading than the decoded value was.
	estimate float64
	// unit is the step at the nominal bound. Predictors work in units, so they outlast a level.
	unit        float64
	bound, step float64
	stepInUnits float32
	// previousEscape is the last residual that was an escape, in units.
	previousEscape float32
	scale          scale
	index          uint16
	hasEstimate    bool
	wasEscape      bool
	hasGuards      bool
	// isFiltering selects filter as the predictor. Otherwise the predictor holds the estimate.
	isFiltering bool
	filter      filter
	// guardedValue is the previous decoded value, if the channel had guards then.
	guardedValue float64
}

func getStep(bound float64) float64 { return min(float64(bound*(2*stepMargin)), maxStep) }

func newBoundedChannel(index int, bound float64) boundedChannel {
	return boundedChannel{index: uint16(index), unit: getStep(bound), stepInUnits: 1, scale: newScale()}
}

func (b *boundedChannel) setBound(bound float64) {
	b.bound, b.step = bound, getStep(bound)
	stepInUnits := float32(min(max(b.step/b.unit, 1.0/maxChange), maxChange))
	if stepInUnits != b.stepInUnits && b.hasEstimate {
		// Part of the prediction error is quantization noise, which scales with the step.
		b.scale.multiply(float32(math.Sqrt(float64(b.stepInUnits / stepInUnits))))
		if b.isFiltering {
			b.filter.errorScale = max(b.filter.errorScale, float32(stepInUnits*0.5))
		}
	}
	b.stepInUnits = stepInUnits
}

// quantize returns the residual whose reconstruction contains reading, or exactResidual.
func (b *boundedChannel) quantize(prediction, reading float64) int64 {
	if contains(prediction, b.bound, reading) {
		return 0
	}
	residual := math.RoundToEven((reading - prediction) / b.step)
	if math.Abs(residual) <= maxResidual && contains(b.reconstruct(prediction, int64(residual)), b.bound, reading) {
		return int64(residual)
	}
	return exactResidual
}

func (b *boundedChannel) reconstruct(prediction float64, residual int64) float64 {
	return prediction + float64(float64(residual)*b.step)
}

// groupSize is the number of consecutive channels whose filters are computed together.
const groupSize = 16

// channelGroup is the temporary state of up to groupSize channels in one row.
type channelGroup struct {
	// samples is indexed by a channel's index modulo groupSize.
	samples [groupSize]filterSample
	// updateMask selects the samples from which their filters must learn.
	updateMask uint16
}

// sampleRow holds one row of all channels. Decoding writes values and bounds; encoding has no bounds.
type sampleRow struct {
	qualities []schema.Quality
	values    []schema.Value
	bounds    []float64
}

// codeBoundedSamples codes one row of the bounded channels.
func (l *lane) codeBoundedSamples(group *channelGroup, row *sampleRow) {
	l.history.advance()
	l.codePredictorChanges()
	for first := 0; first < len(l.bounded); first += groupSize {
		end := min(first+groupSize, len(l.bounded))
		predictBase(group.samples[:], l.bounded[first:end], &l.history, first)
		group.updateMask = 0
		for index := first; index < end; index++ {
			if index = l.decodeRegular(group, row, index, end); index < end {
				l.codeBoundedSample(group, row, index)
			}
		}
		updateFilters(group.samples[:], uint32(group.updateMask))
	}
	if l.selector != nil {
		l.selector.recordRow(l.bounded)
	}
}

func (l *lane) codeBoundedSample(group *channelGroup, row *sampleRow, index int) {
	channel := &l.bounded[index]
	quality, value, bound := row.qualities[channel.index], 0.0, channel.bound
	if quality == schema.Good {
		reading := row.values[channel.index].Float()
		value = l.codeReading(group, index, reading)
		if channel.hasGuards {
			value, bound = l.codeGuards(channel, value, bound, reading)
		}
		if !isFinite(value) {
			l.coder.fail(errNotFinite)
		}
	} else {
		l.history.record(index, 0, 0)
	}
	l.checksum.add(math.Float64bits(value))
	l.checksum.add(math.Float64bits(bound) + uint64(quality))
	if l.coder.isDecoding {
		row.values[channel.index], row.bounds[channel.index] = schema.FloatValue(value), bound
	}
}

// codeReading returns the decoded value, and updates the channel's models and history.
func (l *lane) codeReading(group *channelGroup, index int, reading float64) float64 {
	c, channel := &l.coder, &l.bounded[index]
	prediction, change := channel.estimate, float32(0)
	if channel.isFiltering {
		change = channel.filter.predict(&l.history, &group.samples[uint(index)%groupSize])
		prediction += float64(float64(change) * channel.unit)
	}
	var residual, coded int64
	if !c.isDecoding {
		residual = channel.quantize(prediction, reading)
	}
	class, features := l.mixer.predictClass(&channel.scale)
	isRegular := channel.hasEstimate
	if isRegular {
		coded, isRegular = l.residuals.codeResidual(c, class, residual)
	}
	if !isRegular {
		coded = l.residuals.codeEscape(c, channel, residual)
	}
	value := prediction
	if coded != 0 {
		l.correctionCount++
		if value = channel.reconstruct(prediction, coded); coded == exactResidual {
			value = c.codeRawFloat(reading)
		}
	}
	var innovation, estimateError float32
	if !isRegular && channel.isJump(coded) {
		channel.estimate = value
	} else {
		channel.estimate, channel.wasEscape = prediction, !isRegular
		innovation = l.learnResidual(group, uint(index)%groupSize, channel, class, features, coded)
		if l.selector != nil {
			estimateError = float32((reading - channel.estimate) / channel.unit)
		}
	}
	l.history.record(index, change+innovation, innovation)
	if l.selector != nil {
		l.selector.current[index] = newRecordedSample(change+innovation, innovation, estimateError)
	}
	return value
}

// learnResidual moves the channel's estimate from the prediction to the centroid of the residual's
// cell, adapts the models, and returns that move in units.
func (l *lane) learnResidual(group *channelGroup, slot uint, channel *boundedChannel, class int, features scaleFeatures, residual int64) (innovation float32) {
	if residual == 0 && class == 0 {
		channel.scale.update(0)
		return 0
	}
	row, shift := splitClass(class)
	distribution, multiplier := &distributions[row], float32(int32(1)<<shift)
	magnitude, expected := float32(int64(getMagnitude(residual))), float32(distribution.magnitude*multiplier)
	l.mixer.update(features, getGradient(magnitude, expected))
	channel.scale.update(min(magnitude, float32(4*expected)+3))
	if residual != 0 {
		steps := float32((magnitude - distribution.shrinkage[toInt(magnitude > 1)]) * float32(residual>>63|1))
		innovation = float32(steps * channel.stepInUnits)
		channel.estimate += float64(float64(steps) * channel.step)
	}
	switch {
	case channel.isFiltering && (residual != 0 || class >= minLearningClass):
		errorScale := float32(float32(distribution.errorScale*multiplier) * channel.stepInUnits)
		channel.filter.prepareUpdate(&group.samples[slot], innovation, errorScale, distribution.information)
		group.updateMask |= 1 << slot
	case residual != 0:
		l.codeFilterStart(channel)
	}
	return innovation
}

// isJump reports whether an escape is a discontinuity, which the models must not learn from. A
// second escape in a row is a change of scale instead, unless it undoes the first.
func (b *boundedChannel) isJump(residual int64) bool {
	escape, previous, wasEscape := float32(float32(residual)*b.stepInUnits), b.previousEscape, b.wasEscape
	isHuge := getAbsolute(escape) > maxChange || residual == exactResidual
	if !b.hasEstimate || isHuge {
		b.hasEstimate = true
		return true
	}
	b.previousEscape, b.wasEscape = escape, true
	return !wasEscape || float32(4*getAbsolute(escape+previous)) < getAbsolute(escape)
}
