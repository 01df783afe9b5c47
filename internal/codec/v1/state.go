package v1

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/schema"
)

// AppendState appends the state from which RestoreDecoder continues the segment.
func (d *Decoder) AppendState(dst []byte) []byte {
	return entropy.AppendState(dst, Version, d.visitState)
}

// RestoreDecoder returns the Decoder that wrote state. channels must be the ones it was made with.
func RestoreDecoder(channels []schema.Channel, state []byte) (*Decoder, error) {
	decoder := NewDecoder(channels, 0)
	return decoder, entropy.RestoreState(state, Version, decoder.visitState)
}

func (d *Decoder) visitState(v *entropy.StateVisitor) {
	entropy.VisitUnsigned(v, &d.checksum, math.MaxUint64)
	entropy.VisitUnsigned(v, &d.correctionCount, math.MaxUint64)
	v.VisitBool(&d.hasKeyframe)
	entropy.VisitSigned(v, &d.rowCount, &d.unauditedRows)
	entropy.VisitSigned(v, &d.times.previousMs, &d.times.intervalMs, &d.times.previousDifferenceMs)
	v.VisitIntegerModels(&d.rowCountModel, &d.times.deviation, &d.exactModel.change[0], &d.exactModel.change[1])
	entropy.VisitSigned(v, &d.exactModel.hasNewFormat)
	d.bounds.Guards.VisitState(v)
	d.visitParameters(v)
	d.qualities.visitState(v)
	for index := range d.exact {
		d.exact[index].visitState(v)
	}
	d.predictor.VisitState(v, d.bounds.GuardedValues)
}

func (d *Decoder) visitParameters(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &d.hasNewAllocation, &d.overrides.HasChanges, &d.overrides.HasChange)
	v.VisitIntegerModels(&d.decision, &d.clockError)
	p := &d.parameters
	entropy.VisitUnsigned(v, &p.Level, maxLevel)
	v.VisitBool(&p.Shed)
	entropy.VisitUnsigned(v, &p.Reason, maxReason)
	entropy.VisitUnsigned(v, &p.Decision, math.MaxUint16)
	entropy.VisitUnsigned(v, &p.ClockErrorMs, math.MaxUint32)
	field.VisitOverrides(v, &p.Overrides, len(d.channels))
	if v.Reader != nil {
		d.applyParameters()
	}
}

func (m *qualityModel) visitState(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &m.isIrregular)
	v.VisitModels(m.isMiss[:])
	v.VisitModels(m.quality[:])
	for index := range m.patterns {
		m.patterns[index].VisitState(v)
	}
}

func (e *exactChannel) visitState(v *entropy.StateVisitor) {
	entropy.VisitSigned(v, &e.number, &e.previousChange)
	entropy.VisitUnsigned(v, &e.runLength, math.MaxUint16)
	entropy.VisitUnsigned(v, &e.previousRunLength, math.MaxUint16)
	entropy.VisitUnsigned(v, &e.format, rawFormat)
	v.VisitBool(&e.isCounter)
	v.VisitModels(e.hasChanged[:])
	entropy.VisitSigned(v, &e.isRepeated, &e.isReverted)
}
