package adaptive

import (
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// This file defines the filters' vector arithmetic. filter_kernels_amd64.s performs the same
// IEEE 754 operations in the same order, so the results are identical.
//
// One filter's update is a chain of about 100 cycles of dependent operations. Each function
// therefore takes one stage of several filters, which the CPU overlaps. Bit i of mask selects samples[i].

// filterSample is one sample on its way through a filter. The fields are in the order of the stages.
type filterSample struct {
	inputs inputVector
	// baseChange is the part of the prediction that comes from the base inputs.
	baseChange float32
	filter     *filter
	observation
	// gain is the covariance times inputs. leverage and squaredGain are its dot products with inputs and itself.
	gain                  inputVector
	leverage, squaredGain float32
	// The weights move by gain times weightFactor. The covariance loses the outer product of gain times gainFactor.
	weightFactor, gainFactor float32
}

// predictBaseGeneric sets the base inputs and baseChange of one sample per channel, and clears the extra inputs.
// channels[0] is the lane's bounded channel at index first.
func predictBaseGeneric(samples []filterSample, channels []boundedChannel, h *history, first int) {
	for index := range channels {
		own := h.numbers[first+index:]
		x, w := &samples[index].inputs, (*numeric.Vector)(channels[index].filter.numbers)
		*x = inputVector{own[(deviationRow+1)*h.width]}
		for lag := 1; lag < baseInputCount; lag++ {
			x[lag] = own[(changeRow+lag)*h.width]
		}
		samples[index].baseChange = (float32(w[0]*x[0]) + float32(w[1]*x[1]) +
			(float32(w[2]*x[2]) + float32(w[3]*x[3]))) +
			(float32(w[4]*x[4]) + float32(w[5]*x[5]) + (float32(w[6]*x[6]) + float32(w[7]*x[7])))
	}
}

// computeGainsGeneric sets gain, leverage and squaredGain.
func computeGainsGeneric(samples []filterSample, mask uint32) {
	for ; mask != 0; mask &= mask - 1 {
		s := &samples[bits.TrailingZeros32(mask)]
		inputCount := s.filter.getInputCount()
		width := numeric.RoundUpToVector(inputCount)
		gain, rows := s.gain[:width], s.filter.numbers[width:]
		clear(gain)
		for first := 0; first < inputCount; first += numeric.VectorLength {
			length, end := first+numeric.VectorLength, min(first+numeric.VectorLength, inputCount)
			for index := first; index < end; index++ {
				row := rows[(index-first)*length:]
				for start := 0; start < first; start += numeric.VectorLength {
					gain[index] += numeric.DotProductGeneric(row[start:][:numeric.VectorLength], s.inputs[start:])
				}
			}
			for index := first; index < end; index, rows = index+1, rows[length:] {
				numeric.SubtractScaledGeneric(gain[:length], rows, -s.inputs[index])
			}
		}
		s.leverage, s.squaredGain = numeric.DotProductGeneric(gain, s.inputs[:]), numeric.DotProductGeneric(gain, gain)
	}
}

// applyGainsGeneric updates the weights and the covariance. It overwrites gain.
func applyGainsGeneric(samples []filterSample, mask uint32) {
	for ; mask != 0; mask &= mask - 1 {
		s := &samples[bits.TrailingZeros32(mask)]
		inputCount := s.filter.getInputCount()
		width := numeric.RoundUpToVector(inputCount)
		gain, rows := s.gain[:width], s.filter.numbers[width:]
		numeric.SubtractScaledGeneric(s.filter.numbers[:width], gain, -s.weightFactor)
		for index := range gain {
			gain[index] = float32(gain[index] * s.gainFactor)
		}
		for index := range inputCount {
			row := rows[:numeric.RoundUpToVector(index+1)]
			for column, element := range gain[:len(row)] {
				row[column] = float32((row[column] - float32(element*gain[index])) * s.growth)
			}
			rows = rows[len(row):]
		}
	}
}
