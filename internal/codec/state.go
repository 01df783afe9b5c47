package codec

import (
	"fmt"
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	v1 "twinsync.example/twinsync/internal/codec/v1"
	"twinsync.example/twinsync/internal/schema"
)

// AppendState appends the state from which RestoreDecoder continues the segment. Decoders that
// have decoded the same frames append the same bytes. The Decoder must not have failed.
func (d *Decoder) AppendState(dst []byte) []byte {
	if d.frozen != nil {
		return d.frozen.AppendState(dst)
	}
	return entropy.AppendState(dst, d.getVersion(), d.visitState)
}

// getVersion returns the first byte of the keyframe and of the state.
func (l *lane) getVersion() byte {
	var flags byte
	if !l.hasShortChecksum {
		flags = longChecksumFlag
	}
	if l.marks != nil {
		flags |= marksFlag
	}
	if l.getMarkFormat() == marksCompact {
		flags |= compactMarksFlag
	}
	if l.predictors.slow != nil {
		flags |= slowFlag
	}
	switch {
	case l.events != nil:
		return flags | Version
	case l.statesOmissions:
		return flags | versionWithoutEvents
	case l.statesRows:
		return flags | versionWithoutOmissions
	}
	return flags | versionWithoutRows
}

// setVersion treats an unknown version as the newest.
func (l *lane) setVersion(version byte) {
	l.hasShortChecksum = version&longChecksumFlag == 0
	if isSlow := version&slowFlag != 0; isSlow != (l.predictors.slow != nil) {
		l.predictors.allocate(l.bounds.Quantizers, isSlow)
		l.predictors.startSegment(l.identity)
	}
	version &^= longChecksumFlag | slowFlag
	l.statesRows = version != versionWithoutRows
	l.statesOmissions = l.statesRows && version != versionWithoutOmissions
	if l.statesOmissions && version != versionWithoutEvents {
		l.separateEvents()
	}
}

// RestoreDecoder returns the Decoder that wrote state. channels must be the ones it was made with.
func RestoreDecoder(channels []schema.Channel, state []byte) (*Decoder, error) {
	decoder := &Decoder{lane: lane{channels: channels}}
	var err error
	if len(state) > 0 && state[0] == v1.Version {
		decoder.frozen, err = v1.RestoreDecoder(channels, state)
	} else {
		decoder.allocate(channels, len(state) > 0 && state[0]&slowFlag != 0)
		if len(state) > 0 {
			decoder.setVersion(state[0] &^ (marksFlag | compactMarksFlag))
			for range bits.OnesCount8(state[0] & (marksFlag | compactMarksFlag)) {
				decoder.raiseMarkFormat()
			}
		}
		err = entropy.RestoreState(state, decoder.getVersion(), decoder.visitState)
	}
	if err != nil {
		return nil, fmt.Errorf("restore decoder: %w", err)
	}
	return decoder, nil
}

// visitPresence visits whether *part is nil, and reports that it is not. Reading calls allocate for it.
func visitPresence[T any](v *entropy.StateVisitor, part **T, allocate func() *T) bool {
	isPresent := *part != nil
	v.VisitBool(&isPresent)
	if isPresent && v.Reader != nil {
		*part = allocate()
	}
	return isPresent
}

// visitState visits everything that allocate does not derive.
func (l *lane) visitState(v *entropy.StateVisitor) {
	entropy.VisitUnsigned(v, &l.identity, math.MaxUint64)
	entropy.VisitUnsigned(v, &l.checksum, math.MaxUint64)
	entropy.VisitUnsigned(v, &l.correctionCount, math.MaxUint64)
	v.VisitBool(&l.hasKeyframe)
	entropy.VisitSigned(v, &l.unauditedCount)
	l.parameters.visitState(v, len(l.channels))
	if v.Reader != nil {
		l.bounds.Apply(l.channels, &l.parameters.current)
	}
	l.bounds.Guards.VisitState(v)
	for index := range l.bounds.GuardedValues {
		v.VisitFloat64(&l.bounds.GuardedValues[index])
	}
	l.scans.VisitState(v)
	if l.statesRows {
		l.rows.visitState(v)
		l.grids.VisitState(v, len(l.bounds.Columns))
	}
	l.exactModel.VisitState(v, l.exactChannels)
	l.reference.visitState(v, len(l.bounds.Columns))
	l.predictors.visitState(v, len(l.bounds.Columns))
	if l.events != nil {
		l.events.VisitState(v)
	}
	if l.marks != nil {
		l.marks.visitState(v)
	}
}
