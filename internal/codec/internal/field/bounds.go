package field

import (
	"errors"
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/schema"
)

// IsBounded reports whether a channel is quantized. All others are sent exactly.
func IsBounded(channel *schema.Channel) bool {
	return channel.Kind == schema.Float && channel.Bound > 0
}

// Bounds holds what the parameters mean for each bounded channel of a lane.
type Bounds struct {
	// Columns holds the channels' indexes in the lane.
	Columns    []uint16
	Quantizers []residual.Quantizer
	// GuardedValues holds each channel's last decoded value from a time when it had guards.
	GuardedValues []float64
	// thresholds is nil unless some channel has guards.
	thresholds [][]float64
	Guards     GuardModel
}

// NewBounds returns the nominal bounds.
func NewBounds(channels []schema.Channel) Bounds {
	count := 0
	for index := range channels {
		count += numeric.ToInt(IsBounded(&channels[index]))
	}
	b := Bounds{
		Columns: make([]uint16, 0, count), Quantizers: make([]residual.Quantizer, 0, count),
		GuardedValues: make([]float64, count),
	}
	for index := range channels {
		if IsBounded(&channels[index]) {
			b.Columns = append(b.Columns, uint16(index))
			b.Quantizers = append(b.Quantizers, residual.NewQuantizer(channels[index].Bound))
		}
	}
	return b
}

// Apply derives every bound and guard from p.
func (b *Bounds) Apply(channels []schema.Channel, p *schema.Parameters) {
	b.thresholds = nil
	for index, column := range b.Columns {
		bound := channels[column].BoundAt(p.Level)
		override, _ := FindOverride(p.Overrides, int(column))
		if override.LeaseBound > 0 && override.LeaseBound < bound {
			bound = override.LeaseBound
		}
		b.Quantizers[index] = b.Quantizers[index].WithBound(bound)
		if len(override.Guards) > 0 {
			if b.thresholds == nil {
				b.thresholds = make([][]float64, len(b.Columns))
			}
			b.thresholds[index] = override.Guards
		}
	}
}

// ErrNotFinite means that a frame decodes to a number that no encoder sends.
var ErrNotFinite = errors.New("a good sample is not finite")

// CodeInterval returns the value and bound that a client gets for reading, which the channel at
// index has quantized to value.
func (b *Bounds) CodeInterval(c *entropy.Coder, index int, value, reading float64) (float64, float64) {
	bound := b.Quantizers[index].Bound
	if b.thresholds != nil && b.thresholds[index] != nil {
		value, bound = b.Guards.code(c, b.thresholds[index], &b.GuardedValues[index], value, bound, reading)
	}
	if !numeric.IsFinite(value) {
		c.Fail(ErrNotFinite)
	}
	return value, bound
}

// CodeIntervals moves quantized, as in residual.Samples, to the bounded columns of scans with their bounds, and codes
// what guards demand. It overwrites quantized.
func (b *Bounds) CodeIntervals(c *entropy.Coder, scans *schema.RowTable, quantized []float64) {
	for scan := 0; scan < len(scans.Times) && c.Err() == nil; scan++ {
		qualities, values := scans.Row(scan)
		bounds, row := scans.Bounds[scan*scans.Width:][:len(values)], quantized[scan*len(b.Columns):]
		b.storeBounds(bounds)
		for index, thresholds := range b.thresholds {
			if column := b.Columns[index]; thresholds != nil && qualities[column] == schema.Good {
				row[index], bounds[column] = b.CodeInterval(c, index, row[index], values[column].Float())
			}
		}
		if !storeValues(values, qualities, b.Columns, row) {
			c.Fail(ErrNotFinite)
		}
	}
}

// These loops over a row are functions of their own, so that their variables stay in registers.

//go:noinline
func (b *Bounds) storeBounds(bounds []float64) {
	quantizers := b.Quantizers[:len(b.Columns)]
	for index, column := range b.Columns {
		bounds[column] = quantizers[index].Bound
	}
}

//go:noinline
func storeValues(values []schema.Value, qualities []schema.Quality, columns []uint16, row []float64) (areFinite bool) {
	qualities, row = qualities[:len(values)], row[:len(columns)]
	for index, column := range columns {
		if qualities[column] != schema.Good {
			values[column] = 0
		} else if values[column] = schema.FloatValue(row[index]); !numeric.IsFinite(row[index]) {
			return false
		}
	}
	return true
}

//go:noinline
func loadReadings(row []float64, values []schema.Value, qualities []schema.Quality, columns []uint16) {
	qualities, row = qualities[:len(values)], row[:len(columns)]
	for index, column := range columns {
		if qualities[column] == schema.Good {
			row[index] = values[column].Float()
		} else {
			row[index] = math.NaN()
		}
	}
}

// LoadReadings fills readings from the bounded columns of scans, as residual.Samples describes.
func (b *Bounds) LoadReadings(readings []float64, scans *schema.RowTable) {
	for scan := range scans.Times {
		qualities, values := scans.Row(scan)
		loadReadings(readings[scan*len(b.Columns):], values, qualities, b.Columns)
	}
}
