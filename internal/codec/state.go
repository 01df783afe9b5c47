package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

var stateChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendState appends the state from which RestoreDecoder continues the segment. Decoders that
// have decoded the same frames append the same bytes. The Decoder must not have failed.
func (d *Decoder) AppendState(dst []byte) []byte {
	visitor := stateVisitor{data: append(dst, Version)}
	d.visitState(&visitor)
	return binary.LittleEndian.AppendUint32(visitor.data, crc32.Checksum(visitor.data[len(dst):], stateChecksumTable))
}

// auditVisitors recycles the audits' buffers, which would be a third of a twin's garbage.
var auditVisitors = sync.Pool{New: func() any { return &stateVisitor{} }}

func (l *lane) hashState() uint64 {
	visitor := auditVisitors.Get().(*stateVisitor)
	defer auditVisitors.Put(visitor)
	visitor.data = visitor.data[:0]
	l.visitState(visitor)
	return uint64(crc32.Checksum(visitor.data, stateChecksumTable))
}

// RestoreDecoder returns the Decoder that wrote state. channels must be the ones it was made with.
func RestoreDecoder(channels []schema.Channel, state []byte) (*Decoder, error) {
	end := len(state) - crc32.Size
	if end < 0 || crc32.Checksum(state[:end], stateChecksumTable) != binary.LittleEndian.Uint32(state[end:]) {
		return nil, errors.New("restore decoder: state checksum mismatch")
	}
	decoder, reader := NewDecoder(channels, 0), wire.NewReader(state[:end])
	reader.ExpectVersion("decoder state", Version)
	decoder.visitState(&stateVisitor{reader: reader})
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("restore decoder: %w", err)
	}
	return decoder, nil
}

// stateVisitor reads fields from reader, or appends them to data if reader is nil, so that one
// list of fields serves both directions.
type stateVisitor struct {
	data   []byte
	reader *wire.Reader
}

// visitUnsigned visits an integer that must not exceed limit.
func visitUnsigned[T ~int | ~uint8 | ~uint16 | ~uint32 | ~uint64](v *stateVisitor, field *T, limit T) {
	if v.reader != nil {
		*field = T(v.reader.ReadUvarintMax(uint64(limit)))
	} else {
		v.data = binary.AppendUvarint(v.data, uint64(*field))
	}
}

func visitSigned[T ~int32 | ~int64](v *stateVisitor, fields ...*T) {
	for _, field := range fields {
		if v.reader != nil {
			*field = T(v.reader.ReadVarint())
		} else {
			v.data = binary.AppendVarint(v.data, int64(*field))
		}
	}
}

// visitLength visits the length of a slice, which it allocates when reading.
func visitLength[T any](v *stateVisitor, field *[]T, limit int) {
	length := len(*field)
	if visitUnsigned(v, &length, limit); v.reader != nil && length > 0 {
		*field = make([]T, length)
	}
}

func (v *stateVisitor) visitBool(field *bool) {
	if v.reader != nil {
		*field = v.reader.ReadBool()
	} else {
		v.data = wire.AppendBool(v.data, *field)
	}
}

func (v *stateVisitor) visitFloat64(field *float64) {
	if v.reader != nil {
		*field = v.reader.ReadFloat64()
	} else {
		v.data = wire.AppendFloat64(v.data, *field)
	}
}

func (v *stateVisitor) visitNumber(field *float32) {
	if v.reader == nil {
		v.data = binary.LittleEndian.AppendUint32(v.data, math.Float32bits(*field))
	} else if data := v.reader.ReadRaw(4); data != nil {
		*field = math.Float32frombits(binary.LittleEndian.Uint32(data))
	}
}

func (v *stateVisitor) visitNumbers(fields ...*float32) {
	for _, field := range fields {
		v.visitNumber(field)
	}
}

// visitSparseNumbers precedes each group of eight with a mask of those that are not 0. When
// reading, fields must hold zeros.
func (v *stateVisitor) visitSparseNumbers(fields []float32) {
	if v.reader == nil {
		v.data = appendSparseNumbers(v.data, fields)
		return
	}
	for group := range slices.Chunk(fields, 8) {
		for mask := v.reader.ReadUint8() & (0xff >> (8 - len(group))); mask != 0; mask &= mask - 1 {
			v.visitNumber(&group[bits.TrailingZeros8(mask)])
		}
	}
}

func appendSparseNumbers(dst []byte, numbers []float32) []byte {
	end := len(dst)
	dst = slices.Grow(dst, 5*len(numbers))[:end+5*len(numbers)]
	for ; len(numbers) > 0; numbers = numbers[min(len(numbers), 8):] {
		maskIndex, mask := end, 0
		end++
		for index, number := range numbers[:min(len(numbers), 8)] {
			isPresent := toInt(math.Float32bits(number) != 0)
			binary.LittleEndian.PutUint32(dst[end:], math.Float32bits(number))
			mask, end = mask|isPresent<<(index&7), end+4*isPresent
		}
		dst[maskIndex] = byte(mask)
	}
	return dst[:end]
}

func (v *stateVisitor) visitModels(models []bitModel) {
	for index := range models {
		visitSigned(v, &models[index])
	}
}

func (v *stateVisitor) visitIntegerModels(models ...*integerModel) {
	for _, model := range models {
		visitSigned(v, &model.isNonzero, &model.isNegative)
		v.visitModels(model.length[:])
	}
}

// visitState visits everything that allocate and applyParameters do not derive.
func (l *lane) visitState(v *stateVisitor) {
	visitUnsigned(v, &l.checksum, math.MaxUint64)
	visitUnsigned(v, &l.correctionCount, math.MaxUint64)
	v.visitBool(&l.hasKeyframe)
	visitSigned(v, &l.rowCount, &l.unauditedRows, &l.times.previousMs, &l.times.intervalMs, &l.times.previousDifferenceMs)
	v.visitIntegerModels(&l.rowCountModel, &l.times.deviation, &l.exactModel.change[0], &l.exactModel.change[1])
	visitSigned(v, &l.exactModel.hasNewFormat, &l.guards.isExact)
	v.visitModels(l.guards.isEqual[:])
	v.visitModels(l.guards.isAbove[:])
	l.parameters.visitState(v, len(l.channels))
	if v.reader != nil {
		l.applyParameters()
	}
	l.qualities.visitState(v)
	for index := range l.exact {
		l.exact[index].visitState(v)
	}
	l.visitBoundedState(v)
}

func (m *parameterModel) visitState(v *stateVisitor, channelCount int) {
	visitSigned(v, &m.hasNewAllocation, &m.hasNewOverrides, &m.hasNewOverride)
	v.visitIntegerModels(&m.decision, &m.clockError)
	p := &m.current
	visitUnsigned(v, &p.Level, schema.MaxLevel)
	v.visitBool(&p.Shed)
	visitUnsigned(v, &p.Reason, schema.ReasonCount-1)
	visitUnsigned(v, &p.Decision, math.MaxUint16)
	visitUnsigned(v, &p.ClockErrorMs, math.MaxUint32)
	visitLength(v, &p.Overrides, channelCount)
	for index := range p.Overrides {
		override := &p.Overrides[index]
		visitUnsigned(v, &override.Channel, channelCount-1)
		v.visitFloat64(&override.LeaseBound)
		visitLength(v, &override.Guards, schema.MaxGuardCount)
		for guard := range override.Guards {
			v.visitFloat64(&override.Guards[guard])
		}
	}
}

func (m *qualityModel) visitState(v *stateVisitor) {
	visitSigned(v, &m.isIrregular)
	v.visitModels(m.isMiss[:])
	v.visitModels(m.quality[:])
	for index := range m.patterns {
		pattern := &m.patterns[index]
		visitUnsigned(v, &pattern.absentCount, math.MaxUint16)
		visitUnsigned(v, &pattern.previousAbsentCount, math.MaxUint16)
		visitUnsigned(v, &pattern.quality, schema.NoData)
		visitUnsigned(v, &pattern.misses, math.MaxUint8)
	}
}

func (e *exactChannel) visitState(v *stateVisitor) {
	visitSigned(v, &e.number, &e.previousChange)
	visitUnsigned(v, &e.runLength, math.MaxUint16)
	visitUnsigned(v, &e.previousRunLength, math.MaxUint16)
	visitUnsigned(v, &e.format, rawFormat)
	v.visitBool(&e.isCounter)
	v.visitModels(e.hasChanged[:])
	visitSigned(v, &e.isRepeated, &e.isReverted)
}

func (l *lane) visitBoundedState(v *stateVisitor) {
	l.predictors.visitState(v)
	l.residuals.visitState(v)
	w := &l.mixer.weights
	v.visitNumbers(&w.fast, &w.slow, &w.lane, &l.mixer.bias, &l.mixer.surprise)
	for index := range l.bounded {
		l.bounded[index].visitState(v, index, len(l.bounded))
	}
	if v.reader != nil {
		l.allocateFilters()
	}
	for index := range l.bounded {
		if channel := &l.bounded[index]; channel.isFiltering {
			channel.filter.visitState(v)
		}
	}
	for _, series := range l.history.series {
		for lag := 0; lag*int(series.width) < len(series.numbers); lag++ {
			v.visitSparseNumbers(series.getRow(lag))
		}
	}
}

func (m *predictorModel) visitState(v *stateVisitor) {
	visitUnsigned(v, &m.phase, changeInterval-1)
	visitSigned(v, &m.startsFilter, &m.hasChanges, &m.hasChange, &m.isKept, &m.hasInput, &m.isHold, &m.isOwn)
	for isOwn := range m.series {
		v.visitModels(m.series[isOwn][:])
		v.visitModels(m.lag[isOwn][:])
	}
}

func (m *residualModel) visitState(v *stateVisitor) {
	visitSigned(v, &m.isExact, &m.isRepeated)
	v.visitIntegerModels(&m.escape, &m.repeat)
	v.visitModels(m.isEscape[:])
	for row := range m.exceeds {
		for digit, initial := range initialDigitModels[row] {
			difference := m.exceeds[row][digit] - initial
			if visitSigned(v, &difference); v.reader != nil {
				m.exceeds[row][digit] = initial + difference
			}
		}
	}
}

func (b *boundedChannel) visitState(v *stateVisitor, index, channelCount int) {
	v.visitFloat64(&b.estimate)
	v.visitFloat64(&b.guardedValue)
	v.visitNumbers(&b.previousEscape, &b.scale.fast, &b.scale.medium, &b.scale.slow)
	visitUnsigned(v, &b.scale.sampleCount, math.MaxUint8)
	v.visitBool(&b.hasEstimate)
	v.visitBool(&b.wasEscape)
	if v.visitBool(&b.isFiltering); !b.isFiltering {
		return
	}
	visitLength(v, &b.filter.extraInputs, maxExtraCount)
	for slot := range b.filter.extraInputs {
		extra := &b.filter.extraInputs[slot]
		visitUnsigned(v, &extra.channel, math.MaxUint16)
		visitUnsigned(v, &extra.series, math.MaxUint8)
		if visitUnsigned(v, &extra.lag, math.MaxUint8); v.reader != nil && !extra.isValid(index, channelCount) {
			v.reader.Fail(errInvalidInput)
		}
	}
}

// visitState visits one triangle of the covariance, which is exactly symmetric.
func (f *filter) visitState(v *stateVisitor) {
	v.visitNumbers(&f.growth, &f.errorScale)
	v.visitSparseNumbers(f.numbers[:f.getInputCount()])
	for index := range f.getInputCount() {
		for start := 0; start <= index; start += vectorLength {
			v.visitSparseNumbers(f.numbers[f.getCovarianceIndex(index, start):][:min(index+1-start, vectorLength)])
		}
		for column := index &^ (vectorLength - 1); column < index && v.reader != nil; column++ {
			f.numbers[f.getCovarianceIndex(column, index)] = f.numbers[f.getCovarianceIndex(index, column)]
		}
	}
}
