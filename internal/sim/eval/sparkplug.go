package eval

import (
	"bytes"
	"errors"
	"math"

	"github.com/klauspost/compress/zlib"
	"google.golang.org/protobuf/encoding/protowire"

	"twinsync.example/twinsync/internal/schema"
)

// Field numbers of the Sparkplug B Payload and Metric messages.
const (
	payloadTimestamp protowire.Number = 1
	payloadMetrics   protowire.Number = 2
	payloadSequence  protowire.Number = 3
	payloadUUID      protowire.Number = 4
	payloadBody      protowire.Number = 5

	metricAlias       protowire.Number = 2
	metricTimestamp   protowire.Number = 3
	metricIsNull      protowire.Number = 7
	metricLongValue   protowire.Number = 11
	metricFloatValue  protowire.Number = 12
	metricDoubleValue protowire.Number = 13
)

// compressedUUID marks a payload whose body is another payload, compressed with DEFLATE.
const compressedUUID = "SPBV1.0_COMPRESSED"

// SparkplugEncoder builds one device's Sparkplug B DDATA payloads: report by exception with the
// bound as the deadband, aliases instead of names, and 32-bit floats where the bound allows.
type SparkplugEncoder struct {
	channels  []schema.Channel
	qualities []schema.Quality
	held      []schema.Value
	// metrics holds the encoded metrics of the next payload.
	metrics    []byte
	sequence   uint8
	compressor *zlib.Writer
}

// NewSparkplugEncoder returns an encoder that has reported nothing yet.
func NewSparkplugEncoder(channels []schema.Channel) *SparkplugEncoder {
	return &SparkplugEncoder{channels: channels, qualities: make([]schema.Quality, len(channels)), held: make([]schema.Value, len(channels))}
}

func appendVarintField(dst []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), value)
}

func appendBytesField(dst []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), value)
}

// AddRow adds a metric to the next payload for each sample that changes quality or leaves the deadband.
func (e *SparkplugEncoder) AddRow(unixMs int64, qualities []schema.Quality, values []schema.Value) {
	var buffer [32]byte
	for index, quality := range qualities {
		if quality == schema.Absent || quality == e.qualities[index] && !isOutsideDeadband(&e.channels[index], e.held[index], values[index]) {
			continue
		}
		e.qualities[index], e.held[index] = quality, values[index]
		metric := appendVarintField(appendVarintField(buffer[:0], metricAlias, uint64(index)), metricTimestamp, uint64(unixMs))
		e.metrics = appendBytesField(e.metrics, payloadMetrics, e.appendValue(metric, index))
	}
}

func (e *SparkplugEncoder) appendValue(metric []byte, index int) []byte {
	value := e.held[index]
	rounded := float32(value.Float())
	switch {
	case e.qualities[index] != schema.Good:
		return appendVarintField(metric, metricIsNull, 1)
	case e.channels[index].Kind != schema.Float:
		return appendVarintField(metric, metricLongValue, uint64(value))
	case math.Abs(float64(rounded)-value.Float()) <= e.channels[index].Bound:
		e.held[index] = schema.FloatValue(float64(rounded))
		return protowire.AppendFixed32(protowire.AppendTag(metric, metricFloatValue, protowire.Fixed32Type), math.Float32bits(rounded))
	}
	return protowire.AppendFixed64(protowire.AppendTag(metric, metricDoubleValue, protowire.Fixed64Type), uint64(value))
}

// TakePayload returns the payload with the metrics added since the last call, or nil without any.
func (e *SparkplugEncoder) TakePayload(unixMs int64) []byte {
	if len(e.metrics) == 0 {
		return nil
	}
	payload := append(appendVarintField(nil, payloadTimestamp, uint64(unixMs)), e.metrics...)
	e.metrics = e.metrics[:0]
	e.sequence++
	return appendVarintField(payload, payloadSequence, uint64(e.sequence))
}

// CompressPayload returns payload in a compressed envelope, or payload itself if that is shorter.
func (e *SparkplugEncoder) CompressPayload(payload []byte) ([]byte, error) {
	var body bytes.Buffer
	if e.compressor == nil {
		e.compressor = zlib.NewWriter(nil)
	}
	e.compressor.Reset(&body)
	_, err := e.compressor.Write(payload)
	if err = errors.Join(err, e.compressor.Close()); err != nil {
		return nil, err
	}
	envelope := appendBytesField(appendBytesField(nil, payloadUUID, []byte(compressedUUID)), payloadBody, body.Bytes())
	if len(envelope) >= len(payload) {
		return payload, nil
	}
	return envelope, nil
}

// sparkplugRun publishes one payload per interval. MQTT topics and headers cost nothing.
type sparkplugRun struct {
	encoder                     *SparkplugEncoder
	intervalMs, firstMs, lastMs int64
	plain, compressed           *meter
}

func (r *sparkplugRun) addRow(row *schema.Block) error {
	if row.Times[0]-r.firstMs >= r.intervalMs {
		if err := r.flush(); err != nil {
			return err
		}
		r.firstMs = row.Times[0]
	}
	r.lastMs = row.Times[0]
	r.encoder.AddRow(epochMs+r.lastMs, row.Qualities, row.Values)
	return nil
}

func (r *sparkplugRun) flush() error {
	payload := r.encoder.TakePayload(epochMs + r.lastMs)
	r.plain.spreadBits(r.firstMs, r.lastMs, 8*int64(len(payload)))
	payload, err := r.encoder.CompressPayload(payload)
	r.compressed.spreadBits(r.firstMs, r.lastMs, 8*int64(len(payload)))
	return err
}
