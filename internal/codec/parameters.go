package codec

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

const levelBits, reasonBits, guardCountBits = 3, 2, 4

// This fails to compile if a limit outgrows its field.
const _, _, _ uint = 1<<levelBits - 1 - schema.MaxLevel, 1<<reasonBits - uint(schema.ReasonCount), 1<<guardCountBits - 1 - schema.MaxGuardCount

// parameterModel codes Parameters as changes from those of the previous frame.
type parameterModel struct {
	current schema.Parameters

	hasNewAllocation, hasNewOverrides, hasNewOverride bitModel
	decision, clockError                              integerModel
}

func (l *lane) codeParameters(p schema.Parameters) {
	c, model := &l.coder, &l.parameters
	current := &model.current
	hasNewAllocation := c.codeFlag(&model.hasNewAllocation,
		p.Level != current.Level || p.Shed != current.Shed || p.Reason != current.Reason || p.Decision != current.Decision)
	if hasNewAllocation {
		current.Level = uint8(c.codeRawBits(uint64(c.checkLimit("level", int64(p.Level), schema.MaxLevel)), levelBits))
		current.Shed = c.codeRawBit(p.Shed)
		current.Reason = schema.Reason(c.codeRawBits(uint64(c.checkLimit("reason", int64(p.Reason), int64(schema.ReasonCount-1))), reasonBits))
		current.Decision += uint16(c.codeInteger(&model.decision, int64(int16(p.Decision-current.Decision))))
	}
	current.ClockErrorMs = uint32(c.codeChange(&model.clockError, int64(current.ClockErrorMs), int64(p.ClockErrorMs)))
	l.checksum.add(uint64(current.ClockErrorMs)<<32 | uint64(current.Decision)<<16 |
		uint64(current.Reason)<<8 | uint64(toInt(current.Shed))<<7 | uint64(current.Level))
	hasNewOverrides := c.codeFlag(&model.hasNewOverrides, !slices.EqualFunc(p.Overrides, current.Overrides, areOverridesEqual))
	if hasNewOverrides {
		l.codeOverrides(p.Overrides)
	}
	if hasNewAllocation || hasNewOverrides {
		l.applyParameters()
	}
}

// codeOverrides codes the overrides that differ from the current ones, channel by channel.
func (l *lane) codeOverrides(overrides []schema.Override) {
	c, model := &l.coder, &l.parameters
	var result []schema.Override
	for index := range l.channels {
		override, exists := findOverride(model.current.Overrides, index)
		next, nextExists := findOverride(overrides, index)
		if c.codeFlag(&model.hasNewOverride, exists != nextExists || !areOverridesEqual(override, next)) {
			l.checksum.add(uint64(index))
			if exists = c.codeRawBit(nextExists); exists {
				override = l.codeOverride(next)
			}
		}
		if exists {
			result = append(result, override)
		}
	}
	model.current.Overrides = result
}

func (l *lane) codeOverride(override schema.Override) schema.Override {
	c := &l.coder
	result := schema.Override{Channel: override.Channel}
	if c.codeRawBit(math.Float64bits(override.LeaseBound) != 0) {
		result.LeaseBound = c.codeRawFloat(override.LeaseBound)
	}
	l.checksum.add(math.Float64bits(result.LeaseBound))
	guardCount := c.checkLimit("guard count", int64(len(override.Guards)), schema.MaxGuardCount)
	for index := range int(c.checkLimit("guard count", int64(c.codeRawBits(uint64(guardCount), guardCountBits)), schema.MaxGuardCount)) {
		var threshold float64
		if !c.isDecoding {
			threshold = override.Guards[index]
		}
		threshold = c.codeRawFloat(threshold)
		l.checksum.add(math.Float64bits(threshold))
		result.Guards = append(result.Guards, threshold)
	}
	return result
}

// findOverride returns the override of channel, or an empty one and false.
func findOverride(overrides []schema.Override, channel int) (schema.Override, bool) {
	index, found := slices.BinarySearchFunc(overrides, channel, func(override schema.Override, channel int) int {
		return override.Channel - channel
	})
	if !found {
		return schema.Override{Channel: channel}, false
	}
	return overrides[index], true
}

func areOverridesEqual(a, b schema.Override) bool {
	return a.Channel == b.Channel && areBitsEqual(a.LeaseBound, b.LeaseBound) && slices.EqualFunc(a.Guards, b.Guards, areBitsEqual)
}

func areBitsEqual(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// applyParameters derives every bounded channel's bound from the current parameters.
func (l *lane) applyParameters() {
	current := &l.parameters.current
	for index := range l.bounded {
		channel := &l.bounded[index]
		bound := l.channels[channel.index].BoundAt(current.Level)
		override, _ := findOverride(current.Overrides, int(channel.index))
		if override.LeaseBound > 0 && override.LeaseBound < bound {
			bound = override.LeaseBound
		}
		channel.setBound(bound)
		channel.hasGuards = len(override.Guards) > 0
	}
}
