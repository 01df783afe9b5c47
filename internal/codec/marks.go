package codec

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/schema"
)

// markModel codes which Good samples are schema.Held, and which faults are a schema.DisputeMark. A lane has none until
// its segment's first such sample, so a source that holds nothing pays nothing.
type markModel struct {
	channels  []channelMarks
	isDispute entropy.BitModel
	duration  entropy.IntegerModel
}

type channelMarks struct {
	// value is the last decoded number, and history has one bit per recent number, set if that was held.
	value   schema.Value
	history uint8
	// isHeld is indexed by whether the decoded number has changed, and by the last two bits of history.
	isHeld [8]entropy.BitModel
}

func newMarkModel(channelCount int) *markModel {
	return &markModel{channels: make([]channelMarks, channelCount)}
}

// codeMarks follows the values of table, which predict the flags, and replaces its base qualities.
func (m *markModel) codeMarks(c *entropy.Coder, checksum *entropy.Checksum, table *scan.Table) {
	marks := table.Marks
	for cell, quality := range table.Qualities[:len(table.Times)*table.Width] {
		var mark schema.QualifiedValue
		if len(marks) > 0 && marks[0].Cell == cell {
			mark, marks = marks[0].QualifiedValue, marks[1:]
		}
		isMarked := mark.Quality != schema.Absent
		switch channel := &m.channels[cell%table.Width]; quality {
		case schema.Good:
			context := numeric.ToInt(table.Values[cell] != channel.value)<<2 | int(channel.history&3)
			isMarked = c.CodeFlag(&channel.isHeld[context], isMarked)
			channel.value, channel.history = table.Values[cell], channel.history<<1|uint8(numeric.ToInt(isMarked))
			if isMarked {
				table.Qualities[cell] = schema.Held
			}
		case schema.SensorFault:
			if isMarked = c.CodeFlag(&m.isDispute, isMarked); isMarked {
				table.Qualities[cell] = schema.DisputeMark
				table.Values[cell] = schema.Value(c.CodeInteger(&m.duration, int64(mark.Value)))
			}
		}
		if isMarked {
			checksum.Add(uint64(cell))
		}
	}
}

func (m *markModel) visitState(v *entropy.StateVisitor) {
	for index := range m.channels {
		channel := &m.channels[index]
		entropy.VisitUnsigned(v, &channel.value, math.MaxUint64)
		entropy.VisitUnsigned(v, &channel.history, math.MaxUint8)
		v.VisitModels(channel.isHeld[:])
	}
	entropy.VisitSigned(v, &m.isDispute)
	v.VisitIntegerModels(&m.duration)
}
