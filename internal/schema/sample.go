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
	// Good is the only quality that carries a number.
	Good
	// SensorFault is a sample that was NaN or infinite, or that its source marked bad.
	SensorFault
	// NoData is a sample for which the source reported that it has no value.
	NoData
)

func (q Quality) String() string {
	return [...]string{"absent", "good", "sensor_fault", "no_data"}[q&3]
}

// Value holds the 64 bits of a number. The channel's Kind selects their interpretation.
type Value uint64

// FloatValue returns the Value of a Float channel.
func FloatValue(number float64) Value { return Value(math.Float64bits(number)) }

// Float interprets v as the value of a Float channel.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v)) }

// Block is a row-major table of samples: channel c of row r has index r*Width+c.
type Block struct {
	Width int
	// Times holds one Unix time in milliseconds per row. Rows need not be ordered by time,
	// because a slow channel's reading can arrive after a later reading of another channel.
	Times     []int64
	Qualities []Quality
	// Values is zero where the quality is not Good. A Good Float value is finite.
	Values []Value
	// Bounds is empty in a block of readings. In a decoded block it holds each sample's bound.
	Bounds []float64
}

// Reset removes all rows and keeps the allocated storage.
func (b *Block) Reset(width int) {
	*b = Block{Width: width, Times: b.Times[:0], Qualities: b.Qualities[:0], Values: b.Values[:0], Bounds: b.Bounds[:0]}
}

// AppendRow adds a row of Absent samples and returns its slices for the caller to fill.
// It does not extend Bounds.
func (b *Block) AppendRow(timeMs int64) ([]Quality, []Value) {
	start, end := len(b.Values), len(b.Values)+b.Width
	b.Times = append(b.Times, timeMs)
	b.Qualities = slices.Grow(b.Qualities, b.Width)[:end]
	b.Values = slices.Grow(b.Values, b.Width)[:end]
	clear(b.Qualities[start:])
	clear(b.Values[start:])
	return b.Qualities[start:], b.Values[start:]
}

// Row returns the samples of the row at index.
func (b *Block) Row(index int) ([]Quality, []Value) {
	start, end := index*b.Width, (index+1)*b.Width
	return b.Qualities[start:end], b.Values[start:end]
}
