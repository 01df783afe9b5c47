// Package payload encodes and decodes the subset of the Sparkplug B payload that scalar metrics need.
package payload

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of the Payload, Metric, PropertySet and PropertyValue messages.
const (
	payloadTimestamp protowire.Number = 1
	payloadMetrics   protowire.Number = 2
	payloadSequence  protowire.Number = 3
	payloadUUID      protowire.Number = 4
	payloadBody      protowire.Number = 5

	metricName         protowire.Number = 1
	metricAlias        protowire.Number = 2
	metricTimestamp    protowire.Number = 3
	metricDataType     protowire.Number = 4
	metricIsHistorical protowire.Number = 5
	metricIsNull       protowire.Number = 7
	metricProperties   protowire.Number = 9
	metricFirstValue   protowire.Number = 10

	propertySetKeys   protowire.Number = 1
	propertySetValues protowire.Number = 2

	propertyType       protowire.Number = 1
	propertyFirstValue protowire.Number = 3
)

// A Metric and a PropertyValue have the same value fields, at these offsets from their first one.
const (
	intOffset protowire.Number = iota
	longOffset
	floatOffset
	doubleOffset
	booleanOffset
	stringOffset
)

// DataType is a Sparkplug data type.
type DataType uint32

// The data types that this package supports.
const (
	Int32   DataType = 3
	Int64   DataType = 4
	UInt64  DataType = 8
	Float   DataType = 9
	Double  DataType = 10
	Boolean DataType = 11
	String  DataType = 12
)

// Value is a scalar. Bits holds an integer, a Boolean as 0 or 1, or the IEEE 754 bits of a Float or Double.
type Value struct {
	Type DataType
	Bits uint64
	Text string
}

// Property is one entry of a metric's property set.
type Property struct {
	Key string
	Value
}

// Metric is one metric. An empty Name and an Alias of 0 are not encoded.
type Metric struct {
	Name        string
	Alias       uint64
	TimestampMs int64
	Value
	// OmitType leaves Type out of the encoding; a host then takes it from the birth message.
	OmitType bool
	IsNull   bool
	// IsHistorical tells a host to store the value without making it the current one.
	IsHistorical bool
	Properties   []Property
}

// NoSequence is the sequence number of a payload without one.
const NoSequence = -1

// Append appends a payload. metrics is the concatenation of results of Metric.Append.
func Append(dst []byte, timestampMs int64, metrics []byte, sequence int) []byte {
	dst = append(appendVarint(dst, payloadTimestamp, uint64(timestampMs)), metrics...)
	if sequence == NoSequence {
		return dst
	}
	return appendVarint(dst, payloadSequence, uint64(sequence))
}

// Append appends m as an element of a payload's metrics.
func (m *Metric) Append(dst []byte) []byte {
	var buffer [256]byte
	fields := buffer[:0]
	if m.Name != "" {
		fields = appendString(fields, metricName, m.Name)
	}
	if m.Alias != 0 {
		fields = appendVarint(fields, metricAlias, m.Alias)
	}
	fields = appendVarint(fields, metricTimestamp, uint64(m.TimestampMs))
	if !m.OmitType {
		fields = appendVarint(fields, metricDataType, uint64(m.Type))
	}
	if m.IsHistorical {
		fields = appendVarint(fields, metricIsHistorical, 1)
	}
	if len(m.Properties) > 0 {
		fields = appendProperties(fields, m.Properties)
	}
	if m.IsNull {
		fields = appendVarint(fields, metricIsNull, 1)
	} else {
		fields = m.append(fields, metricFirstValue)
	}
	return appendBytes(dst, payloadMetrics, fields)
}

func appendProperties(dst []byte, properties []Property) []byte {
	var setBuffer, valueBuffer [192]byte
	set := setBuffer[:0]
	for _, property := range properties {
		value := property.append(appendVarint(valueBuffer[:0], propertyType, uint64(property.Type)), propertyFirstValue)
		set = appendBytes(appendString(set, propertySetKeys, property.Key), propertySetValues, value)
	}
	return appendBytes(dst, metricProperties, set)
}

func (v *Value) append(dst []byte, firstField protowire.Number) []byte {
	switch v.Type {
	case Int32:
		return appendVarint(dst, firstField+intOffset, uint64(uint32(v.Bits)))
	case Float:
		return protowire.AppendFixed32(protowire.AppendTag(dst, firstField+floatOffset, protowire.Fixed32Type),
			uint32(v.Bits))
	case Double:
		return protowire.AppendFixed64(protowire.AppendTag(dst, firstField+doubleOffset, protowire.Fixed64Type), v.Bits)
	case Boolean:
		return appendVarint(dst, firstField+booleanOffset, v.Bits)
	case String:
		return appendString(dst, firstField+stringOffset, v.Text)
	default:
		return appendVarint(dst, firstField+longOffset, v.Bits)
	}
}

func appendVarint(dst []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), value)
}

func appendBytes(dst []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), value)
}

func appendString(dst []byte, field protowire.Number, value string) []byte {
	return protowire.AppendString(protowire.AppendTag(dst, field, protowire.BytesType), value)
}
