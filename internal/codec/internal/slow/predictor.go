// Package slow is the predictor of lanes that are sampled at about 1 Hz or less. Those are most of a fleet's streams,
// so its state is small. docs/format/predictors.md has the design, and journal/decisions/slow-predictor.md the
// measurements behind the constants. Stored frames depend on every number that a decoder computes here.
//
// A channel's change is the sum of three parts: the output of a filter, if it has one; its response to the lane's
// common factors; and a random walk of its own. Changes are in units, the steps at the nominal bound.
package slow

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// MinInterval is the shortest declared interval of a slow channel.
	MinInterval = 500 * time.Millisecond
	// minWideChannelCount is the width from which a lane gains more from factors than its fast channels would lose.
	minWideChannelCount = 256
	// noiseVariance is that of a sensor's white noise, in squared units. It is a fifth of the bound.
	noiseVariance = 0.01
	// cellVariance is that of a reading within its quantizer's cell, in squared steps.
	cellVariance = 1.0 / 12
)

// FitsLane reports whether a lane with channels should use a Predictor: all are slow, or most of a wide lane's.
func FitsLane(channels []schema.Channel) bool {
	slowCount := 0
	for index := range channels {
		slowCount += numeric.ToInt(channels[index].Interval >= MinInterval)
	}
	return 2*slowCount > len(channels) && (slowCount == len(channels) || len(channels) >= minWideChannelCount)
}

// Predictor codes the bounded channels of a lane.
type Predictor struct {
	channels []channel
	// filters holds those of the channels that have one.
	filters []filter
	// factorVariances holds the expected square of each factor in the next scan.
	factorVariances numeric.Vector
	excess          laneExcess
	// selector chooses inputs. It is nil in a decoder.
	selector  *selector
	changes   changeModel
	residuals residual.Model
}

// channel is the state of a Float channel with a positive bound.
type channel struct {
	// estimate is the expected value of the previous reading, in the channel's own unit. variance is that of its error.
	estimate float64
	variance float32
	series   series
	// loadings holds the channel's response to each factor, and loadingVariance the variance of their errors.
	loadings        numeric.Vector
	loadingVariance float32
	walk            walk
	escapes         residual.Escapes
	hasFilter       bool
}

// New returns the Predictor of a segment's start.
func New(channelCount int) *Predictor {
	p := &Predictor{channels: make([]channel, channelCount), residuals: residual.NewModel()}
	entropy.InitializeRare(&p.changes.hasChanges)
	for index := range p.channels {
		p.channels[index] = channel{
			loadings: getInitialLoadings(index), loadingVariance: maxLoadingVariance, walk: walk{level: initialLevel},
		}
	}
	for index := range p.factorVariances {
		p.factorVariances[index] = 1
	}
	return p
}

// EnableSelection lets an encoder choose inputs. identity spreads the searches of a site's lanes over time.
func (p *Predictor) EnableSelection(identity uint64) {
	p.selector = newSelector(len(p.channels), identity, devicePolicy)
}

// Prefetch requests the first channels. The CPU streams the others while it codes those.
func (p *Predictor) Prefetch() {
	const channelCount, filterCount = 16, 4
	prefetch.LoadSlice(p.channels[:min(len(p.channels), channelCount)])
	prefetch.LoadSlice(p.filters[:min(len(p.filters), filterCount)])
}

// MoveEstimate is for fault tests.
func (p *Predictor) MoveEstimate(index int, distance float64) { p.channels[index].estimate += distance }

// Code codes samples, and returns the number that needed a correction. The rest of a scan counts as a scan of its own.
func (p *Predictor) Code(c *entropy.Coder, samples *residual.Samples) (correctionCount int) {
	factors, width := factorFilters.Get().(*factorFilter), len(p.channels)
	defer factorFilters.Put(factors)
	for scan := 0; scan < samples.ScanCount && c.Err() == nil; scan++ {
		p.codeChanges(c, samples.Quantizers)
		factors.startScan(&p.factorVariances, width)
		filters, values := p.filters, samples.Values[scan*width:][:width]
		for index, reading := range samples.Readings[scan*width:][:width] {
			var own *filter
			if p.channels[index].hasFilter {
				own, filters = &filters[0], filters[1:]
			}
			if !math.IsNaN(reading) {
				value, isCorrection := p.codeSample(c, factors, index, own, &samples.Quantizers[index], reading)
				values[index] = value
				correctionCount += numeric.ToInt(isCorrection)
			}
		}
		p.excess.finishScan(width)
		factors.finishScan(p, samples.Quantizers)
	}
	return correctionCount
}

// codeSample returns the decoded value of reading, and whether it needed a correction. own is nil or the filter of the
// channel at index.
func (p *Predictor) codeSample(
	c *entropy.Coder, factors *factorFilter, index int, own *filter, quantizer *residual.Quantizer, reading float64,
) (value float64, isCorrection bool) {
	ch := &p.channels[index]
	var common, output projection
	factors.projectLoadings(&ch.loadings, &common)
	if own != nil {
		own.predict(p.channels, &output)
	}
	change := limitChange(output.mean + common.mean)
	value = ch.estimate + float64(float64(change)*quantizer.Unit)
	squaredStep, walkVariance := float32(quantizer.StepInUnits*quantizer.StepInUnits), ch.walk.getVariance(&p.excess)
	ownVariance, noise := ch.variance+walkVariance, float32(limitAbove(squaredStep, 1)*noiseVariance)
	variance := ownVariance + common.variance + noise
	class := findClass(variance / squaredStep)

	var coded int64
	if !c.IsDecoding {
		coded = quantizer.Quantize(value, reading)
	}
	coded, isJump := p.residuals.CodeSample(c, &ch.escapes, class, coded, quantizer.StepInUnits)
	if coded == residual.Exact {
		value = c.CodeRawFloat(reading)
	} else if coded != 0 {
		value = quantizer.Reconstruct(value, coded)
	}
	if isJump {
		ch.estimate, ch.variance = value, float32(squaredStep*cellVariance)
		if ch.escapes.WasEscape {
			ch.walk.addJump()
		}
		return value, coded != 0
	}

	var o observation
	o.set(class, coded, quantizer.StepInUnits, variance)
	if p.excess.surprise += ch.walk.learn(&o, walkVariance); coded != 0 {
		p.excess.learn(len(p.channels))
	}
	if own != nil {
		own.learn(&output, &o)
	}
	ch.variance = factors.addSample(index, &o, &common, ownVariance)
	if p.selector != nil {
		p.selector.recordSample(index, &o, change, common.mean, float32((reading-ch.estimate)/quantizer.Unit))
	}
	// The noise is no part of the next reading.
	change = limitChange(change + o.innovation - float32(float32(o.innovation*noise)*o.precision))
	ch.estimate += float64(float64(change) * quantizer.Unit)
	ch.series.add(change, limitChange(o.innovation))
	return value, coded != 0
}

// limitChange keeps the predictor's products finite and normal. It replaces NaN too with 0.
func limitChange(change float32) float32 {
	if !numeric.IsWithin(change, residual.MaxChange) {
		return 0
	}
	return numeric.FlushToZero(change)
}
