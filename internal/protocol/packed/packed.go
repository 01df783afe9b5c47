// Package packed encodes the rows of a packed subscription; docs/format/api.md gives the layout.
// Rows are self-contained, so a server can encode them once and concatenate them freely.
package packed

import (
	"encoding/binary"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const (
	version = 1

	// The flags byte holds the priority in bits 0-1 and the level in bits 2-4.
	priorityMask  = 3
	levelShift    = 2
	shedFlag      = 1 << 5
	denseFlag     = 1 << 6
	decimatedFlag = 1 << 7

	valueSize = 8

	// interruptionMarkMs is the as-of time of a row without samples that sets FollowsInterruption in the next row.
	interruptionMarkMs = -1
	// flagMarkMs is the as-of time of a row without samples whose origin lag flags samples of the preceding sparse row,
	// flagsPerMark at a time. A reader that ignores it takes a held sample as Good, and a dispute as NoData.
	flagMarkMs   = -2
	flagsPerMark = 32
)

// baseQualities gives the code that a row has for each live quality, and flaggedQualities what a flag makes of a code.
var (
	baseQualities = [schema.MaxQuality + 1]schema.Quality{
		schema.Good: schema.Good, schema.SensorFault: schema.SensorFault, schema.NoData: schema.NoData,
		schema.Held: schema.Good, schema.DisputeMark: schema.NoData,
	}
	flaggedQualities = [...]schema.Quality{schema.Good: schema.Held, schema.NoData: schema.DisputeMark}
)

// Header describes the samples of one lane that share one as-of time.
type Header struct {
	DeviceID uint32
	Priority schema.Priority
	// Level gives the bounds of a dense row; see schema.Channel.BoundAt.
	Level uint8
	// Shed and Decimated are the lane's state after the row.
	Shed, Decimated bool
	// FollowsInterruption means that the row's frame states schema.SkipInterruption, or follows refused samples.
	FollowsInterruption bool
	AsOfMs              int64
	// OriginMs is a lower bound of the cluster time at which the row was sampled.
	OriginMs int64
}

// Sample is one sample of a sparse row.
type Sample struct {
	// Column is an index into the selected channels of the row's lane.
	Column  int
	Quality schema.Quality
	Value   schema.Value
	Bound   float64
}

// Dense holds one good value for each selected channel of a lane, at the level's bound.
type Dense []byte

// Len returns the number of values.
func (d Dense) Len() int { return len(d) / valueSize }

// At returns the value of a column.
func (d Dense) At(column int) schema.Value {
	return schema.Value(binary.LittleEndian.Uint64(d[column*valueSize:]))
}

// Row is a decoded row. Dense is nil for a sparse row; Samples is empty for a dense one.
type Row struct {
	Header
	Dense   Dense
	Samples []Sample
}

// PrefixSize is the length of what AppendPrefix appends.
const PrefixSize = 1

// AppendPrefix appends what precedes the first row of a message.
func AppendPrefix(dst []byte) []byte { return append(dst, version) }

// appendMark appends a row without samples that repeats the lane's state in header.
func appendMark(dst []byte, header Header, markMs, originLag int64) []byte {
	header.FollowsInterruption, header.AsOfMs, header.OriginMs = false, markMs, markMs-originLag
	return appendHeader(dst, &header, 0, 0)
}

func appendHeader(dst []byte, header *Header, flags byte, count int) []byte {
	if header.FollowsInterruption {
		dst = appendMark(dst, *header, interruptionMarkMs, 0)
	}
	if header.Shed {
		flags |= shedFlag
	}
	if header.Decimated {
		flags |= decimatedFlag
	}
	dst = append(binary.AppendUvarint(dst, uint64(header.DeviceID)),
		flags|byte(header.Priority)|header.Level<<levelShift)
	dst = binary.AppendVarint(wire.AppendUint64(dst, uint64(header.AsOfMs)), header.AsOfMs-header.OriginMs)
	return binary.AppendUvarint(dst, uint64(count))
}

// AppendDense appends a dense row that holds the elements of values at the indexes in columns.
func AppendDense(dst []byte, header *Header, values []schema.Value, columns []int) []byte {
	dst = slices.Grow(appendHeader(dst, header, denseFlag, len(columns)), valueSize*len(columns))
	for _, column := range columns {
		dst = wire.AppendUint64(dst, uint64(values[column]))
	}
	return dst
}

// AppendSparse appends a row with any samples. Without samples it carries only the lane's state.
func AppendSparse(dst []byte, header *Header, samples []Sample) []byte {
	dst = appendHeader(dst, header, 0, len(samples))
	flaggedCount := 0 // The number of samples up to the last flagged one.
	for index, sample := range samples {
		quality := baseQualities[sample.Quality]
		if quality != sample.Quality {
			flaggedCount = index + 1
		}
		dst = append(binary.AppendUvarint(dst, uint64(sample.Column)), byte(quality))
		dst = wire.AppendFloat64(wire.AppendUint64(dst, uint64(sample.Value)), sample.Bound)
	}
	for group := range slices.Chunk(samples[:flaggedCount], flagsPerMark) {
		var flags int64
		for bit, sample := range group {
			if baseQualities[sample.Quality] != sample.Quality {
				flags |= 1 << bit
			}
		}
		dst = appendMark(dst, *header, flagMarkMs, flags)
	}
	return dst
}

// Decoder decodes messages and reuses its storage. The zero value is ready to use.
type Decoder struct {
	rows    []Row
	samples []Sample
}

// Decode returns the rows in data. They alias data and are valid until the next call.
func (d *Decoder) Decode(data []byte) ([]Row, error) {
	d.rows, d.samples = d.rows[:0], d.samples[:0]
	reader := wire.NewReader(data)
	if len(data) > 0 {
		reader.ExpectVersion("packed rows", version)
	}
	var unflagged []Sample // The samples to which the next flag mark applies.
	for reader.Len() > 0 {
		d.rows = append(d.rows, Row{})
		row := &d.rows[len(d.rows)-1]
		d.readRow(reader, row)
		if row.AsOfMs == interruptionMarkMs {
			*row = Row{Header: Header{FollowsInterruption: true}}
			d.readRow(reader, row)
		}
		if row.AsOfMs == flagMarkMs {
			unflagged = applyFlags(reader, unflagged, row.AsOfMs-row.OriginMs)
			d.rows = d.rows[:len(d.rows)-1]
		} else {
			unflagged = row.Samples
		}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("parse packed rows: %w", err)
	}
	return d.rows, nil
}

// applyFlags applies flags to the first flagsPerMark of samples, and returns the others.
func applyFlags(reader *wire.Reader, samples []Sample, flags int64) []Sample {
	count := min(len(samples), flagsPerMark)
	for bit := range count {
		if quality := &samples[bit].Quality; flags>>bit&1 != 0 && flaggedQualities[*quality] != schema.Absent {
			*quality, flags = flaggedQualities[*quality], flags&^(1<<bit)
		}
	}
	if flags != 0 {
		reader.Fail(fmt.Errorf("the flags %#x apply to no sample", flags))
	}
	return samples[count:]
}

func (d *Decoder) readRow(reader *wire.Reader, row *Row) {
	row.DeviceID = reader.ReadUvarint32()
	flags := reader.ReadUint8()
	row.Priority = schema.Priority(flags & priorityMask)
	row.Level = flags >> levelShift & schema.MaxLevel
	row.Shed = flags&shedFlag != 0
	row.Decimated = flags&decimatedFlag != 0
	row.AsOfMs = int64(reader.ReadUint64())
	row.OriginMs = row.AsOfMs - reader.ReadVarint()
	count := int(reader.ReadUvarintMax(schema.MaxChannelCount))
	switch {
	case row.Priority >= schema.PriorityCount:
		reader.Fail(fmt.Errorf("%v is unknown", row.Priority))
	case flags&denseFlag != 0:
		row.Dense = reader.ReadRaw(count * valueSize)
	default:
		start := len(d.samples)
		for ; count > 0 && reader.Err() == nil; count-- {
			d.samples = append(d.samples, Sample{
				Column:  int(reader.ReadUvarintMax(schema.MaxChannelCount - 1)),
				Quality: schema.Quality(reader.ReadUvarintMax(uint64(schema.NoData))),
				Value:   schema.Value(reader.ReadUint64()),
				Bound:   reader.ReadFloat64(),
			})
		}
		row.Samples = d.samples[start:]
	}
}
