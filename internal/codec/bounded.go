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
)

// boundedChannel is the state of a Float channel with a positive bound.
type boundedChannel struct {
	// estimate is the previous reading as both ends know it.
	estimate float64
	// unit is the step at the nominal bound. Predictors work in units, so they outlast a level.
	unit        float64
	bound, step float64
	// guardedValue is the previous decoded value, if the channel had guards then.
	guardedValue float64
	// magnitude is the recent mean of the absolute residual, in steps.
	magnitude float32
	index     uint16
	hasGuards bool
	predictor predictor
}

func getStep(bound float64) float64 { return min(float64(bound*(2*stepMargin)), maxStep) }

func newBoundedChannel(index int, bound float64) boundedChannel {
	return boundedChannel{index: uint16(index), unit: getStep(bound), magnitude: 1}
}

func (b *boundedChannel) setBound(bound float64) { b.bound, b.step = bound, getStep(bound) }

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

// toUnits converts a difference of values to a predictor input. A jump beyond maxChange is 0.
func (b *boundedChannel) toUnits(difference float64) float32 {
	if change := difference / b.unit; math.Abs(change) <= maxChange {
		return float32(change)
	}
	return 0
}

// codeBoundedSamples codes one row of the bounded channels. It writes values and bounds when decoding.
func (l *lane) codeBoundedSamples(qualities []schema.Quality, values []schema.Value, bounds []float64) {
	l.codePredictorChanges()
	changes := l.history.advance()
	for index := range l.bounded {
		channel := &l.bounded[index]
		quality, value, bound := qualities[channel.index], 0.0, channel.bound
		if quality == schema.Good {
			reading := values[channel.index].Float()
			value, changes[index] = l.codeReading(index, reading)
			if channel.hasGuards {
				value, bound = l.codeGuards(channel, value, bound, reading)
			}
			if !isFinite(value) {
				l.coder.fail(errNotFinite)
			}
		}
		l.checksum.add(math.Float64bits(value))
		l.checksum.add(math.Float64bits(bound) + uint64(quality))
		if l.coder.isDecoding {
			values[channel.index], bounds[channel.index] = schema.FloatValue(value), bound
		}
	}
}

// codeReading returns the reconstructed value and its change from the previous one, in units.
func (l *lane) codeReading(index int, reading float64) (float64, float32) {
	c, channel := &l.coder, &l.bounded[index]
	var inputs [inputCount]float32
	predictedChange := channel.predictor.predictChange(&l.history, index, &inputs)
	value := channel.estimate + float64(float64(predictedChange)*channel.unit)
	var residual int64
	if !c.isDecoding {
		residual = channel.quantize(value, reading)
	}
	residual = l.residuals.codeResidual(c, channel.magnitude, residual)
	if residual == exactResidual {
		value = c.codeRawFloat(reading)
	} else {
		value = channel.reconstruct(value, residual)
	}
	l.correctionCount += uint64(toInt(residual != 0))
	change := channel.toUnits(value - channel.estimate)
	channel.predictor.adaptWeights(&inputs, change-predictedChange)
	channel.magnitude = updateMagnitude(channel.magnitude, residual)
	channel.estimate = value
	return value, change
}
