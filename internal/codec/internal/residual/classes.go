package residual

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
)

// A residual's expected magnitude, in steps, is quantized to a class: a quarter of an octave.
const (
	// MinMagnitude is the magnitude of class 0.
	MinMagnitude     = 1.0 / 1024
	classesPerOctave = 4
	// Classes from directClassCount on expect at least 4 steps. They send low bits raw, and share
	// the last classesPerOctave distributions.
	directClassCount  = 12 * classesPerOctave
	distributionCount = directClassCount + classesPerOctave
	// digitModelCount is the number of unary digits with their own probability.
	digitModelCount = 8
	// priorCount is the number of observations that a digit's initial probability is worth.
	priorCount = 150
	MaxClass   = 30 * classesPerOctave
	// classOffset is the number of octaves from MinMagnitude to 1.
	classOffset = 10
)

// Distribution describes the prediction error of one class, in steps. It assumes Student's t
// distribution with 9 degrees of freedom.
type Distribution struct {
	// Magnitude is the residual's mean absolute value, and ErrorScale the error's standard deviation.
	Magnitude, ErrorScale float32
	// Information is the share of the error's variance that the residual reveals.
	Information float32
	// Shrinkage is how much closer to 0 than its cell's centre the error is on average, for a
	// magnitude of 1 and for larger ones.
	Shrinkage [2]float32
	// ZeroGradient is the result of GetGradient for a residual of 0.
	ZeroGradient float32
	// digitLimit is the number of unary digits from which a residual is an escape.
	digitLimit uint8
}

var distributions, initialDigitModels = computeDistributions()

// cell holds the probability of a magnitude, and the absolute error integrated over it.
type cell struct{ probability, moment float64 }

// integrateCells returns the distribution of floor(abs(error)+rounding), and its mean.
func integrateCells(scale, rounding float64) (cells [64]cell, mean float64) {
	const pointsPerStep = 32
	total := 0.0
	for point := range min(int(float64(scale*10))+3, len(cells)-1) * pointsPerStep {
		position := float64((float64(point) + 0.5) / pointsPerStep)
		ratio := position / float64(3*scale)
		base := 1 / (1 + float64(ratio*ratio))
		square := float64(base * base)
		density := float64(float64(square*square) * base)
		target := &cells[int(position+rounding)]
		target.probability += density
		target.moment += float64(density * position)
		total += density
	}
	for magnitude := range cells {
		cells[magnitude] = cell{cells[magnitude].probability / total, cells[magnitude].moment / total}
		mean += float64(cells[magnitude].probability * float64(magnitude))
	}
	return cells, mean
}

// computeDistributions fits the scale of each class's distribution to its mean magnitude.
func computeDistributions() (
	table [distributionCount]Distribution, models [distributionCount][digitModelCount]entropy.BitModel,
) {
	scale := 0.1
	for row := range table {
		magnitude := math.Float32frombits(math.Float32bits(MinMagnitude) + uint32(2*row+1)<<20)
		target, rounding := float64(magnitude), 0.5
		if row >= directClassCount {
			target, rounding = float64(target*0.5)-0.5, 0
		}
		cells, mean := integrateCells(scale, rounding)
		for range 4 {
			// A Newton step: the mean grows with between the first and the seventh power of the scale.
			scale = float64(scale * (1 + (target/mean-1)/(1+0.6/(float64(target*2)+0.1))))
			cells, mean = integrateCells(scale, rounding)
		}
		table[row] = newDistribution(magnitude, scale, &cells)
		if row >= directClassCount {
			table[row].ErrorScale, table[row].Information = float32(magnitude*1.3), 1
		}
		table[row].digitLimit = uint8(float64(target*6) + 5)
		models[row] = newDigitModels(&cells)
	}
	return table, models
}

// newDigitModels trusts the distribution less for a digit that is rarely reached, because real
// errors differ most in their tails.
func newDigitModels(cells *[64]cell) (models [digitModelCount]entropy.BitModel) {
	remaining := 1.0
	for digit := range models {
		probability := 0.2
		if remaining >= 1e-4 {
			probability = 1 - cells[digit].probability/remaining
		}
		if digit > 0 {
			probability = max(probability, 1.0/32)
		}
		models[digit] = entropy.NewBitModel(min(probability, 0.99), int32(priorCount*min(1, float64(remaining*4)+0.05)))
		remaining -= cells[digit].probability
	}
	return models
}

func newDistribution(magnitude float32, scale float64, cells *[64]cell) Distribution {
	variance := float64(float64(scale*scale) * (9.0 / 7))
	result, revealed := Distribution{Magnitude: magnitude, ErrorScale: float32(math.Sqrt(variance))}, 0.0
	for index, cell := range cells[1:] {
		if cell.probability > 0 {
			centroid := cell.moment / cell.probability
			revealed += float64(cell.moment * centroid)
			if index < len(result.Shrinkage) {
				result.Shrinkage[index] = float32(float64(index+1) - centroid)
			}
		}
	}
	result.Information = float32(min(1, revealed/variance))
	return result
}

// ToClass converts the log2 of an expected magnitude to a class.
func ToClass(logMagnitude float32) int {
	// The comparisons also catch a NaN, whose conversion to an integer depends on the CPU.
	if position := float32((logMagnitude + classOffset) * classesPerOctave); position >= MaxClass {
		return MaxClass
	} else if position > 0 {
		return int(position)
	}
	return 0
}

// GetGradient approximates the log-likelihood's derivative by the predicted log magnitude.
func GetGradient(magnitude, expected float32) float32 {
	gradient := (magnitude - expected) / (expected + 0.5)
	if gradient > 2 {
		return 2
	}
	return gradient
}
