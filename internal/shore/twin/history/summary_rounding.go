package history

import (
	"math"

	"twinsync.example/twinsync/internal/base/circular"
)

const (
	// quantumShift makes a rounded Summary's quantum at most a 64th of its narrowest bound.
	quantumShift = 6
	// maxQuantumCount keeps a multiple of a quantum, and the difference of two, exact.
	maxQuantumCount = 1 << 50
	// A quantum lies between 2^-maxQuantumExponent and its inverse, so that no scaled square underflows.
	maxQuantumExponent = 127
)

// getQuantum returns the power of two of which a rounded Summary's values are multiples, or 0.
func (s *Summary) getQuantum() float64 {
	if s.flags&summaryIsRounded == 0 {
		return 0
	}
	return math.Float64frombits(uint64(1023+int(s.quantumExponent)) << 52)
}

// getSumQuantum returns the quantum of a scaled sum with weight, whose mean it moves by at most half of quantum.
func getSumQuantum(quantum, weight float64) float64 {
	const mantissaMask = 1<<52 - 1
	return float64(quantum*sumScale) * math.Float64frombits(math.Float64bits(weight)&^mantissaMask)
}

func roundToQuantum(number, quantum float64) float64 {
	if quantum == 0 {
		return number
	}
	return float64(math.RoundToEven(number/quantum)*quantum) + 0 // The addition removes the sign of a zero.
}

// round shortens the encoding of s to a third. Its bounds grow by the quantum, which covers what any statistic moves.
// It
// leaves alone a Summary that has an exact value, several at its last time, or directions that it has unwrapped.
func (s *Summary) round() {
	r := &s.run
	minBound := r.minBound
	if boundary, found := s.getBoundary(); found {
		minBound = min(minBound, boundary.Bound)
	}
	_, exponent := math.Frexp(minBound)
	exponent -= 1 + quantumShift
	quantum := math.Ldexp(1, exponent)
	magnitude := max(-r.minimum, r.maximum, math.Abs(s.boundaryValue), math.Abs(r.resetSum))
	isUnwrapped := s.held.arc != circular.Arc{} && s.held.arc != circular.Arc{Low: s.held.minimum, High: s.held.maximum}
	if s.flags&summaryIsRounded != 0 || minBound == 0 || max(exponent, -exponent) > maxQuantumExponent ||
		magnitude/quantum >= maxQuantumCount || s.last.weight > 1 || isUnwrapped {
		return
	}
	s.flags, s.quantumExponent = s.flags|summaryIsRounded, int8(exponent)
	for _, value := range [...]*float64{
		&s.boundaryValue, &r.first.Value, &r.last.Value, &r.minimum, &r.maximum, &r.resetSum,
	} {
		*value = roundToQuantum(*value, quantum)
	}
	for _, bound := range [...]*float64{
		&s.boundaryBound, &r.first.Bound, &r.last.Bound, &r.minBound, &r.maxBound, &s.maxBound,
	} {
		if *bound != 0 {
			*bound += quantum
		}
	}
	r.sum = roundToQuantum(r.sum, getSumQuantum(quantum, float64(r.count)))
	s.held.round(quantum, s.maxBound, r.minBound == s.maxBound)
	s.last.round(quantum, r.last.Bound, true)
}

// round is that of a Summary whose bounds, after rounding, are at most maxBound, or all equal to it if isUniform.
func (v *weightedValues) round(quantum, maxBound float64, isUniform bool) {
	if v.weight == 0 {
		return
	}
	for _, value := range [...]*float64{&v.minimum, &v.maximum, &v.arc.Low, &v.arc.High} {
		*value = roundToQuantum(*value, quantum)
	}
	v.sum = roundToQuantum(v.sum, getSumQuantum(quantum, v.weight))
	if isUniform {
		v.boundSum = float64(maxBound*sumScale) * v.weight
	} else {
		// A quantum more than the values need covers the rounding.
		v.boundSum += float64(float64(2*quantum*sumScale) * v.weight)
		v.boundSum = roundToQuantum(v.boundSum, getSumQuantum(quantum, v.weight))
	}
	// A change of the variance by d moves the deviation by less than d divided by the deviation.
	_, exponent := math.Frexp(float64(math.Sqrt(v.squares/v.weight)*float64(quantum*sumScale)) * v.weight)
	v.squares = roundToQuantum(v.squares, math.Ldexp(1, exponent-2))
}
