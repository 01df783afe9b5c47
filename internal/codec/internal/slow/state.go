package slow

import (
	"twinsync.example/twinsync/internal/codec/internal/entropy"
)

// VisitState visits everything that New does not derive. When reading, p must be new.
func (p *Predictor) VisitState(v *entropy.StateVisitor) {
	p.changes.visitState(v)
	p.residuals.VisitState(v)
	v.VisitNumbers(&p.excess.octaves)
	v.VisitNumberSlice(p.factorVariances[:])
	filterCount := 0
	for index := range p.channels {
		ch := &p.channels[index]
		v.VisitFloat64(&ch.estimate)
		v.VisitNumbers(&ch.variance, &ch.loadingVariance, &ch.walk.level, &ch.walk.excess, &ch.walk.evidence,
			&ch.escapes.Previous)
		v.VisitNumberSlice(ch.series[:])
		v.VisitNumberSlice(ch.loadings[:])
		v.VisitBool(&ch.escapes.HasSample)
		v.VisitBool(&ch.escapes.WasEscape)
		if v.VisitBool(&ch.hasFilter); ch.hasFilter {
			filterCount++
		}
	}
	visitFilters(v, &p.filters, filterCount, len(p.channels))
}

func visitFilters(v *entropy.StateVisitor, filters *[]filter, filterCount, channelCount int) {
	if v.Reader != nil {
		*filters = make([]filter, filterCount)
	}
	for index := range *filters {
		(*filters)[index].visitState(v, channelCount)
	}
}

// visitState visits one triangle of the covariance, which is exactly symmetric.
func (f *filter) visitState(v *entropy.StateVisitor, channelCount int) {
	entropy.VisitUnsigned(v, &f.count, dimension)
	v.VisitNumberSlice(f.weights.mean[:f.count])
	for row := range f.getInputs() {
		entropy.VisitUnsigned(v, &f.inputs[row], newInput(channelCount, 0)-1)
		v.VisitNumberSlice(f.weights.covariance[row][:row+1])
		for column := 0; column < row && v.Reader != nil; column++ {
			f.weights.covariance[column][row] = f.weights.covariance[row][column]
		}
	}
}

func (m *changeModel) visitState(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &m.hasChanges, &m.isRemoved, &m.isEarlier)
	for _, models := range [][]entropy.BitModel{
		m.isChanged[:], m.isKept[:], m.hasInput[:], m.isFarther[:], m.series[0][:], m.series[1][:],
	} {
		v.VisitModels(models)
	}
}
