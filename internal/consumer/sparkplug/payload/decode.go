package payload

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxSize limits the payload that Decode accepts, also after decompression.
const MaxSize = 4 << 20

// Payload is a decoded payload.
type Payload struct {
	TimestampMs int64
	// Sequence is NoSequence if the payload has none.
	Sequence int
	Metrics  []Metric
}

// field is one field of a message. Its wire type selects bits or bytes.
type field struct {
	number protowire.Number
	bits   uint64
	bytes  []byte
}

// Decode decodes a plain or compressed payload, and skips the fields that Payload lacks.
func Decode(data []byte) (Payload, error) {
	payload, body, err := decodeEnvelope(data)
	if err != nil || body == nil {
		return payload, err
	}
	if data, err = decompress(body); err != nil {
		return Payload{}, fmt.Errorf("decompress the payload: %w", err)
	}
	payload, _, err = decodeEnvelope(data)
	return payload, err
}

func decodeEnvelope(data []byte) (payload Payload, compressedBody []byte, err error) {
	if len(data) > MaxSize {
		return payload, nil, fmt.Errorf("the payload exceeds %d bytes", MaxSize)
	}
	payload.Sequence = NoSequence
	isCompressed := false
	err = visitFields(data, func(f field) error {
		switch f.number {
		case payloadTimestamp:
			payload.TimestampMs = int64(f.bits)
		case payloadSequence:
			payload.Sequence = int(uint8(f.bits))
		case payloadUUID:
			isCompressed = string(f.bytes) == compressedUUID
		case payloadBody:
			compressedBody = f.bytes
		case payloadMetrics:
			payload.Metrics = append(payload.Metrics, Metric{OmitType: true})
			return visitFields(f.bytes, payload.Metrics[len(payload.Metrics)-1].setField)
		}
		return nil
	})
	if !isCompressed {
		compressedBody = nil
	}
	return payload, compressedBody, err
}

func (m *Metric) setField(f field) (err error) {
	switch f.number {
	case metricName:
		m.Name = string(f.bytes)
	case metricAlias:
		m.Alias = f.bits
	case metricTimestamp:
		m.TimestampMs = int64(f.bits)
	case metricDataType:
		m.Type, m.OmitType = DataType(f.bits), false
	case metricIsHistorical:
		m.IsHistorical = f.bits != 0
	case metricIsNull:
		m.IsNull = f.bits != 0
	case metricProperties:
		m.Properties, err = decodeProperties(f.bytes)
	default:
		m.setScalar(f, metricFirstValue)
	}
	return err
}

func (v *Value) setScalar(f field, firstField protowire.Number) {
	if f.number >= firstField && f.number <= firstField+stringOffset {
		v.Bits, v.Text = f.bits, string(f.bytes)
	}
}

func decodeProperties(data []byte) (properties []Property, err error) {
	var keys []string
	err = visitFields(data, func(f field) error {
		switch f.number {
		case propertySetKeys:
			keys = append(keys, string(f.bytes))
		case propertySetValues:
			properties = append(properties, Property{})
			return visitFields(f.bytes, properties[len(properties)-1].setField)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(keys) != len(properties) {
		return nil, errors.New("a property set has unequal numbers of keys and values")
	}
	for index, key := range keys {
		properties[index].Key = key
	}
	return properties, nil
}

func (p *Property) setField(f field) error {
	if f.number == propertyType {
		p.Type = DataType(f.bits)
	}
	p.setScalar(f, propertyFirstValue)
	return nil
}

func visitFields(message []byte, visit func(field) error) error {
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return fmt.Errorf("malformed payload: %w", protowire.ParseError(length))
		}
		_, _, tagLength := protowire.ConsumeTag(message)
		f, value := field{number: number}, message[tagLength:length]
		switch wireType {
		case protowire.VarintType:
			f.bits, _ = protowire.ConsumeVarint(value)
		case protowire.Fixed32Type:
			bits, _ := protowire.ConsumeFixed32(value)
			f.bits = uint64(bits)
		case protowire.Fixed64Type:
			f.bits, _ = protowire.ConsumeFixed64(value)
		case protowire.BytesType:
			f.bytes, _ = protowire.ConsumeBytes(value)
		}
		if err := visit(f); err != nil {
			return err
		}
		message = message[length:]
	}
	return nil
}
