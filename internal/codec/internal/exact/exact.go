// Package exact codes the channels whose bound is 0.
package exact

import (
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// lengthFractionBits is the precision of a channel's mean lengths.
	lengthFractionBits = 4
	// runRadius is the difference between two run lengths up to which each has its own probability.
	runRadius = 2
	// reviewCount is the number of changes after which an encoder looks for a shorter format.
	reviewCount = 16
)

// Channel is the state of one channel. All arithmetic on numbers wraps around.
type Channel struct {
	number, previousChange int64
	// runLength counts the samples since the last change, and previousRunLength those before it.
	runLength, previousRunLength uint16
	// meanLengths holds the mean bit length of the changes, and of the differences between consecutive ones.
	meanLengths [2]int32
	Column      uint16
	IsFloat     bool
	format      format
	isNegative  bool
	// hasChanged is indexed by the difference between runLength and previousRunLength.
	hasChanged                          [2*runRadius + 1]entropy.BitModel
	isRepeated, isReverted, changesSign entropy.BitModel

	// In an encoder, excludedFormats holds those that missed one of the last changeCount values.
	excludedFormats formatSet
	changeCount     uint8
}

// Model holds the contexts that the exact channels of a lane share.
type Model struct {
	hasNewFormat entropy.BitModel
	// length codes a bit length's difference from the channel's mean.
	length entropy.FineIntegerModel
	// isNegative is indexed by whether the previous change was, and secondBit by whether the length exceeds the mean.
	isNegative, secondBit [2]entropy.BitModel
}

// SetPriors makes m and channels expect what a status word does. The zero values know nothing.
func (m *Model) SetPriors(channels []Channel) {
	m.length.InitializeSmall(0.8, 0.7)
	for index := range channels {
		channel, unlikely := &channels[index], entropy.NewBitModel(0.2, 1)
		channel.isRepeated, channel.isReverted = unlikely, unlikely
		for context := range channel.hasChanged {
			channel.hasChanged[context] = unlikely
		}
	}
}

// Code returns the decoded value, and whether it differs from the channel's previous one.
func (m *Model) Code(c *entropy.Coder, channel *Channel, value schema.Value) (schema.Value, bool) {
	previous := channel.getValue()
	context := min(max(int(channel.runLength)-int(channel.previousRunLength), -runRadius), runRadius) + runRadius
	if !c.CodeFlag(&channel.hasChanged[context], value != previous) {
		channel.runLength = min(channel.runLength, math.MaxUint16-1) + 1
		return previous, false
	}
	channel.previousRunLength, channel.runLength = channel.runLength, 0
	number := int64(value)
	if channel.IsFloat {
		number = m.codeFormat(c, channel, previous, value)
	}
	channel.number += m.codeChange(c, channel, number-channel.number)
	if channel.IsFloat && (channel.format >= float32Format || channel.number == 0) {
		changesSign := c.CodeFlag(&channel.changesSign, math.Signbit(value.Float()) != channel.isNegative)
		channel.isNegative = channel.isNegative != changesSign
	}
	value = channel.getValue()
	if channel.IsFloat && !numeric.IsFinite(value.Float()) {
		c.Fail(field.ErrNotFinite)
	}
	return value, true
}

func (channel *Channel) getValue() schema.Value {
	if !channel.IsFloat {
		return schema.Value(channel.number)
	}
	return channel.format.toValue(channel.number, channel.isNegative)
}

// selectFormat keeps the format until it misses a value, or a shorter one has fitted reviewCount values.
func (channel *Channel) selectFormat(value schema.Value) format {
	candidates := filterFormats(allFormats&^channel.excludedFormats, value)
	channel.excludedFormats = ^candidates
	channel.changeCount++
	if channel.changeCount >= reviewCount {
		channel.excludedFormats, channel.changeCount = 0, 0
	} else if candidates>>channel.format&1 != 0 {
		return channel.format
	}
	return candidates.getShortest(value)
}

// codeFormat codes the format of value, and returns its number.
func (m *Model) codeFormat(c *entropy.Coder, channel *Channel, previous, value schema.Value) int64 {
	f := channel.format
	if !c.IsDecoding {
		f = channel.selectFormat(value)
	}
	if c.CodeFlag(&m.hasNewFormat, f != channel.format) {
		channel.format = format(c.CodeRawBits(uint64(f), formatBits))
		channel.number, _ = channel.format.toNumber(previous)
		channel.isNegative = math.Signbit(previous.Float())
	}
	number, _ := channel.format.toNumber(value)
	return number
}

// codeChange makes a counter and a flag that toggles nearly free. Other changes are predicted as 0
// or as the previous one, whichever has been closer.
func (m *Model) codeChange(c *entropy.Coder, channel *Channel, change int64) int64 {
	switch previous := channel.previousChange; {
	case c.CodeFlag(&channel.isRepeated, change == previous):
		change = previous
	case c.CodeFlag(&channel.isReverted, change == -previous):
		change = -previous
	default:
		order := numeric.ToInt(channel.meanLengths[1] < channel.meanLengths[0])
		predicted := previous * int64(order)
		change = predicted + m.codeError(c, channel, order, change-predicted)
		for order, predictionError := range [2]int64{change, change - previous} {
			length := int32(bits.Len64(numeric.GetMagnitude(predictionError))) << lengthFractionBits
			mean := &channel.meanLengths[order]
			// A distant length follows the first value or a new format, so the mean restarts there.
			if difference := length - *mean; max(difference, -difference) > 8<<lengthFractionBits {
				*mean = length
			} else {
				*mean += difference / 8
			}
		}
	}
	channel.previousChange = change
	return change
}

func (m *Model) codeError(c *entropy.Coder, channel *Channel, order int, predictionError int64) int64 {
	magnitude := numeric.GetMagnitude(predictionError)
	expected := int64(channel.meanLengths[order]+1<<(lengthFractionBits-1)) >> lengthFractionBits
	length := expected + c.CodeFineInteger(&m.length, int64(bits.Len64(magnitude))-expected)
	length = c.CheckLimit("bit length", length, 64)
	if length == 0 {
		return 0
	}
	isNegative := c.CodeFlag(&m.isNegative[numeric.ToInt(channel.previousChange < 0)], predictionError < 0)
	if length == 1 {
		return numeric.ApplySign(1, isNegative)
	}
	secondBit := c.CodeFlag(&m.secondBit[numeric.ToInt(length > expected)], magnitude>>(length-2)&1 != 0)
	leading := 2 + uint64(numeric.ToInt(secondBit))
	return numeric.ApplySign(leading<<(length-2)|c.CodeRawBits(magnitude, int(length-2)), isNegative)
}

// VisitState visits the shared contexts and channels.
func (m *Model) VisitState(v *entropy.StateVisitor, channels []Channel) {
	entropy.VisitSigned(v, &m.hasNewFormat, &m.isNegative[0], &m.isNegative[1], &m.secondBit[0], &m.secondBit[1])
	v.VisitFineIntegerModels(&m.length)
	for index := range channels {
		channel := &channels[index]
		entropy.VisitSigned(v, &channel.number, &channel.previousChange)
		entropy.VisitUnsigned(v, &channel.runLength, math.MaxUint16)
		entropy.VisitUnsigned(v, &channel.previousRunLength, math.MaxUint16)
		entropy.VisitSigned(v, &channel.meanLengths[0], &channel.meanLengths[1])
		entropy.VisitUnsigned(v, &channel.format, float64Format)
		v.VisitBool(&channel.isNegative)
		v.VisitModels(channel.hasChanged[:])
		entropy.VisitSigned(v, &channel.isRepeated, &channel.isReverted, &channel.changesSign)
		if v.Reader != nil && channel.IsFloat && !numeric.IsFinite(channel.getValue().Float()) {
			v.Reader.Fail(field.ErrNotFinite)
		}
	}
}
