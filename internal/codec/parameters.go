package codec

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/exact"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

const levelBits, reasonBits, guardCountBits = 3, 2, 4

// These fail to compile if a limit outgrows its field.
const (
	_ uint = 1<<levelBits - 1 - schema.MaxLevel
	_ uint = 1<<reasonBits - uint(schema.ReasonCount)
	_ uint = 1<<guardCountBits - 1 - schema.MaxSentGuardCount
)

// parameterModel codes Parameters as changes from those of the previous frame.
type parameterModel struct {
	current              schema.Parameters
	hasNewAllocation     entropy.BitModel
	namesGuards          entropy.BitModel
	decision, clockError entropy.IntegerModel
	overrides            field.OverrideModel
	// thresholds is nil until the first override.
	thresholds *thresholdModel
	// hasPriors is no part of the state.
	hasPriors bool
}

func (m *parameterModel) setPriors() {
	m.hasPriors, m.namesGuards = true, entropy.NewBitModel(0.1, 1)
	m.decision.InitializeSmall(0.95, 0.8)
	m.clockError.InitializeSmall(0.05, 1)
}

// codeRareBit codes a bit of an allocation that is seldom set.
func (m *parameterModel) codeRareBit(c *entropy.Coder, bit bool) bool {
	if !m.hasPriors {
		return c.CodeRawBit(bit)
	}
	return c.CodeFlag(new(entropy.NewBitModel(1.0/16, 0)), bit)
}

// recentCount is the number of thresholds and lease bounds that a lane remembers.
const recentCount = 16

// thresholdModel makes a number of an override cheap if the channel or the lane has just had it.
type thresholdModel struct {
	// recent starts with the number that was coded last.
	recent                     [recentCount]float64
	position, guardCount       [recentCount]entropy.BitModel
	hasLease, isKept, isRecent entropy.BitModel
	numbers                    exact.NumberModel
}

// codeParameters also raises the markFormat to format. An allocation that changes nothing signals each step.
func (l *lane) codeParameters(p schema.Parameters, attachedGuards GuardSet, format markFormat) {
	c, model := &l.coder, &l.parameters
	namesGuards := l.shouldNameGuards(p.Overrides)
	current := &model.current
	current.Skip = schema.SkipNone
	isNew := namesGuards || !isSameAllocation(&p, current)
	hasNewAllocation := c.CodeFlag(&model.hasNewAllocation, isNew || l.getMarkFormat() < format)
	for hasNewAllocation {
		next, raisesFormat := p, l.getMarkFormat() < format
		if raisesFormat {
			next = *current
		}
		if l.codeAllocation(next, namesGuards && !raisesFormat, attachedGuards) || l.getMarkFormat() == marksCompact {
			break
		}
		l.raiseMarkFormat()
		hasNewAllocation = c.CodeRawBit(isNew || l.getMarkFormat() < format)
	}
	current.ClockErrorMs = uint32(c.CodeChange(&model.clockError, int64(current.ClockErrorMs), int64(p.ClockErrorMs)))
	l.checksum.Add(uint64(current.ClockErrorMs)<<32 | uint64(current.Decision)<<16 | uint64(current.Reason)<<8 |
		uint64(current.Skip)<<4 | uint64(numeric.ToInt(current.IsTimeEstimated))<<3 |
		uint64(numeric.ToInt(current.Shed)<<7|numeric.ToInt(current.Decimated)<<6) | uint64(current.Level))
	hasNewOverrides := model.overrides.Code(c, &l.checksum, &current.Overrides, p.Overrides, len(l.channels),
		l.codeOverride)
	if hasNewAllocation || hasNewOverrides {
		l.bounds.Apply(l.channels, current)
	}
}

func isSameAllocation(a, b *schema.Parameters) bool {
	return a.Level == b.Level && a.Decimated == b.Decimated && a.Shed == b.Shed && a.Reason == b.Reason &&
		a.Decision == b.Decision && a.Skip == b.Skip && a.IsTimeEstimated == b.IsTimeEstimated
}

// codeAllocation codes the fields that isSameAllocation compares, and reports whether it has changed anything.
func (l *lane) codeAllocation(p schema.Parameters, namesGuards bool, attachedGuards GuardSet) bool {
	c, model := &l.coder, &l.parameters
	current, previous := &model.current, model.current
	if model.codeRareBit(c, p.Skip != schema.SkipNone) {
		current.Skip = schema.SkipShedding
		if c.CodeRawBit(p.Skip == schema.SkipInterruption) {
			current.Skip = schema.SkipInterruption
		}
	}
	current.IsTimeEstimated = model.codeRareBit(c, p.IsTimeEstimated)
	current.Level = uint8(codeLimited(c, "level", int64(p.Level), schema.MaxLevel, levelBits))
	current.Decimated = c.CodeRawBit(p.Decimated)
	current.Shed = model.codeRareBit(c, p.Shed)
	current.Reason = schema.Reason(codeLimited(c, "reason", int64(p.Reason), int64(schema.ReasonCount-1), reasonBits))
	current.Decision += uint16(c.CodeInteger(&model.decision, int64(int16(p.Decision-current.Decision))))
	if c.CodeFlag(&model.namesGuards, namesGuards) {
		current.Overrides = l.codeGuardSet(p.Overrides, attachedGuards)
		return true
	}
	return !isSameAllocation(current, &previous)
}

// codeLimited codes value in bitCount bits. It fails on both ends if value is outside 0 to limit.
func codeLimited(c *entropy.Coder, name string, value, limit int64, bitCount int) int64 {
	return c.CheckLimit(name, int64(c.CodeRawBits(uint64(c.CheckLimit(name, value, limit)), bitCount)), limit)
}

func (l *lane) codeOverride(previous, next schema.Override) schema.Override {
	if l.parameters.thresholds == nil {
		l.parameters.thresholds = new(thresholdModel)
	}
	c, model := &l.coder, l.parameters.thresholds
	result := schema.Override{Channel: previous.Channel}
	if c.CodeFlag(&model.hasLease, math.Float64bits(next.LeaseBound) != 0) {
		result.LeaseBound = model.codeNumber(c, next.LeaseBound)
	}
	guardCount := c.CheckLimit("guard count", int64(len(next.Guards)), schema.MaxSentGuardCount)
	guardCount = int64(c.CodeSymbol(model.guardCount[:], int(guardCount)))
	// Thresholds ascend, so those that are kept come in their previous order.
	keepable := previous.Guards
	for index := range c.CheckLimit("guard count", guardCount, schema.MaxSentGuardCount) {
		var threshold float64
		if !c.IsDecoding {
			threshold = next.Guards[index]
		}
		position := slices.IndexFunc(keepable, func(kept float64) bool { return field.AreBitsEqual(kept, threshold) })
		if len(keepable) > 0 && c.CodeFlag(&model.isKept, position >= 0) {
			skipCount := 0
			for skipCount < len(keepable)-1 && c.CodeRawBit(skipCount < position) {
				skipCount++
			}
			threshold, keepable = keepable[skipCount], keepable[skipCount+1:]
		} else {
			threshold = model.codeNumber(c, threshold)
		}
		result.Guards = append(result.Guards, threshold)
	}
	return result
}

func (m *thresholdModel) codeNumber(c *entropy.Coder, number float64) float64 {
	position := slices.IndexFunc(m.recent[:], func(recent float64) bool { return field.AreBitsEqual(recent, number) })
	if c.CodeFlag(&m.isRecent, position >= 0) {
		position = c.CodeSymbol(m.position[:], position)
		number = m.recent[position]
	} else {
		position, number = recentCount-1, m.numbers.Code(c, number)
	}
	copy(m.recent[1:], m.recent[:position])
	m.recent[0] = number
	return number
}

func (m *parameterModel) visitState(v *entropy.StateVisitor, channelCount int) {
	entropy.VisitSigned(v, &m.hasNewAllocation, &m.namesGuards, &m.overrides.HasChanges, &m.overrides.HasChange)
	v.VisitIntegerModels(&m.decision, &m.clockError)
	p := &m.current
	entropy.VisitUnsigned(v, &p.Level, schema.MaxLevel)
	v.VisitBool(&p.Decimated)
	v.VisitBool(&p.Shed)
	v.VisitBool(&p.IsTimeEstimated)
	entropy.VisitUnsigned(v, &p.Reason, schema.ReasonCount-1)
	entropy.VisitUnsigned(v, &p.Decision, math.MaxUint16)
	entropy.VisitUnsigned(v, &p.ClockErrorMs, math.MaxUint32)
	field.VisitOverrides(v, &p.Overrides, channelCount)
	if visitPresence(v, &m.thresholds, func() *thresholdModel { return new(thresholdModel) }) {
		t := m.thresholds
		for index := range t.recent {
			v.VisitFloat64(&t.recent[index])
		}
		v.VisitModels(t.position[:])
		v.VisitModels(t.guardCount[:])
		entropy.VisitSigned(v, &t.hasLease, &t.isKept, &t.isRecent)
		t.numbers.VisitState(v)
	}
}
