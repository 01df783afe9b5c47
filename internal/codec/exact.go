package codec

import (
	"errors"
	"math"

	"twinsync.example/twinsync/internal/schema"
)

// rawFormat is the format of an exact Float channel whose number holds IEEE 754 bits. Every other
// format f means that the value is number/10^f.
const rawFormat = 15

var (
	powersOfTen  = [rawFormat]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14}
	errNotFinite = errors.New("a good sample is not finite")
)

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
	hasChanged             [3]bitModel
	isRepeated, isReverted bitModel
}

// exactModel holds the contexts that the exact channels of a lane share.
type exactModel struct {
	hasNewFormat bitModel
	// change is indexed by exactChannel.isCounter.
	change [2]integerModel
}

// toNumber returns the number that represents value in format, if one does.
func toNumber(value schema.Value, format uint8) (int64, bool) {
	if format == rawFormat {
		return int64(value), true
	}
	scaled := math.RoundToEven(value.Float() * powersOfTen[format])
	if math.Abs(scaled) > 1<<53 {
		return 0, false
	}
	return int64(scaled), toValue(int64(scaled), format) == value
}

func toValue(number int64, format uint8) schema.Value {
	if format == rawFormat {
		return schema.Value(number)
	}
	return schema.FloatValue(float64(number) / powersOfTen[format])
}

func (l *lane) codeExact(channel *exactChannel, value schema.Value) schema.Value {
	if !channel.isFloat {
		return schema.Value(l.codeNumber(channel, int64(value)))
	}
	c := &l.coder
	number, fits := toNumber(value, channel.format)
	// One value that needs the raw format must not keep the channel there.
	if !c.isDecoding && (!fits || channel.format == rawFormat && number != channel.number) {
		format := uint8(0)
		for number, fits = toNumber(value, 0); !fits; number, fits = toNumber(value, format) {
			format++
		}
		l.codeFormat(channel, format)
	} else {
		l.codeFormat(channel, channel.format)
	}
	value = toValue(l.codeNumber(channel, number), channel.format)
	if !isFinite(value.Float()) {
		c.fail(errNotFinite)
	}
	return value
}

func (l *lane) codeFormat(channel *exactChannel, format uint8) {
	if l.coder.codeFlag(&l.exactModel.hasNewFormat, format != channel.format) {
		channel.format = uint8(l.coder.codeRawBits(uint64(format), 4))
	}
}

// codeNumber makes a constant, a periodic counter and a flag that toggles nearly free.
func (l *lane) codeNumber(channel *exactChannel, number int64) int64 {
	c := &l.coder
	change := number - channel.number
	context := toInt(channel.runLength >= channel.previousRunLength) + toInt(channel.runLength > channel.previousRunLength)
	if !c.codeFlag(&channel.hasChanged[context], change != 0) {
		channel.runLength = min(channel.runLength, math.MaxUint16-1) + 1
		return channel.number
	}
	switch previous := channel.previousChange; {
	case c.codeFlag(&channel.isRepeated, change == previous):
		change = previous
	case c.codeFlag(&channel.isReverted, change == -previous):
		change = -previous
	case channel.isCounter:
		change = c.codeChange(&l.exactModel.change[1], previous, change)
	default:
		change = c.codeInteger(&l.exactModel.change[0], change)
	}
	l.correctionCount++
	channel.isCounter = getMagnitude(change-channel.previousChange) < getMagnitude(change)
	channel.previousRunLength, channel.runLength = channel.runLength, 0
	channel.previousChange = change
	channel.number += change
	return channel.number
}
