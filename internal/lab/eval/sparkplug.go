package eval

import (
	"math"

	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
	"twinsync.example/twinsync/internal/schema"
)

// SparkplugEncoder builds one device's Sparkplug B DDATA payloads: report by exception with the
// bound as the deadband, aliases instead of names, and 32-bit floats where the bound allows.
type SparkplugEncoder struct {
	channels  []schema.Channel
	qualities []schema.Quality
	held      []schema.Value
	// metrics holds the encoded metrics of the next payload.
	metrics    []byte
	firstAlias uint64
}

// NewSparkplugEncoder returns an encoder that has reported nothing yet. The channels have
// consecutive aliases from firstAlias, which is positive.
func NewSparkplugEncoder(channels []schema.Channel, firstAlias uint64) *SparkplugEncoder {
	return &SparkplugEncoder{
		channels: channels, firstAlias: firstAlias, qualities: make([]schema.Quality, len(channels)),
		held: make([]schema.Value, len(channels)),
	}
}

// AddRow adds a metric to the next payload for each sample that changes quality or leaves the deadband.
func (e *SparkplugEncoder) AddRow(unixMs int64, qualities []schema.Quality, values []schema.Value) {
	for index, quality := range qualities {
		if quality = quality.GetBase(); quality == schema.Absent ||
			quality == e.qualities[index] && !isOutsideDeadband(&e.channels[index], e.held[index], values[index]) {
			continue
		}
		e.qualities[index], e.held[index] = quality, values[index]
		metric := payload.Metric{
			Alias: e.firstAlias + uint64(index), TimestampMs: unixMs, Value: e.roundValue(index), OmitType: true,
			IsNull: quality != schema.Good,
		}
		e.metrics = metric.Append(e.metrics)
	}
}

// roundValue returns the held value in its shortest type, and holds the result.
func (e *SparkplugEncoder) roundValue(index int) payload.Value {
	value := e.held[index]
	rounded := float32(value.Float())
	switch {
	case e.channels[index].Kind != schema.Float:
		return payload.Value{Type: payload.Int64, Bits: uint64(value)}
	case math.Abs(float64(rounded)-value.Float()) <= e.channels[index].Bound:
		e.held[index] = schema.FloatValue(float64(rounded))
		return payload.Value{Type: payload.Float, Bits: uint64(math.Float32bits(rounded))}
	}
	return payload.Value{Type: payload.Double, Bits: uint64(value)}
}

// TakePayload returns the payload with the metrics added since the last call, or nil without any.
func (e *SparkplugEncoder) TakePayload(unixMs int64, sequence uint8) []byte {
	if len(e.metrics) == 0 {
		return nil
	}
	encoded := payload.Append(nil, unixMs, e.metrics, int(sequence))
	e.metrics = e.metrics[:0]
	return encoded
}

// sparkplugRun publishes one payload per interval. MQTT topics and headers cost nothing.
type sparkplugRun struct {
	encoder *SparkplugEncoder
	// indexes holds the lane's channels, and qualities a row in which all others are Absent.
	indexes                     []int
	qualities                   []schema.Quality
	compressor                  payload.Compressor
	sequence                    uint8
	intervalMs, firstMs, lastMs int64
	plain, compressed           *meter
}

func (r *sparkplugRun) addRow(row *schema.RowTable) error {
	if !hasSample(row, r.indexes) {
		return nil
	}
	r.qualities = append(r.qualities[:0], make([]schema.Quality, row.Width)...)
	for _, index := range r.indexes {
		r.qualities[index] = row.Qualities[index]
	}
	if row.Times[0]-r.firstMs >= r.intervalMs {
		if err := r.flush(); err != nil {
			return err
		}
		r.firstMs = row.Times[0]
	}
	r.lastMs = row.Times[0]
	r.encoder.AddRow(epochMs+r.lastMs, r.qualities, row.Values)
	return nil
}

func (r *sparkplugRun) flush() error {
	r.sequence++
	encoded := r.encoder.TakePayload(epochMs+r.lastMs, r.sequence)
	r.plain.spreadBits(r.firstMs, r.lastMs, 8*int64(len(encoded)))
	encoded, err := r.compressor.Compress(encoded)
	r.compressed.spreadBits(r.firstMs, r.lastMs, 8*int64(len(encoded)))
	return err
}
