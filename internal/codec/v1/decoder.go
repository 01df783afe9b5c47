// Package v1 decodes frames and decoder states of codec version 1, which stored history still holds.
// It is frozen: its golden vectors pin every bit, also of the packages that it shares with version 2.
package v1

import (
	"math"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/adaptive"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// Version is the first byte of a keyframe and of a state.
const Version = 1

const (
	maxRowCount, maxSampleCount   = 1024, 1 << 16
	auditRowCount                 = 512
	levelBits, reasonBits         = 3, 2
	guardCountBits, maxGuardCount = 4, 8
	checksumBits                  = 16
	maxLevel, maxReason           = 1<<levelBits - 1, 1<<reasonBits - 1
)

// Decoder decodes one segment of one lane.
type Decoder struct {
	coder           entropy.Coder
	checksum        entropy.Checksum
	correctionCount uint64
	hasKeyframe     bool
	rowCount        int64 // of the previous frame
	unauditedRows   int64
	channels        []schema.Channel
	parameters      schema.Parameters

	hasNewAllocation                    entropy.BitModel
	rowCountModel, decision, clockError entropy.IntegerModel
	overrides                           field.OverrideModel
	times                               timeModel
	qualities                           qualityModel
	exact                               []exactChannel
	exactModel                          exactModel
	bounds                              field.Bounds
	predictor                           adaptive.Predictor
}

// NewDecoder returns a Decoder that expects the keyframe of the segment with this identity.
func NewDecoder(channels []schema.Channel, identity uint64) *Decoder {
	d := &Decoder{channels: channels, qualities: newQualityModel(len(channels)), bounds: field.NewBounds(channels)}
	d.predictor.Allocate(d.bounds.Quantizers)
	d.predictor.StartSegment(identity)
	d.unauditedRows = int64(identity % auditRowCount)
	d.checksum.Add(identity)
	for index := range channels {
		channel := &channels[index]
		d.checksum.Add(uint64(channel.Kind))
		if !field.IsBounded(channel) {
			d.exact = append(d.exact, exactChannel{index: uint16(index), isFloat: channel.Kind == schema.Float})
		}
	}
	return d
}

// CorrectionCount returns how many Good samples of the segment were not suppressed.
func (d *Decoder) CorrectionCount() uint64 { return d.correctionCount }

// Decode fills the empty block out from the segment's next frame. The caller has checked that a
// keyframe starts with Version. After an error the Decoder is unusable.
func (d *Decoder) Decode(frame []byte, out *schema.RowTable) (schema.Parameters, error) {
	if d.unauditedRows >= auditRowCount {
		d.unauditedRows = 0
		d.checksum.Add(entropy.HashState(d.visitState))
	}
	if !d.hasKeyframe && len(frame) > 0 {
		d.hasKeyframe, frame = true, frame[1:]
	}
	c := &d.coder
	c.StartDecoding(frame)
	d.decodeParameters()
	rowLimit := min(maxRowCount, maxSampleCount/max(len(d.channels), 1))
	d.rowCount = c.CheckLimit("row count", c.CodeChange(&d.rowCountModel, d.rowCount, 0), int64(rowLimit))
	var group adaptive.Group
	for row := 0; row < int(d.rowCount) && c.Err() == nil; row++ {
		d.decodeRow(&group, out)
	}
	d.unauditedRows += d.rowCount
	d.checksum.Add(uint64(d.rowCount))
	if c.CodeRawBits(0, checksumBits) != uint64(d.checksum.GetShortDigest()) {
		c.Fail(entropy.ErrChecksum)
	}
	if c.IsPastEnd() {
		c.Fail(wire.ErrTruncated)
	}
	c.FinishDecoding()
	return d.parameters, c.Err()
}

func (d *Decoder) decodeParameters() {
	c, p := &d.coder, &d.parameters
	hasNewAllocation := c.CodeFlag(&d.hasNewAllocation, false)
	if hasNewAllocation {
		p.Level = uint8(c.CodeRawBits(0, levelBits))
		p.Shed = c.CodeRawBit(false)
		p.Reason = schema.Reason(c.CodeRawBits(0, reasonBits))
		p.Decision += uint16(c.CodeInteger(&d.decision, 0))
	}
	p.ClockErrorMs = uint32(c.CodeChange(&d.clockError, int64(p.ClockErrorMs), 0))
	d.checksum.Add(uint64(p.ClockErrorMs)<<32 | uint64(p.Decision)<<16 |
		uint64(p.Reason)<<8 | uint64(numeric.ToInt(p.Shed))<<7 | uint64(p.Level))
	hasNewOverrides := d.overrides.Code(c, &d.checksum, &p.Overrides, nil, len(d.channels), d.decodeOverride)
	if hasNewAllocation || hasNewOverrides {
		d.applyParameters()
	}
}

func (d *Decoder) decodeOverride(previous, _ schema.Override) schema.Override {
	c, result := &d.coder, schema.Override{Channel: previous.Channel}
	if c.CodeRawBit(false) {
		result.LeaseBound = c.CodeRawFloat(0)
	}
	for range c.CheckLimit("guard count", int64(c.CodeRawBits(0, guardCountBits)), maxGuardCount) {
		result.Guards = append(result.Guards, c.CodeRawFloat(0))
	}
	return result
}

func (d *Decoder) applyParameters() {
	d.bounds.Apply(d.channels, &d.parameters)
	d.predictor.SetQuantizers(d.bounds.Quantizers)
}

func (d *Decoder) decodeRow(group *adaptive.Group, out *schema.RowTable) {
	c := &d.coder
	timeMs := d.times.decodeTime(c)
	d.checksum.Add(uint64(timeMs))
	qualities, values := out.AppendRow(timeMs)
	out.Bounds = append(out.Bounds, make([]float64, out.Width)...)
	bounds := out.Bounds[len(out.Bounds)-out.Width:]
	d.qualities.decodeRow(c, qualities)
	for index := range d.exact {
		channel := &d.exact[index]
		if qualities[channel.index] == schema.Good {
			values[channel.index] = d.decodeExact(channel)
		}
		d.checksum.Add(uint64(values[channel.index]) + uint64(qualities[channel.index]))
	}
	d.predictor.StartRow(c, false)
	for index, column := range d.bounds.Columns {
		value, bound := 0.0, d.bounds.Quantizers[index].Bound
		if qualities[column] == schema.Good {
			quantized, isCorrection := d.predictor.CodeSample(c, group, index, 0)
			d.correctionCount += uint64(numeric.ToInt(isCorrection))
			value, bound = d.bounds.CodeInterval(c, index, quantized, 0)
		} else {
			d.predictor.SkipSample(index)
		}
		d.checksum.Add(math.Float64bits(value))
		d.checksum.Add(math.Float64bits(bound) + uint64(qualities[column]))
		values[column], bounds[column] = schema.FloatValue(value), bound
	}
	group.FinishGroup()
}
