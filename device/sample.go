package device

import (
	"fmt"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// Sample is one channel's reading, from Float, Int, Uint, Bool, Fault or NoData.
type Sample struct {
	channel string
	quality Quality
	number  table.Number
}

// Float returns a numeric reading. NaN and infinities are sensor faults.
func Float(channel string, value float64) Sample {
	return Sample{channel, QualityGood, table.NewFloat(value)}
}

// Int returns a signed integer reading.
func Int(channel string, value int64) Sample {
	return Sample{channel, QualityGood, table.NewInt(value)}
}

// Uint returns an unsigned integer reading.
func Uint(channel string, value uint64) Sample {
	return Sample{channel, QualityGood, table.NewUint(value)}
}

// Bool returns the reading 1 for true and 0 for false.
func Bool(channel string, value bool) Sample {
	if value {
		return Int(channel, 1)
	}
	return Int(channel, 0)
}

// Fault returns a reading that reports a failed sensor.
func Fault(channel string) Sample { return Sample{channel: channel, quality: QualitySensorFault} }

// NoData returns a reading that reports that the source has no value.
func NoData(channel string) Sample { return Sample{channel: channel, quality: QualityNoData} }

// Quality describes one sample of WriteRow.
type Quality = schema.Quality

// The qualities. QualityAbsent, the zero value, means that the channel was not sampled.
const (
	QualityAbsent      = schema.Absent
	QualityGood        = schema.Good
	QualitySensorFault = schema.SensorFault
	QualityNoData      = schema.NoData
	// QualityHeld is a good number that the source measured earlier, and still reported at the row's time.
	QualityHeld = schema.Held
	// QualityDisputeMark disputes the channel's held samples in the preceding Value milliseconds.
	QualityDisputeMark = schema.DisputeMark
)

// Value holds a number of WriteRow: math.Float64bits of it for a KindFloat channel, and its own
// 64 bits for an integer channel.
type Value = schema.Value

// fillRow places samples in a row of the schema.
func fillRow(s *schema.Schema, samples []Sample, qualities []Quality, values []Value) error {
	clear(qualities)
	for _, sample := range samples {
		index, found := s.FindChannel(sample.channel)
		if !found {
			return fmt.Errorf("%w: channel %q is not in the device's channel list", ErrInvalidRow, sample.channel)
		}
		if qualities[index] != QualityAbsent {
			return fmt.Errorf("%w: channel %q has two samples", ErrInvalidRow, sample.channel)
		}
		qualities[index] = sample.quality
		if sample.quality != QualityGood {
			continue
		}
		var err error
		channel := &s.Channels[index]
		qualities[index], values[index], err = sample.number.ConvertTo(channel.Kind)
		if err != nil {
			return fmt.Errorf("%w: channel %q: %w", ErrInvalidRow, sample.channel, err)
		}
	}
	return nil
}
