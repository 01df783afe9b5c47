package v1

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// rawFormat is the format of an exact Float channel whose number holds IEEE 754 bits. Every other
// format f means that the value is number/10^f.
const rawFormat = 15

// exactChannel is the state of a channel with bound 0. All arithmetic on numbers wraps around.
type exactChannel struct {
	number, previousChange int64
	// runLength counts the samples since the last change, and previousRunLength those before it.
	runLength, previousRunLength uint16
	index                        uint16
	isFloat                      bool
	format                       uint8
	// isCounter means that the last change was closer to the one before it than to 0.
	isCounter bool
	// hasChanged is indexed by whether runLength is below, at or above previousRunLength.
	hasChanged             [3]entropy.BitModel
	isRepeated, isReverted entropy.BitModel
}

// exactModel holds the contexts that the exact channels of a lane share.
type exactModel struct {
	hasNewFormat entropy.BitModel
	// change is indexed by exactChannel.isCounter.
	change [2]entropy.IntegerModel
}

func (d *Decoder) decodeExact(channel *exactChannel) schema.Value {
	if channel.isFloat && d.coder.CodeFlag(&d.exactModel.hasNewFormat, false) {
		channel.format = uint8(d.coder.CodeRawBits(0, 4))
	}
	d.decodeNumber(channel)
	value := schema.Value(channel.number)
	if channel.isFloat && channel.format != rawFormat {
		value = schema.FloatValue(float64(channel.number) / math.Pow10(int(channel.format)))
	}
	if channel.isFloat && !numeric.IsFinite(value.Float()) {
		d.coder.Fail(field.ErrNotFinite)
	}
	return value
}

func (d *Decoder) decodeNumber(channel *exactChannel) {
	c := &d.coder
	context := numeric.ToInt(channel.runLength >= channel.previousRunLength) +
		numeric.ToInt(channel.runLength > channel.previousRunLength)
	if !c.CodeFlag(&channel.hasChanged[context], false) {
		channel.runLength = min(channel.runLength, math.MaxUint16-1) + 1
		return
	}
	change := channel.previousChange
	switch {
	case c.CodeFlag(&channel.isRepeated, false):
	case c.CodeFlag(&channel.isReverted, false):
		change = -change
	case channel.isCounter:
		change += c.CodeInteger(&d.exactModel.change[1], 0)
	default:
		change = c.CodeInteger(&d.exactModel.change[0], 0)
	}
	d.correctionCount++
	channel.isCounter = numeric.GetMagnitude(change-channel.previousChange) < numeric.GetMagnitude(change)
	channel.previousRunLength, channel.runLength = channel.runLength, 0
	channel.previousChange = change
	channel.number += change
}
