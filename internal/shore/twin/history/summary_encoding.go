package history

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/base/wire"
)

// maskSize is the size of the bitmap with which an encoded Summary starts.
const maskSize = 6

// summaryCoder writes or reads the fields of a Summary that differ from their predictions, which follow from the
// earlier fields. One function lists the fields for both directions.
type summaryCoder struct {
	// reader is nil while fields are appended to dst.
	reader *wire.Reader
	dst    []byte
	// mask has a bit for each written field that differs, and skipped for each field to read that does not. bit is that
	// of the next field.
	mask, skipped, bit uint64
	// quantum is that of the Summary.
	quantum float64
}

// noSummary is the reference of a Summary that is encoded by itself.
var noSummary Summary

// Append appends the encoding that ReadSummary reads.
func (s *Summary) Append(dst []byte) []byte { return s.appendAfter(dst, &noSummary, 0) }

// ReadSummary reads what Append wrote.
func ReadSummary(reader *wire.Reader) (summary Summary) {
	summary.readAfter(reader, &noSummary, 0)
	return summary
}

// appendAfter is Append for a Summary that is likely to resemble reference, and to start offsetMs after it.
func (s *Summary) appendAfter(dst []byte, reference *Summary, offsetMs int64) []byte {
	var mask [8]byte
	coder := summaryCoder{dst: append(dst, mask[:maskSize]...), bit: 1}
	coder.codeSummary(s, reference, offsetMs)
	binary.LittleEndian.PutUint64(mask[:], coder.mask)
	copy(coder.dst[len(dst):], mask[:maskSize])
	return coder.dst
}

// readAfter reads what appendAfter wrote with the same arguments. s is not reference.
func (s *Summary) readAfter(reader *wire.Reader, reference *Summary, offsetMs int64) {
	var mask [8]byte
	copy(mask[:], reader.ReadRaw(maskSize))
	coder := summaryCoder{reader: reader, skipped: ^binary.LittleEndian.Uint64(mask[:]), bit: 1}
	coder.codeSummary(s, reference, offsetMs)
}

// codeInteger returns value while writing, and otherwise what was written.
func (c *summaryCoder) codeInteger(value, prediction int64) int64 {
	if c.skipped&c.bit != 0 {
		c.bit <<= 1
		return prediction
	}
	if c.reader != nil {
		value = prediction + c.reader.ReadVarint()
	} else if value != prediction {
		c.mask, c.dst = c.mask|c.bit, binary.AppendVarint(c.dst, value-prediction)
	}
	c.bit <<= 1
	return value
}

// codeFloat codes the difference between the bits of field and prediction, without its leading and trailing zeros.
func (c *summaryCoder) codeFloat(field *float64, prediction float64) {
	if c.skipped&c.bit != 0 {
		*field = prediction
	} else {
		c.codeDifference(field, prediction)
	}
	c.bit <<= 1
}

func (c *summaryCoder) codeDifference(field *float64, prediction float64) {
	if c.reader != nil {
		header := c.reader.ReadUint8()
		var zigzag uint64
		for index, digit := range c.reader.ReadRaw(int(header&7) + 1) {
			zigzag |= uint64(digit) << (8 * index & 63)
		}
		*field = math.Float64frombits(math.Float64bits(prediction) + (zigzag>>1^-(zigzag&1))<<(header>>3*2))
		return
	}
	difference := int64(math.Float64bits(*field) - math.Float64bits(prediction))
	if difference == 0 {
		return
	}
	pairCount := bits.TrailingZeros64(uint64(difference)) / 2
	difference >>= 2 * pairCount
	zigzag := uint64(difference<<1 ^ difference>>63)
	size := (bits.Len64(zigzag) + 7) / 8
	c.dst = binary.LittleEndian.AppendUint64(append(c.dst, byte(pairCount<<3|(size-1))), zigzag)
	c.mask, c.dst = c.mask|c.bit, c.dst[:len(c.dst)-8+size]
}

// codeMultiple is codeDerived for a field that is a multiple of quantum, unless that is 0.
func (c *summaryCoder) codeMultiple(field *float64, prediction, quantum float64) {
	if quantum == 0 {
		c.codeDerived(field, prediction)
		return
	}
	var predictedCount int64
	if count := prediction / quantum; math.Abs(count) < maxQuantumCount {
		predictedCount = int64(math.RoundToEven(count))
	}
	if count := c.codeInteger(int64(*field/quantum), predictedCount); c.reader != nil {
		*field = float64(count) * quantum
	}
}

// codeDerived is codeFloat for a computed prediction, which can be a NaN whose bits depend on the CPU.
func (c *summaryCoder) codeDerived(field *float64, prediction float64) {
	if math.IsNaN(prediction) {
		prediction = 0
	}
	c.codeFloat(field, prediction)
}

// codeField codes an integer field. Writing does not modify it, since readers can share it.
func codeField[Integer int8 | uint8 | uint16 | uint64 | int32 | int64](c *summaryCoder, field *Integer,
	prediction Integer) {
	if value := c.codeInteger(int64(*field), int64(prediction)); c.reader != nil {
		*field = Integer(value)
	}
}

func (c *summaryCoder) codeSummary(s, reference *Summary, offsetMs int64) {
	codeField(c, &s.flags, reference.flags)
	codeField(c, &s.quantumExponent, reference.quantumExponent)
	c.quantum = s.getQuantum()
	codeField(c, &s.schemaIndex, reference.schemaIndex)
	codeField(c, &s.goodCount, reference.goodCount)
	codeField(c, &s.badCount, reference.badCount)
	codeField(c, &s.firstMs, reference.firstMs+offsetMs)
	codeField(c, &s.lastMs, s.firstMs+reference.lastMs-reference.firstMs)
	codeField(c, &s.gapMs, 0)
	codeField(c, &s.interruptionMs, 0)
	c.codeFloat(&s.maxBound, reference.maxBound)
	boundaryCount := c.codeBoundary(s, reference)
	c.codeRun(s, reference, boundaryCount)
	last := s.getLastGood()
	c.codeLast(s, reference, last)
	c.codeHeld(s, reference, last)
	codeField(c, &s.openStateMs, min(reference.openStateMs, 1)*(s.lastMs-s.firstMs-s.gapMs))
	if size := c.codeInteger(int64(len(s.states)), 0); c.reader == nil {
		c.dst = append(c.dst, s.states...)
	} else if size < 0 || size%stateTimeSize != 0 {
		c.reader.Fail(errors.New("the states of a summary are not whole pairs"))
	} else {
		s.states = stateTimes(c.reader.ReadRaw(int(size)))
	}
}

func (c *summaryCoder) codeBoundary(s, reference *Summary) (boundaryCount uint64) {
	var predicted Point
	if s.flags&summaryHasBoundary != 0 {
		boundaryCount, predicted = 1, Point{Value: reference.getLastGood().Value, Bound: s.maxBound}
	}
	c.codeMultiple(&s.boundaryValue, predicted.Value, c.quantum)
	c.codeFloat(&s.boundaryBound, predicted.Bound)
	return boundaryCount
}

func (c *summaryCoder) codeRun(s, reference *Summary, boundaryCount uint64) {
	const fieldCount = 13
	r := &s.run
	if codeField(c, &r.count, s.goodCount-boundaryCount); r.count == 0 {
		c.bit <<= fieldCount
		return
	}
	previous := reference.getLastGood().Value
	if boundaryCount > 0 {
		previous = s.boundaryValue
	}
	codeField(c, &r.first.TimeMs, s.firstMs+max(reference.run.first.TimeMs-reference.firstMs, 0))
	codeField(c, &r.last.TimeMs, s.lastMs)
	c.codeMultiple(&r.first.Value, previous, c.quantum)
	c.codeMultiple(&r.last.Value, r.first.Value, c.quantum)
	c.codeMultiple(&r.minimum, min(r.first.Value, r.last.Value), c.quantum)
	c.codeMultiple(&r.maximum, max(r.first.Value, r.last.Value), c.quantum)
	c.codeMultiple(&r.sum, float64(float64(r.minimum*sumScale)+float64(r.maximum*sumScale))/2*float64(r.count),
		getSumQuantum(c.quantum, float64(r.count)))
	c.codeMultiple(&r.resetSum, 0, c.quantum)
	c.codeFloat(&r.resetBound, 0)
	c.codeFloat(&r.first.Bound, s.maxBound)
	c.codeFloat(&r.last.Bound, s.maxBound)
	c.codeFloat(&r.minBound, min(r.first.Bound, r.last.Bound))
	c.codeFloat(&r.maxBound, s.maxBound)
}

func (c *summaryCoder) codeLast(s, reference *Summary, last Point) {
	v := &s.last
	c.codeFloat(&v.weight, float64(min(s.goodCount, 1)))
	if v.weight == 0 {
		last = Point{}
	}
	c.codeFloat(&v.minimum, last.Value)
	c.codeFloat(&v.maximum, last.Value)
	c.codeDerived(&v.sum, last.Value*sumScale)
	c.codeDerived(&v.boundSum, last.Bound*sumScale)
	c.codeFloat(&v.squares, 0)
	if reference.last.arc.High == 0 {
		last.Value = 0
	}
	c.codeFloat(&v.arc.Low, last.Value)
	c.codeFloat(&v.arc.High, v.arc.Low)
}

func (c *summaryCoder) codeHeld(s, reference *Summary, last Point) {
	v, r := &s.held, &s.run
	c.codeFloat(&v.weight, float64(int64(min(s.goodCount, 1))*(s.lastMs-s.firstMs-s.gapMs)))
	var minimum, maximum, mean float64
	if first := s.getFirstGood().Value; v.weight != 0 {
		minimum, maximum, mean = first, first, first*sumScale
		if r.count > 1 {
			widenInterval(&minimum, &maximum, r.minimum, r.maximum)
			mean = (r.sum + float64(s.boundaryValue*sumScale) - float64(last.Value*sumScale)) / float64(s.goodCount-1)
		}
	}
	c.codeFloat(&v.minimum, minimum)
	c.codeFloat(&v.maximum, maximum)
	c.codeMultiple(&v.sum, mean*v.weight, getSumQuantum(c.quantum, v.weight))
	c.codeDerived(&v.boundSum, float64(s.maxBound*sumScale)*v.weight)
	c.codeFloat(&v.squares, reference.held.squares)
	minimum, maximum = v.minimum, v.maximum
	if s.last.arc.High == 0 {
		minimum, maximum = 0, 0
	}
	c.codeFloat(&v.arc.Low, minimum)
	c.codeFloat(&v.arc.High, maximum)
}
