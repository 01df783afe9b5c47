package codec

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// A distance class grades the change of a channel's decoded number. Two numbers for one reading are at most two bounds
// apart, so a sample of distantClass is held only after a skip or a change of the bound.
const (
	equalClass = iota
	nearClass
	middleClass
	farClass
	distantClass
)

// maxHeldCount is the memory of a channel's flags, in samples. Their probability follows the weather.
const maxHeldCount = 255

// compactMarks predicts a held flag from the distance class. journal/decisions/compact-marks.md has the measurements.
type compactMarks struct {
	channels []compactChannel
	// isHolding is indexed by the channel's previous flag.
	isHolding [2]entropy.BitModel
	// isNewestHeld is indexed by compactChannel.wasHeld, and by the distance class.
	isNewestHeld  [2][distantClass]entropy.BitModel
	isDistantHeld entropy.BitModel
}

type compactChannel struct {
	// isHolding means that a coarse frame flags all numbers but the newest. wasHeld is the last exact flag.
	isHolding, wasHeld bool
}

// startCompact replaces the probabilities of the held flags with their priors.
func (m *markModel) startCompact(channels []schema.Channel) {
	priors := [2][distantClass]float64{{0.2, 0.1, 0.06, 0.02}, {0.6, 0.15, 0.08, 0.03}}
	k := &compactMarks{channels: make([]compactChannel, len(channels))}
	k.isDistantHeld = entropy.NewBitModel(1.0/1024, 64)
	k.isHolding = [2]entropy.BitModel{entropy.NewBitModel(0.2, 2), entropy.NewBitModel(1-1.0/1024, 64)}
	for wasHeld := range priors {
		for class, probability := range priors[wasHeld] {
			k.isNewestHeld[wasHeld][class] = entropy.NewBitModel(probability/2, 4)
			for column := range channels {
				model := &m.channels[column].isHeld[wasHeld*distantClass+class]
				if *model = entropy.NewBitModel(probability, 4); !field.IsBounded(&channels[column]) {
					*model = entropy.NewBitModel(0.9, 2)
				}
			}
		}
	}
	m.compact = k
}

// classifyDistance returns the distance class of value, which has bound and follows previous.
func classifyDistance(previous, value schema.Value, bound float64) int {
	if value == previous {
		return equalClass
	} else if bound == 0 {
		return distantClass
	}
	distance := math.Abs(value.Float()-previous.Float()) / bound
	return nearClass + numeric.ToInt(distance > 0.6) + numeric.ToInt(distance > 1.3) + numeric.ToInt(distance > 2)
}

// codeHolding codes whether a coarse column has a held sample in the frame. It precedes the column's other flags.
func (k *compactMarks) codeHolding(c *entropy.Coder, column int, hasHeld bool) bool {
	channel := &k.channels[column]
	channel.isHolding = c.CodeFlag(&k.isHolding[numeric.ToInt(channel.isHolding)], hasHeld)
	return channel.isHolding
}

// codeHeld codes the exact flag of a number of column, whose other models are in marks.
func (k *compactMarks) codeHeld(
	c *entropy.Coder, column int, marks *channelMarks, class int, isHeld, isCoarse bool,
) bool {
	channel := &k.channels[column]
	switch wasHeld := numeric.ToInt(channel.wasHeld); {
	case class == distantClass:
		isHeld = c.CodeFlag(&k.isDistantHeld, isHeld)
	case isCoarse:
		isHeld = c.CodeFlag(&k.isNewestHeld[wasHeld][class], isHeld)
	default:
		model := &marks.isHeld[wasHeld*distantClass+class]
		isHeld = c.CodeFlag(model, isHeld)
		if class != equalClass {
			model.LimitCount(maxHeldCount)
		}
	}
	channel.isHolding, channel.wasHeld = channel.isHolding || isHeld, isHeld
	return isHeld
}

func (k *compactMarks) visitState(v *entropy.StateVisitor) {
	for column := range k.channels {
		v.VisitBool(&k.channels[column].isHolding)
		v.VisitBool(&k.channels[column].wasHeld)
	}
	v.VisitModels(k.isHolding[:])
	v.VisitModels(k.isNewestHeld[0][:])
	v.VisitModels(k.isNewestHeld[1][:])
	entropy.VisitSigned(v, &k.isDistantHeld)
}
