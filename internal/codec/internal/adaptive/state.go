package adaptive

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// VisitState visits everything that Allocate and SetQuantizers do not derive. Each channel's state
// includes its element of guardedValues, unless that is nil.
func (p *Predictor) VisitState(v *entropy.StateVisitor, guardedValues []float64) {
	p.predictors.visitState(v)
	p.residuals.VisitState(v)
	w := &p.mixer.weights
	v.VisitNumbers(&w.fast, &w.slow, &w.lane, &p.mixer.bias, &p.mixer.laneExcess)
	for index := range p.channels {
		v.VisitFloat64(&p.channels[index].estimate)
		if guardedValues != nil {
			v.VisitFloat64(&guardedValues[index])
		}
		p.channels[index].visitState(v, index, len(p.channels))
	}
	if v.Reader != nil {
		p.allocateFilters()
	}
	for index := range p.channels {
		if channel := &p.channels[index]; channel.isFiltering {
			channel.filter.visitState(v)
		}
	}
	for series := range seriesCount {
		for lag := range endRows[series] - firstRows[series] {
			v.VisitSparseNumbers(p.history.getRow(series, lag))
		}
	}
}

func (m *predictorModel) visitState(v *entropy.StateVisitor) {
	entropy.VisitUnsigned(v, &m.phase, changeInterval-1)
	entropy.VisitSigned(v, &m.startsFilter, &m.hasChanges, &m.hasChange, &m.isKept, &m.hasInput, &m.isHold, &m.isOwn)
	for isOwn := range m.series {
		v.VisitModels(m.series[isOwn][:])
		v.VisitModels(m.lag[isOwn][:])
	}
}

func (b *boundedChannel) visitState(v *entropy.StateVisitor, index, channelCount int) {
	v.VisitNumbers(&b.escapes.Previous, &b.scale.fast, &b.scale.medium, &b.scale.slow)
	entropy.VisitUnsigned(v, &b.scale.sampleCount, math.MaxUint8)
	v.VisitBool(&b.escapes.HasSample)
	v.VisitBool(&b.escapes.WasEscape)
	v.VisitBool(&b.isFiltering)
	if !b.isFiltering {
		return
	}
	entropy.VisitLength(v, &b.filter.extraInputs, maxExtraCount)
	for slot := range b.filter.extraInputs {
		extra := &b.filter.extraInputs[slot]
		entropy.VisitUnsigned(v, &extra.channel, math.MaxUint16)
		entropy.VisitUnsigned(v, &extra.series, math.MaxUint8)
		entropy.VisitUnsigned(v, &extra.lag, math.MaxUint8)
		if v.Reader != nil && !extra.isValid(index, channelCount) {
			v.Reader.Fail(errInvalidInput)
			*extra = input{}
		}
	}
}

// visitState visits one triangle of the covariance, which is exactly symmetric.
func (f *filter) visitState(v *entropy.StateVisitor) {
	v.VisitNumbers(&f.growth, &f.errorScale)
	v.VisitSparseNumbers(f.numbers[:f.getInputCount()])
	for index := range f.getInputCount() {
		for start := 0; start <= index; start += numeric.VectorLength {
			v.VisitSparseNumbers(f.numbers[f.getCovarianceIndex(index, start):][:min(index+1-start,
				numeric.VectorLength)])
		}
		for column := index &^ (numeric.VectorLength - 1); column < index && v.Reader != nil; column++ {
			f.numbers[f.getCovarianceIndex(column, index)] = f.numbers[f.getCovarianceIndex(index, column)]
		}
	}
}
