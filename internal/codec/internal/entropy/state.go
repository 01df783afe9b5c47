package entropy

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// StateVisitor reads fields from Reader, or appends them to Data if Reader is nil, so that one
// list of fields serves both directions.
type StateVisitor struct {
	Data   []byte
	Reader *wire.Reader
}

// VisitUnsigned visits an integer that must not exceed limit.
func VisitUnsigned[T ~int | ~uint8 | ~uint16 | ~uint32 | ~uint64](v *StateVisitor, field *T, limit T) {
	if v.Reader != nil {
		*field = T(v.Reader.ReadUvarintMax(uint64(limit)))
	} else {
		v.Data = binary.AppendUvarint(v.Data, uint64(*field))
	}
}

// VisitSigned visits integers of any value.
func VisitSigned[T ~int32 | ~int64](v *StateVisitor, fields ...*T) {
	for _, field := range fields {
		if v.Reader != nil {
			*field = T(v.Reader.ReadVarint())
		} else {
			v.Data = binary.AppendVarint(v.Data, int64(*field))
		}
	}
}

// VisitLength visits the length of a slice, which it allocates when reading.
func VisitLength[T any](v *StateVisitor, field *[]T, limit int) {
	length := len(*field)
	VisitUnsigned(v, &length, limit)
	if v.Reader != nil && length > 0 {
		*field = make([]T, length)
	}
}

// VisitBool visits one byte.
func (v *StateVisitor) VisitBool(field *bool) {
	if v.Reader != nil {
		*field = v.Reader.ReadBool()
	} else {
		v.Data = wire.AppendBool(v.Data, *field)
	}
}

// VisitFloat64 visits eight bytes.
func (v *StateVisitor) VisitFloat64(field *float64) {
	if v.Reader != nil {
		*field = v.Reader.ReadFloat64()
	} else {
		v.Data = wire.AppendFloat64(v.Data, *field)
	}
}

func (v *StateVisitor) visitNumber(field *float32) {
	if v.Reader == nil {
		v.Data = binary.LittleEndian.AppendUint32(v.Data, math.Float32bits(*field))
	} else if data := v.Reader.ReadRaw(4); data != nil {
		*field = math.Float32frombits(binary.LittleEndian.Uint32(data))
	}
}

// VisitNumbers visits four bytes for each field.
func (v *StateVisitor) VisitNumbers(fields ...*float32) {
	for _, field := range fields {
		v.visitNumber(field)
	}
}

// VisitNumberSlice is VisitNumbers for the elements of fields.
func (v *StateVisitor) VisitNumberSlice(fields []float32) {
	for index := range fields {
		v.visitNumber(&fields[index])
	}
}

// VisitSparseNumbers precedes each group of eight with a mask of those that are not 0. When
// reading, fields must hold zeros.
func (v *StateVisitor) VisitSparseNumbers(fields []float32) {
	if v.Reader == nil {
		v.Data = appendSparseNumbers(v.Data, fields)
		return
	}
	for group := range slices.Chunk(fields, 8) {
		for mask := v.Reader.ReadUint8() & (0xff >> (8 - len(group))); mask != 0; mask &= mask - 1 {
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
			isPresent := numeric.ToInt(math.Float32bits(number) != 0)
			binary.LittleEndian.PutUint32(dst[end:], math.Float32bits(number))
			mask, end = mask|isPresent<<(index&7), end+4*isPresent
		}
		dst[maskIndex] = byte(mask)
	}
	return dst[:end]
}

// VisitModels visits a varint for each model.
func (v *StateVisitor) VisitModels(models []BitModel) {
	for index := range models {
		VisitSigned(v, &models[index])
	}
}

// VisitIntegerModels visits every probability of models.
func (v *StateVisitor) VisitIntegerModels(models ...*IntegerModel) {
	for _, model := range models {
		VisitSigned(v, &model.isNonzero, &model.isNegative)
		v.VisitModels(model.length[:])
	}
}

// VisitFineIntegerModels visits every probability of models.
func (v *StateVisitor) VisitFineIntegerModels(models ...*FineIntegerModel) {
	for _, model := range models {
		v.VisitIntegerModels(&model.IntegerModel)
		for length := range model.leadingBits {
			v.VisitModels(model.leadingBits[length][1:])
		}
	}
}

var stateChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendState appends version, the fields that visit lists, and their CRC.
func AppendState(dst []byte, version byte, visit func(*StateVisitor)) []byte {
	visitor := StateVisitor{Data: append(dst, version)}
	visit(&visitor)
	return binary.LittleEndian.AppendUint32(visitor.Data, crc32.Checksum(visitor.Data[len(dst):], stateChecksumTable))
}

// RestoreState reads what AppendState wrote into the fields that visit lists.
func RestoreState(state []byte, version byte, visit func(*StateVisitor)) error {
	end := len(state) - crc32.Size
	if end < 0 || crc32.Checksum(state[:end], stateChecksumTable) != binary.LittleEndian.Uint32(state[end:]) {
		return errors.New("state checksum mismatch")
	}
	reader := wire.NewReader(state[:end])
	reader.ExpectVersion("decoder state", version)
	visit(&StateVisitor{Reader: reader})
	return reader.Finish()
}

// hashVisitors recycles the buffers of HashState, which would be a third of a twin's garbage.
var hashVisitors = sync.Pool{New: func() any { return &StateVisitor{} }}

// HashState returns the CRC of the fields that visit lists.
func HashState(visit func(*StateVisitor)) uint64 {
	visitor := hashVisitors.Get().(*StateVisitor)
	defer hashVisitors.Put(visitor)
	visitor.Data = visitor.Data[:0]
	visit(visitor)
	return uint64(crc32.Checksum(visitor.Data, stateChecksumTable))
}
