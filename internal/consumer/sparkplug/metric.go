package sparkplug

import (
	"math"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
)

// staleLead is how long before its age limit a value is published as stale. It covers the time
// until the next refresh and the delivery to the host.
const staleLead = 2 * refreshInterval

// The values of the Quality property.
const (
	qualityBad   = 0
	qualityGood  = 192
	qualityStale = 500
)

var dataTypes = [...]payload.DataType{
	client.Float: payload.Double, client.Int: payload.Int64, client.Uint: payload.UInt64,
}

// metric is one stream as a Sparkplug metric.
type metric struct {
	alias uint64
	// value is the newest sample that the publisher has processed. It ages by itself.
	value   client.Value
	isStale bool
	// published is what the host holds while the device is born.
	published state
	coverage
}

// state holds everything whose change must be published.
type state struct {
	number             client.Number
	isNull             bool
	bound              float64
	quality            uint64
	isDecimated        bool
	isHeld, isDisputed bool
	disputedSinceMs    int64
}

// setValue replaces the sample, unless value is older, and evaluates its staleness.
func (m *metric) setValue(value *client.Value) {
	if !value.AsOf.Before(m.value.AsOf) {
		m.value = *value
	}
	m.isStale = m.value.IsStaleWithin(staleLead)
}

// markPublished records that the host has value. That is not the newest sample if history has a later one.
func (m *metric) markPublished() {
	if m.seenMs > getTimestampMs(m.value.AsOf) {
		m.markMissed()
	} else {
		m.markDelivered()
	}
}

func (m *metric) getState() state {
	current := state{
		isNull: m.value.Quality != client.Good, bound: m.value.NominalBound, quality: qualityGood,
		isDecimated: m.value.Decimated, isHeld: m.value.IsHeld, isDisputed: m.value.Quality == client.Disputed,
		disputedSinceMs: getTimestampMs(m.value.DisputedSince),
	}
	switch {
	case m.value.Quality == client.SensorFault || m.value.Quality == client.NoData || current.isDisputed:
		current.quality = qualityBad
	case m.isStale:
		current.quality = qualityStale
	}
	if !current.isNull {
		current.number, current.bound = m.value.Number, m.value.Bound
	}
	return current
}

// appendBirth appends the metric's definition and state.
func (m *metric) appendBirth(dst []byte, channel *client.Channel) []byte {
	m.published = m.getState()
	properties := []payload.Property{
		newQualityProperty(m.published.quality), newBoundProperty("Bound", m.published.bound),
		newBoundProperty("NominalBound", channel.Bound), newFlagProperty("Decimated", m.published.isDecimated),
	}
	properties = appendHeldProperties(properties, &m.published, &state{})
	if channel.TimeResolution != 0 {
		properties = append(properties, newTimeResolutionProperty(channel.TimeResolution))
	}
	if channel.Unit != "" {
		properties = append(properties, payload.Property{
			Key: "engUnit", Value: payload.Value{Type: payload.String, Text: channel.Unit},
		})
	}
	return m.appendPublished(dst, channel.Name, properties)
}

// appendChange appends the metric if its state differs from the host's, or if isForced. A property is omitted
// only if it has its default now and had it before, so a host may either keep or reset a missing one.
func (m *metric) appendChange(dst []byte, isForced bool) []byte {
	previous, current := m.published, m.getState()
	if current == previous && !isForced {
		return dst
	}
	m.published = current
	properties := make([]payload.Property, 0, 3)
	if current.quality != qualityGood || previous.quality != qualityGood {
		properties = append(properties, newQualityProperty(current.quality))
	}
	if current.bound != m.value.NominalBound || previous.bound != m.value.NominalBound {
		properties = append(properties, newBoundProperty("Bound", current.bound))
	}
	if current.isDecimated || previous.isDecimated {
		properties = append(properties, newFlagProperty("Decimated", current.isDecimated))
	}
	return m.appendPublished(dst, "", appendHeldProperties(properties, &current, &previous))
}

// appendHeldProperties states each flag that is set in current or in previous.
func appendHeldProperties(properties []payload.Property, current, previous *state) []payload.Property {
	if current.isHeld || previous.isHeld {
		properties = append(properties, newFlagProperty("Held", current.isHeld))
	}
	if current.isDisputed || previous.isDisputed {
		properties = append(properties, newFlagProperty("Disputed", current.isDisputed))
	}
	if current.disputedSinceMs != 0 {
		properties = append(properties, payload.Property{
			Key: "DisputedSinceMs", Value: payload.Value{Type: payload.Int64, Bits: uint64(current.disputedSinceMs)},
		})
	}
	return properties
}

// appendPublished always states the data type: without it, sparkplug-payload decodes a value as null.
func (m *metric) appendPublished(dst []byte, name string, properties []payload.Property) []byte {
	encoded := payload.Metric{
		Name:        name,
		Alias:       m.alias,
		TimestampMs: getTimestampMs(m.value.AsOf),
		IsNull:      m.published.isNull,
		Properties:  properties,
		Value:       payload.Value{Type: dataTypes[m.value.Kind], Bits: uint64(m.published.number)},
	}
	return encoded.Append(dst)
}

// getTimestampMs returns 0 for the zero Time of a stream without a sample: a timestamp is unsigned.
func getTimestampMs(asOf time.Time) int64 { return max(asOf.UnixMilli(), 0) }

func newQualityProperty(quality uint64) payload.Property {
	return payload.Property{Key: "Quality", Value: payload.Value{Type: payload.Int32, Bits: quality}}
}

func newFlagProperty(key string, isSet bool) payload.Property {
	property := payload.Property{Key: key, Value: payload.Value{Type: payload.Boolean}}
	if isSet {
		property.Bits = 1
	}
	return property
}

func newTimeResolutionProperty(resolution time.Duration) payload.Property {
	return payload.Property{
		Key: "TimeResolutionMs", Value: payload.Value{Type: payload.Int32, Bits: uint64(resolution.Milliseconds())},
	}
}

func newBoundProperty(key string, bound float64) payload.Property {
	return payload.Property{Key: key, Value: payload.Value{Type: payload.Double, Bits: math.Float64bits(bound)}}
}
