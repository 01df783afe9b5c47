package codec

import (
	"math"
	"slices"
)

// A weight update must have saved updateMargin times its own bits, and its weights are rounded to
// about weightStepFactor standard deviations.
const updateMargin, weightStepFactor = 1, 1.5

// shadowFilter is the device's private filter. It learns from the true readings, and the twin
// receives its rounded weights when that pays.
type shadowFilter struct {
	filter
	// saving estimates the bits that the shadow's weights would have saved since the last update.
	saving float32
}

// forwardModel holds the contexts of weight updates.
type forwardModel struct {
	hasUpdate bitModel
	exponent  [16]bitModel
	steps     integerModel
}

// follow copies f after it has started or changed.
func (s *shadowFilter) follow(f *filter) {
	s.filter = *f
	s.numbers = slices.Clone(f.numbers)
}

func (s *shadowFilter) learn(inputs *inputVector, change, sharedError, errorScale, information float32) {
	ownError := change - dotProduct(s.numbers[:roundUpToVector(s.getInputCount())], inputs[:])
	variance := float32(errorScale * errorScale)
	getBits := func(e float32) float32 { return getLog2(float32(9*variance) + float32(e*e)) }
	s.saving = max(0, s.saving+float32(float32(5*(getBits(sharedError)-getBits(ownError)))*min(1, float32(2*information))))
	s.adapt(inputs, ownError, errorScale, 1)
}

// roundWeights rounds one weight at a time, and lets the others make up for the rounding error.
func (s *shadowFilter) roundWeights(shared []float32) (exponent int, steps []int64, bitCount float32) {
	least := float32(1)
	for index := range s.getInputCount() {
		least = min(least, *s.getVariance(index))
	}
	exponent = int(min(max(float32(-0.5*getLog2(float32(least*(weightStepFactor*weightStepFactor))))+0.5, 0), 15))
	step, numbers := getExp2(float32(-exponent)), slices.Clone(s.numbers)
	bitCount = 6
	for index := range s.getInputCount() {
		count := float32(math.RoundToEven(float64((numbers[index] - shared[index]) / step)))
		var inputs inputVector
		inputs[index] = 1
		updateFilter(numbers, &inputs, s.getInputCount(), &observation{shared[index] + float32(count*step) - numbers[index], 1e-12, 1, 1})
		steps, bitCount = append(steps, int64(count)), bitCount+1.2+float32(1.7*getLog2(1+getAbsolute(count)))
	}
	return exponent, steps, bitCount
}

func (l *lane) codeWeightUpdates() {
	c, model := &l.coder, &l.forward
	for index := range l.bounded {
		if !l.bounded[index].isFiltering {
			continue
		}
		f := &l.bounded[index].filter
		exponent, steps, isUpdated := 0, []int64(nil), false
		if !c.isDecoding {
			if shadow := &l.selector.shadows[index]; shadow.saving > float32(f.getInputCount()) {
				var bitCount float32
				exponent, steps, bitCount = shadow.roundWeights(f.numbers)
				if isUpdated = shadow.saving > float32(bitCount*updateMargin); isUpdated {
					shadow.saving = 0
				}
			}
		}
		if !c.codeFlag(&model.hasUpdate, isUpdated) {
			continue
		}
		step := getExp2(float32(-c.codeSymbol(model.exponent[:], exponent)))
		for slot, count := range resize(steps, f.getInputCount()) {
			f.numbers[slot] += float32(float32(c.codeInteger(&model.steps, count)) * step)
		}
	}
}
