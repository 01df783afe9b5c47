package field

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/schema"
)

// OverrideModel codes a frame's overrides as changes from those of the previous frame.
type OverrideModel struct{ HasChanges, HasChange entropy.BitModel }

// Code replaces current with overrides, and reports whether they differ.
func (m *OverrideModel) Code(
	c *entropy.Coder, checksum *entropy.Checksum, current *[]schema.Override, overrides []schema.Override,
	channelCount int, codeOverride func(previous, next schema.Override) schema.Override,
) bool {
	if !c.CodeFlag(&m.HasChanges, !slices.EqualFunc(overrides, *current, AreOverridesEqual)) {
		return false
	}
	var result []schema.Override
	for index := range channelCount {
		override, exists := FindOverride(*current, index)
		next, nextExists := FindOverride(overrides, index)
		if c.CodeFlag(&m.HasChange, exists != nextExists || !AreOverridesEqual(override, next)) {
			checksum.Add(uint64(index))
			exists = c.CodeRawBit(nextExists)
			if exists {
				override = codeOverride(override, next)
				checksum.Add(math.Float64bits(override.LeaseBound))
				for _, threshold := range override.Guards {
					checksum.Add(math.Float64bits(threshold))
				}
			}
		}
		if exists {
			result = append(result, override)
		}
	}
	*current = result
	return true
}

// FindOverride returns the override of channel, or an empty one and false.
func FindOverride(overrides []schema.Override, channel int) (schema.Override, bool) {
	index, found := slices.BinarySearchFunc(overrides, channel, func(override schema.Override, channel int) int {
		return override.Channel - channel
	})
	if !found {
		return schema.Override{Channel: channel}, false
	}
	return overrides[index], true
}

// AreOverridesEqual compares every bit.
func AreOverridesEqual(a, b schema.Override) bool {
	return a.Channel == b.Channel && AreBitsEqual(a.LeaseBound, b.LeaseBound) &&
		slices.EqualFunc(a.Guards, b.Guards, AreBitsEqual)
}

// AreBitsEqual tells 0 from -0.
func AreBitsEqual(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// VisitOverrides visits the overrides of a lane with channelCount channels.
func VisitOverrides(v *entropy.StateVisitor, overrides *[]schema.Override, channelCount int) {
	entropy.VisitLength(v, overrides, channelCount)
	for index := range *overrides {
		override := &(*overrides)[index]
		entropy.VisitUnsigned(v, &override.Channel, channelCount-1)
		v.VisitFloat64(&override.LeaseBound)
		entropy.VisitLength(v, &override.Guards, schema.MaxSentGuardCount)
		for guard := range override.Guards {
			v.VisitFloat64(&override.Guards[guard])
		}
	}
}
