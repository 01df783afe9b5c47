package payload

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"strings"
	"testing"
)

func listMetrics() []Metric {
	return []Metric{
		{Name: "speed", Alias: 300, TimestampMs: 5, Value: Value{Type: Double, Bits: math.Float64bits(-1.5)},
			Properties: []Property{
				{"Quality", Value{Type: Int32, Bits: 500}},
				{"engUnit", Value{Type: String, Text: strings.Repeat("°C", 200)}},
			}},
		{Alias: 1, Value: Value{Type: UInt64, Bits: math.MaxUint64}},
		{Alias: 2, Value: Value{Type: Float}, IsNull: true},
		{Name: "switch", Value: Value{Type: Boolean, Bits: 1}},
	}
}

func encodeMetrics(metrics []Metric) (encoded []byte) {
	for _, metric := range metrics {
		encoded = metric.Append(encoded)
	}
	return Append(nil, 7, encoded, 255)
}

func TestAppendMatchesKnownBytes(t *testing.T) {
	metric := Metric{
		Alias: 1, TimestampMs: 1, Value: Value{Type: Float, Bits: uint64(math.Float32bits(1.5))}, OmitType: true,
	}
	actual := hex.EncodeToString(Append(nil, 2, metric.Append(nil), 3))
	if expected := "0802" + "1209" + "1001" + "1801" + "650000c03f" + "1803"; actual != expected {
		t.Errorf("payload is %s, expected %s", actual, expected)
	}
}

func TestDecodeInvertsAppendAndCompress(t *testing.T) {
	plain := encodeMetrics(listMetrics())
	compressed, err := new(Compressor).Compress(plain)
	if err != nil || len(compressed) >= len(plain) {
		t.Fatalf("%d bytes were compressed to %d, error %v", len(plain), len(compressed), err)
	}
	for _, data := range [][]byte{plain, compressed} {
		if actual, err := Decode(data); err != nil || !reflect.DeepEqual(actual, Payload{7, 255, listMetrics()}) {
			t.Errorf("decoded %+v with error %v", actual, err)
		}
	}
}

func TestDecodeRefusesBadInput(t *testing.T) {
	oversized, err := new(Compressor).Compress(bytes.Repeat([]byte{8, 1}, MaxSize))
	if err != nil {
		t.Fatal(err)
	}
	keyOnly := appendBytes(nil, payloadMetrics,
		appendBytes(nil, metricProperties, appendString(nil, propertySetKeys, "key")))
	for expected, data := range map[string][]byte{
		"exceeds": oversized, "malformed": encodeMetrics(listMetrics())[:9], "unequal": keyOnly,
	} {
		if _, err := Decode(data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeMetrics(listMetrics()))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Decode(data)
		if err != nil {
			return
		}
		if second, err := Decode(encodeMetrics(first.Metrics)); err != nil ||
			len(second.Metrics) != len(first.Metrics) {
			t.Errorf("%d metrics became %d, error %v", len(first.Metrics), len(second.Metrics), err)
		}
	})
}
