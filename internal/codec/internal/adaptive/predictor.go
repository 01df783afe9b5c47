// Package adaptive is the predictor that needs no history: one recursive least squares filter per
// channel, which both ends adapt and whose inputs the device chooses. Frames of version 1 depend on
// every number that a decoder computes here.
package adaptive

import (
	"math"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// minLearningClass expects a correction every 32 samples. Below it, a suppressed sample tells a
// filter too little to pay for an update.
const minLearningClass = 20

// Predictor codes the bounded channels of a lane. A row is StartRow, then CodeSample or SkipSample
// for each channel, then FinishGroup.
type Predictor struct {
	channels []boundedChannel
	// These back the slices of all filters.
	filterNumbers []float32
	filterInputs  []input
	filterIndexes []indexGroup
	// selector chooses predictors. It is nil in a decoder.
	selector *selector
	// initialWeight is the weight of the deviation in a new filter.
	initialWeight float32

	history    history
	mixer      scaleMixer
	predictors predictorModel
	residuals  residual.Model
}

// boundedChannel is the state of a Float channel with a positive bound.
type boundedChannel struct {
	residual.Quantizer
	// estimate is the expected value of the previous reading, given what both ends know. It is
	// usually closer to that reading than the decoded value was.
	estimate float64
	escapes  residual.Escapes
	scale    scale
	// isFiltering selects filter as the predictor. Otherwise the predictor holds the estimate.
	isFiltering bool
	// needsNeighbours marks a filter that has started, until it gets its neighbours as inputs.
	needsNeighbours bool
	filter          filter
}

// Allocate prepares a zero Predictor for StartSegment. It touches all of its memory and leaves no
// garbage: when a fleet starts, every page fault would delay the first frames.
func (p *Predictor) Allocate(quantizers []residual.Quantizer) {
	p.channels = make([]boundedChannel, len(quantizers))
	for index, quantizer := range quantizers {
		p.channels[index] = boundedChannel{Quantizer: quantizer, scale: newScale()}
	}
	p.residuals = residual.NewModel()
	p.history = newHistory(len(quantizers))
	clear(p.history.storage)
	p.mixer = newScaleMixer(len(quantizers))
	p.allocateFilters()
}

// StartSegment derives from identity the rows at which inputs can change.
func (p *Predictor) StartSegment(identity uint64) {
	p.predictors.phase = uint8(identity % changeInterval)
}

// EnableSelection lets an encoder leave the hold predictor and choose inputs.
func (p *Predictor) EnableSelection(identity uint64) {
	p.selector = newSelector(len(p.channels), identity)
}

// SetQuantizers changes the bounds.
func (p *Predictor) SetQuantizers(quantizers []residual.Quantizer) {
	for index := range quantizers {
		channel, quantizer := &p.channels[index], &quantizers[index]
		if quantizer.Bound == channel.Bound {
			continue
		}
		if p.selector != nil && quantizer.Bound > max(channel.Bound, quantizer.Unit/2/residual.StepMargin) {
			p.selector.wideningStart = p.selector.rowCount
		}
		if quantizer.StepInUnits != channel.StepInUnits && channel.escapes.HasSample {
			// Part of the prediction error is quantization noise, which scales with the step.
			channel.scale.multiply(float32(math.Sqrt(float64(channel.StepInUnits / quantizer.StepInUnits))))
			if channel.isFiltering {
				channel.filter.errorScale = max(channel.filter.errorScale, float32(quantizer.StepInUnits*0.5))
			}
		}
		channel.Quantizer = *quantizer
	}
}

// Prefetch requests what the first row needs all at once. A site's lanes take turns, so none of it
// is cached, and waiting for one miss after the other would take longer than the coding.
func (p *Predictor) Prefetch() {
	prefetch.LoadSlice(p.channels)
	prefetch.LoadSlice(p.filterIndexes)
	p.history.prefetchRows()
	if p.selector != nil {
		prefetch.LoadSlice(p.selector.current)
	}
	// The covariances are most of the state. codeSamples requests those that it needs, and goes on meanwhile.
	for index := range p.channels {
		prefetch.LoadSlice(p.channels[index].filter.numbers[:2*numeric.VectorLength])
	}
}

// groupSize is the number of consecutive channels whose filters are computed together.
const groupSize = 16

// Group is the temporary state of up to groupSize channels in one row. The zero value is empty.
type Group struct {
	// samples is indexed by a channel's index modulo groupSize.
	samples [groupSize]filterSample
	// end is the index after the group's last channel, or 0 if it is empty.
	end int
	// updateMask selects the samples from which their filters must learn.
	updateMask uint16
	// isUncached holds in a frame's first row.
	isUncached bool
	// hasOverlap holds for a whole frame. In an encoder, plan then holds a proposed residual for each channel.
	hasOverlap bool
	plan       []int32
}

// StartRow precedes a row's samples. With addsNeighbours, new filters can get inputs without the device's choice.
func (p *Predictor) StartRow(c *entropy.Coder, addsNeighbours bool) {
	if len(p.channels) == 0 {
		return
	}
	if p.selector != nil {
		p.selector.startRow(p.channels)
	}
	p.history.advance()
	p.codePredictorChanges(c, addsNeighbours)
}

// FinishGroup lets the filters learn from the samples since the last call.
func (g *Group) FinishGroup() {
	if g.updateMask != 0 {
		updateFilters(g.samples[:], uint32(g.updateMask))
	}
	g.end, g.updateMask = 0, 0
}

// SkipSample records that the channel at index has no number in this row. CodeSample may still follow.
func (p *Predictor) SkipSample(index int) { p.history.record(index, 0, 0) }

// removeSkippedSample follows a row in which the channel at index had no number. Its base inputs
// in the next row are then its own last samples, however many rows lie between them.
func (p *Predictor) removeSkippedSample(index int) {
	h := &p.history
	for lag := range baseInputCount - 1 {
		h.numbers[h.getIndex(newInput(changeSeries, index, lag))] = h.getNumber(newInput(changeSeries, index, lag+1))
	}
	h.numbers[h.getIndex(newInput(deviationSeries, index, 0))] = h.getNumber(newInput(deviationSeries, index, 1))
}

// CodeSample returns the decoded value of reading, and whether it needed a correction. Between
// calls of FinishGroup, index ascends.
func (p *Predictor) CodeSample(c *entropy.Coder, group *Group, index int, reading float64) (float64, bool) {
	if index >= group.end {
		p.startGroup(group, index&^(groupSize-1))
	}
	values := []float64{0}
	correctionCount := p.codeSamples(c, group, index, []float64{reading}, values)
	return values[0], correctionCount > 0
}

// startGroup finishes the previous group, and starts that of the channels from the index first on.
func (p *Predictor) startGroup(group *Group, first int) {
	group.FinishGroup()
	group.end = min(first+groupSize, len(p.channels))
	predictBase(group.samples[:], p.channels[first:group.end], &p.history, first)
}

// codeSamples codes the readings other than NaN, of the group's channels from the index first on. It returns the number
// that needed a correction. The loop is one function because Go saves every live register at a call.
func (p *Predictor) codeSamples(
	c *entropy.Coder, group *Group, first int, readings, values []float64,
) (correctionCount int) {
	for offset, reading := range readings {
		if math.IsNaN(reading) {
			continue
		}
		index := first + offset
		channel, slot := &p.channels[index], uint(index)%groupSize
		sample := &group.samples[slot]
		value, change := channel.estimate, float32(0)
		if channel.isFiltering {
			change = channel.filter.predict(&p.history, sample)
			value += float64(float64(change) * channel.Unit)
		}
		channel.estimate = value
		var coded int64
		var overlap residual.Overlap
		if group.hasOverlap {
			overlap = channel.getOverlap()
		}
		if !c.IsDecoding && overlap > 0 {
			coded = overlap.Quantize(&channel.Quantizer, value, reading, int64(group.plan[index]))
		} else if !c.IsDecoding {
			coded = channel.Quantize(value, reading)
		}
		class, features := 0, scaleFeatures{}
		if !channel.scale.isIdle() {
			medium := channel.scale.getMediumLog()
			features = p.mixer.getFeatures(&channel.scale, medium)
			class = p.mixer.predictClass(medium, features)
		}
		coded, isJump := p.residuals.CodeSample(c, &channel.escapes, class, coded, channel.StepInUnits)
		distribution := residual.GetDistribution(class)
		var innovation, limitedMagnitude float32
		gradient := distribution.ZeroGradient
		if coded != 0 {
			correctionCount++
			value, innovation = channel.correct(c, distribution, overlap, coded, isJump, reading)
			magnitude := float32(int64(numeric.GetMagnitude(coded)))
			gradient = residual.GetGradient(magnitude, distribution.Magnitude)
			limitedMagnitude = min(magnitude, float32(4*distribution.Magnitude)+3)
		}
		values[offset] = value
		p.history.record(index, change+innovation, innovation)
		if p.selector != nil {
			estimateError := channel.getError(reading, isJump)
			p.selector.current[index] = newRecordedSample(change+innovation, innovation, estimateError)
		}
		if isJump {
			continue
		}
		channel.scale.update(limitedMagnitude)
		if coded == 0 && class == 0 {
			continue
		}
		p.mixer.update(features, gradient)
		if channel.isFiltering && (class >= minLearningClass || coded != 0) {
			errorScale := float32(distribution.ErrorScale * channel.StepInUnits)
			channel.filter.prepareUpdate(sample, innovation, errorScale, distribution.Information)
			if group.isUncached {
				prefetch.LoadSlice(channel.filter.numbers)
			}
			group.updateMask |= 1 << slot
		} else if coded != 0 {
			p.codeFilterStart(c, channel)
		}
	}
	return correctionCount
}

// correct follows a residual coded other than 0. It moves the estimate from the prediction to the centroid of that
// cell, or after a jump to the value. It returns the decoded value, and the move to a centroid in units.
func (b *boundedChannel) correct(
	c *entropy.Coder, d *residual.Distribution, overlap residual.Overlap, coded int64, isJump bool, reading float64,
) (value float64, innovation float32) {
	if coded == residual.Exact {
		value = c.CodeRawFloat(reading)
	} else {
		value = b.estimate + float64(overlap.GetSteps(coded)*b.Step)
	}
	if isJump {
		b.estimate = value
		return value, 0
	}
	steps := overlap.GetCentroid(d, coded)
	b.estimate += float64(float64(steps) * b.Step)
	return value, float32(steps * b.StepInUnits)
}

// getError returns the distance from the estimate to reading in units, or 0 after a jump.
func (b *boundedChannel) getError(reading float64, isJump bool) float32 {
	if isJump {
		return 0
	}
	return float32((reading - b.estimate) / b.Unit)
}

// GetEstimate returns the expected value of the last reading of the channel at index, and whether it had one.
func (p *Predictor) GetEstimate(index int) (float64, bool) {
	return p.channels[index].estimate, p.channels[index].escapes.HasSample
}

// GetChange returns, in units, the channel's change lag rows before the last row. lag is at most 16.
func (p *Predictor) GetChange(index, lag int) float32 {
	return p.history.getRow(changeSeries, lag)[index]
}

// GetDeviation returns the distance of the channel's estimate from its recent mean, in units.
func (p *Predictor) GetDeviation(index int) float32 {
	return p.history.getRow(deviationSeries, 0)[index] / deviationGain
}

// GetMagnitude returns the mean magnitude of the channel's recent residuals, in steps.
func (p *Predictor) GetMagnitude(index int) float32 { return p.channels[index].scale.medium }

// Resume continues the channel at index after another predictor has coded some of its rows. The
// arguments have the meaning of the Get methods' results.
func (p *Predictor) Resume(index int, estimate float64, deviation, magnitude float32, getChange func(lag int) float32) {
	channel := &p.channels[index]
	channel.estimate, channel.escapes.HasSample = estimate, true
	channel.scale = scale{fast: magnitude, medium: magnitude, slow: magnitude}
	channel.scale.multiply(1)
	p.history.getRow(deviationSeries, 0)[index] = float32(deviation * deviationGain)
	for lag := range maxLag {
		p.history.getRow(changeSeries, lag)[index] = getChange(lag)
	}
}
