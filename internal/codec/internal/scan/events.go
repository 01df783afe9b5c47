package scan

import (
	"math/bits"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// EventModel codes the times and channels of event rows: the leading rows of a decimated frame that have only Good
// samples of exact channels. As scans, they would disturb every prediction of the rows around them.
type EventModel struct {
	// hasEvent is indexed by whether the frame has had one.
	hasEvent              [2]entropy.BitModel
	isMultiple, isSampled entropy.BitModel
	age                   entropy.FineIntegerModel
}

// NewEventModel returns the EventModel of a segment's start.
func NewEventModel() EventModel {
	return EventModel{
		hasEvent:   [2]entropy.BitModel{entropy.NewBitModel(0.1, 4), entropy.NewBitModel(0.25, 4)},
		isMultiple: entropy.NewBitModel(0.75, 2),
	}
}

// Clear leaves t without scans.
func (t *Table) Clear(width int) { t.resize(width, 0) }

// TakeEvents fills t with the event rows of rows, and returns the others. The last row is never an event.
func (t *Table) TakeEvents(rows *schema.RowTable, channels []schema.Channel) schema.RowTable {
	count := 0
	for count+1 < len(rows.Times) && isEventRow(rows, count, channels) {
		count++
	}
	t.resize(len(channels), count)
	for row := range count {
		t.Times[row] = rows.Times[row]
		t.addRow(row, rows, row, channels)
	}
	first := count * rows.Width
	return schema.RowTable{
		Width: rows.Width, Times: rows.Times[count:], Qualities: rows.Qualities[first:], Values: rows.Values[first:],
	}
}

func isEventRow(rows *schema.RowTable, row int, channels []schema.Channel) bool {
	qualities, values := rows.Row(row)
	for column, quality := range qualities {
		channel := &channels[column]
		if quality != schema.Absent && (quality != schema.Good || field.IsBounded(channel) ||
			channel.Kind == schema.Float && !numeric.IsFinite(values[column].Float())) {
			return false
		}
	}
	return hasSample(qualities)
}

// EventContext is what both ends know of a frame's events.
type EventContext struct {
	// ExactColumns is not empty.
	ExactColumns []int
	// Events usually lie after FromMs and before ToMs, at a multiple of UnitMs from the latter.
	FromMs, ToMs, UnitMs int64
	CountLimit           int
}

// Code codes the times and qualities of t. Decoding leaves its values 0.
func (m *EventModel) Code(c *entropy.Coder, t *Table, context EventContext) {
	count := 0
	for count < context.CountLimit && c.Err() == nil && c.CodeFlag(&m.hasEvent[min(count, 1)], count < len(t.Times)) {
		count++
	}
	if c.IsDecoding {
		t.resize(t.Width, count)
	}
	for event := range count {
		t.Times[event] = m.codeTime(c, t.Times[event], &context)
		context.FromMs = t.Times[event]
		isEmpty := true
		for index, column := range context.ExactColumns {
			cell := event*t.Width + column
			if isEmpty && index == len(context.ExactColumns)-1 ||
				c.CodeFlag(&m.isSampled, t.Qualities[cell] != schema.Absent) {
				t.Qualities[cell], t.SampleTimes[cell], isEmpty = schema.Good, t.Times[event], false
			}
		}
	}
}

func (m *EventModel) codeTime(c *entropy.Coder, timeMs int64, context *EventContext) int64 {
	const maxStepCount = 1 << 12
	unitMs := max(context.UnitMs, 1)
	ageMs, stepCount := context.ToMs-timeMs, (context.ToMs-context.FromMs-1)/unitMs
	if stepCount > 0 && stepCount <= maxStepCount &&
		c.CodeFlag(&m.isMultiple, ageMs > 0 && ageMs%unitMs == 0 && ageMs/unitMs <= stepCount) {
		step := uint64(0)
		if !c.IsDecoding {
			step = uint64(ageMs/unitMs - 1)
		}
		return context.ToMs - unitMs*int64(1+c.CodeRawBits(step, bits.Len64(uint64(stepCount-1))))
	}
	return context.ToMs - c.CodeFineInteger(&m.age, ageMs)
}

// VisitState visits every field.
func (m *EventModel) VisitState(v *entropy.StateVisitor) {
	v.VisitModels(m.hasEvent[:])
	entropy.VisitSigned(v, &m.isMultiple, &m.isSampled)
	v.VisitFineIntegerModels(&m.age)
}
