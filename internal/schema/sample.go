package schema

import (
	"math"
	"slices"
)

// Quality describes one sample. It is independent of staleness.
type Quality uint8

const (
	// Absent means that the channel was not sampled in this row: its as-of time does not advance.
	Absent Quality = iota
	// Good is a number that the source has measured at the sample's time. Use IsGood to accept Held too.
	Good
	// SensorFault is a sample that was NaN or infinite, or that its source marked bad.
	SensorFault
	// NoData is a sample for which the source reported that it has no value.
	NoData
	// Disputed is a Held sample in the range of a DisputeMark. It keeps its number. Only reads of history return it.
	Disputed
	// Held is a good number that the source measured earlier, and still reported at the sample's time.
	Held
	// DisputeMark states that a change has arrived late, so that its channel's Held samples before it are Disputed.
	// Its Value is no number, but the length of that range in milliseconds.
	DisputeMark
	// MaxQuality is the highest valid code.
	MaxQuality = DisputeMark
)

func (q Quality) String() string {
	return [...]string{"absent", "good", "sensor_fault", "no_data", "disputed", "held", "dispute_mark", "invalid"}[q&7]
}

// IsGood reports whether the sample has a number on which a client can act.
func (q Quality) IsGood() bool { return q == Good || q == Held }

// IsHeld reports whether the sample repeats an earlier measurement.
func (q Quality) IsHeld() bool { return q == Held || q == Disputed }

// HasValue reports whether the sample's Value has a meaning.
func (q Quality) HasValue() bool { return q == Good || q > NoData }

// GetReported returns the quality that the API states beside IsHeld, with the same code: at most Disputed.
func (q Quality) GetReported() Quality {
	return [...]Quality{Absent, Good, SensorFault, NoData, Disputed, Good, Disputed, NoData}[q&7]
}

// GetBase returns the quality that predictors see: Good for any number, and at most NoData.
func (q Quality) GetBase() Quality {
	return [...]Quality{Absent, Good, SensorFault, NoData, Good, Good, SensorFault, NoData}[q&7]
}

// Value holds the 64 bits of a number. The channel's Kind selects their interpretation.
type Value uint64

// FloatValue returns the Value of a Float channel.
func FloatValue(number float64) Value { return Value(math.Float64bits(number)) }

// Float interprets v as the value of a Float channel.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v)) }

// GetDisputeStartMs interprets v as the value of a DisputeMark at markMs, and returns the start of its range.
func (v Value) GetDisputeStartMs(markMs int64) int64 {
	return markMs - int64(min(v, Value(max(markMs, 0))))
}

// RowTable is a row-major table of samples: channel c of row r has index r*Width+c.
type RowTable struct {
	Width int
	// Times holds one Unix time in milliseconds per row. Rows need not be ordered by time,
	// because a slow channel's reading can arrive after a later reading of another channel.
	Times     []int64
	Qualities []Quality
	// Values is zero unless the quality HasValue. A good Float value is finite.
	Values []Value
	// Bounds is empty in a table of readings. In a decoded table it holds each sample's bound.
	Bounds []float64
}

// Reset removes all rows and keeps the allocated storage.
func (t *RowTable) Reset(width int) {
	*t = RowTable{
		Width: width, Times: t.Times[:0], Qualities: t.Qualities[:0], Values: t.Values[:0], Bounds: t.Bounds[:0],
	}
}

// AppendRow adds a row of Absent samples and returns its slices for the caller to fill.
// It does not extend Bounds.
func (t *RowTable) AppendRow(timeMs int64) ([]Quality, []Value) {
	start, end := len(t.Values), len(t.Values)+t.Width
	t.Times = append(t.Times, timeMs)
	t.Qualities = slices.Grow(t.Qualities, t.Width)[:end]
	t.Values = slices.Grow(t.Values, t.Width)[:end]
	clear(t.Qualities[start:])
	clear(t.Values[start:])
	return t.Qualities[start:], t.Values[start:]
}

// AppendRows adds the rows of source from start to below end. It does not extend Bounds.
func (t *RowTable) AppendRows(source *RowTable, start, end int) {
	t.Times = append(t.Times, source.Times[start:end]...)
	t.Qualities = append(t.Qualities, source.Qualities[start*t.Width:end*t.Width]...)
	t.Values = append(t.Values, source.Values[start*t.Width:end*t.Width]...)
}

// Row returns the samples of the row at index.
func (t *RowTable) Row(index int) ([]Quality, []Value) {
	start, end := index*t.Width, (index+1)*t.Width
	return t.Qualities[start:end], t.Values[start:end]
}
