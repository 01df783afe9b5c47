package codec

import (
	"math"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/schema"
)

// markModel codes which Good samples are schema.Held, and which faults are a schema.DisputeMark. A lane has none until
// its segment's first such sample, so a source that holds nothing pays nothing.
type markModel struct {
	channels []channelMarks
	// compact is nil until the segment changes to the compact marks.
	compact   *compactMarks
	isDispute entropy.BitModel
	duration  entropy.IntegerModel
}

type channelMarks struct {
	// value is the last decoded number, and history has one bit per recent number, set if that was held.
	value   schema.Value
	history uint8
	// isHeld is indexed by whether the decoded number has changed, and by the last two bits of history. The compact
	// marks have their own index.
	isHeld [8]entropy.BitModel
	// hasHeld is the one flag of a widened frame. It is indexed by whether history has a held number. The compact marks
	// do not use it.
	hasHeld [2]entropy.BitModel
}

// markFormat is the code of a segment's marks. It only rises.
type markFormat uint8

const (
	marksNone markFormat = iota
	marksPlain
	marksCompact
)

func (l *lane) getMarkFormat() markFormat {
	switch {
	case l.marks == nil:
		return marksNone
	case l.marks.compact == nil:
		return marksPlain
	}
	return marksCompact
}

// raiseMarkFormat changes to the next markFormat, which must exist.
func (l *lane) raiseMarkFormat() {
	if l.marks == nil {
		l.marks = &markModel{channels: make([]channelMarks, len(l.channels))}
	} else {
		l.marks.startCompact(l.channels)
	}
}

// AllowCompactMarks states whether the decoder reads the compact marks. A segment that has them keeps them.
func (e *Encoder) AllowCompactMarks(isAllowed bool) { e.chooser.allowsCompactMarks = isAllowed }

// selectMarkFormat returns the least markFormat for the frame with table. chooser is nil when decoding.
func selectMarkFormat(table *scan.Table, chooser *chooser) markFormat {
	switch {
	case chooser == nil || len(table.Marks) == 0:
		return marksNone
	case chooser.allowsCompactMarks:
		return marksCompact
	}
	return marksPlain
}

func (m *markModel) prefetchChannels() {
	prefetch.LoadSlice(m.channels)
	if m.compact != nil {
		prefetch.LoadSlice(m.compact.channels)
	}
}

// codeMarks follows the values of table, which predict the flags, and replaces its base qualities.
func (l *lane) codeMarks(table *scan.Table) {
	c, m, p := &l.coder, l.marks, &l.parameters.current
	for index := 0; index < len(table.Marks) && !c.IsDecoding; index++ {
		mark := &table.Marks[index]
		if table.Qualities[mark.Cell] = schema.Held; mark.Quality == schema.DisputeMark {
			table.Qualities[mark.Cell], table.Values[mark.Cell] = mark.Quality, mark.Value
		}
	}
	width, cellCount, qualities := table.Width, len(table.Times)*table.Width, table.Qualities
	for column := range m.channels {
		channel, lastCell, hasHeld := &m.channels[column], -1, false
		for cell := cellCount - width + column; cell >= 0 && lastCell < 0; cell -= width {
			if qualities[cell].IsGood() {
				lastCell = cell
			}
		}
		for cell := column; cell <= lastCell && !c.IsDecoding; cell += width {
			hasHeld = hasHeld || qualities[cell] == schema.Held
		}
		// Exact flags would cost many times as much as widened values. The live value keeps its own, and so does each
		// sample of a channel with a guard or a lease. Backfill restores the others.
		isCoarse := lastCell >= 0 && table.Bounds[lastCell] > l.channels[column].Bound
		if isCoarse {
			_, hasOverride := field.FindOverride(p.Overrides, column)
			isCoarse = !hasOverride
		}
		if isCoarse && m.compact != nil {
			hasHeld = m.compact.codeHolding(c, column, hasHeld)
		} else if isCoarse {
			hasHeld = c.CodeFlag(&channel.hasHeld[numeric.ToInt(channel.history != 0)], hasHeld)
		}
		for cell := column; cell < cellCount; cell += width {
			switch quality := &qualities[cell]; *quality {
			case schema.Good, schema.Held:
				isHeld := hasHeld
				switch {
				case isCoarse && (!hasHeld || cell != lastCell):
				case m.compact != nil:
					class := classifyDistance(channel.value, table.Values[cell], table.Bounds[cell])
					isHeld = m.compact.codeHeld(c, column, channel, class, *quality == schema.Held, isCoarse)
				default:
					context := numeric.ToInt(table.Values[cell] != channel.value)<<2 | int(channel.history&3)
					isHeld = c.CodeFlag(&channel.isHeld[context], *quality == schema.Held)
				}
				channel.value, channel.history = table.Values[cell], channel.history<<1|uint8(numeric.ToInt(isHeld))
				if *quality = schema.Good; isHeld {
					*quality = schema.Held
					l.checksum.Add(uint64(cell))
				}
			case schema.SensorFault, schema.DisputeMark:
				if c.CodeFlag(&m.isDispute, *quality == schema.DisputeMark) {
					*quality = schema.DisputeMark
					table.Values[cell] = schema.Value(c.CodeInteger(&m.duration, int64(table.Values[cell])))
					l.checksum.Add(uint64(cell))
				}
			}
		}
	}
}

func (m *markModel) visitState(v *entropy.StateVisitor) {
	for index := range m.channels {
		channel := &m.channels[index]
		entropy.VisitUnsigned(v, &channel.value, math.MaxUint64)
		entropy.VisitUnsigned(v, &channel.history, math.MaxUint8)
		v.VisitModels(channel.isHeld[:])
		v.VisitModels(channel.hasHeld[:])
	}
	entropy.VisitSigned(v, &m.isDispute)
	v.VisitIntegerModels(&m.duration)
	if m.compact != nil {
		m.compact.visitState(v)
	}
}
