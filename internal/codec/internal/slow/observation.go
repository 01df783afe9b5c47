package slow

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// observation is what a residual tells about the error of a prediction.
type observation struct {
	// innovation is the error's expected value.
	innovation float32
	// variance is the predicted one, and precision its inverse. revealed is the share of it that the residual has
	// removed, and information the mean of that share over all residuals.
	variance, precision, revealed, information float32
}

// set takes the residual coded, and the class and the variance that were predicted for it.
func (o *observation) set(class int, coded int64, stepInUnits, variance float32) {
	distribution := residual.GetDistribution(class)
	o.innovation, o.variance, o.precision = 0, variance, 1/variance
	o.revealed, o.information = revealedShares[class][numeric.ToInt(coded != 0)], distribution.Information
	if coded != 0 {
		o.innovation = float32(distribution.GetCentroid(coded) * stepInUnits)
	}
}

// getClassVariance returns the variance of the errors of class, in squared steps.
func getClassVariance(class int) float32 {
	distribution := residual.GetDistribution(class)
	scale := distribution.ErrorScale
	return float32(scale * scale)
}

// revealedShares holds observation.revealed by class, for a residual that is 0 and for one that is not. The formulas
// approximate the variance of a normal distribution within the middle cell, and within the others.
var revealedShares = func() (shares [residual.MaxClass + 1][2]float32) {
	for class := range shares {
		variance := float64(getClassVariance(class))
		shares[class][0] = float32(1 - 1/math.Sqrt(1+float64(variance*(5+float64(144*variance)))))
		shares[class][1] = float32(1 - 1/(5+float64(12*variance)))
	}
	return shares
}()

// classByVariance has 2^entryBits entries for each of octaveCount octaves of variance, from firstOctave on.
const entryBits, firstOctave, octaveCount = 3, -8, 52

var classByVariance = func() (classes [octaveCount << entryBits]uint8) {
	class := 0
	for entry := range classes {
		variance := numeric.GetExp2(firstOctave + float32((float32(entry)+0.5)/(1<<entryBits)))
		for class < residual.MaxClass && getClassVariance(class)+getClassVariance(class+1) < variance+variance {
			class++
		}
		classes[entry] = uint8(class)
	}
	return classes
}()

// findClass returns the class of an error whose variance is in squared steps.
func findClass(variance float32) int {
	const fractionBits, exponentBias = 23, 127
	entry := int(math.Float32bits(variance)>>(fractionBits-entryBits)) - (exponentBias+firstOctave)<<entryBits
	return int(classByVariance[min(max(entry, 0), len(classByVariance)-1)])
}
