package sparkplug

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// testHost is a host application for one edge node. It fails the test on a protocol violation.
type testHost struct {
	t testing.TB
	// visit, if set, receives each metric of a DDATA message, and visitBirth each of a DBIRTH.
	visit, visitBirth func(*tag)

	mutex         sync.Mutex
	isOnline      bool
	birthSequence uint64
	sequence      int
	// tags is keyed by "DEVICE/METRIC", and aliases holds those of the born devices.
	tags          map[string]*tag
	aliases       map[uint64]*tag
	messageCounts map[string]int
	// definedAliases holds every alias since NBIRTH, as Eclipse Tahu's host does.
	definedAliases map[uint64]bool
	// maxPayloadSize is the broker's limit, or 0.
	maxPayloadSize int
	// historical holds the metrics with is_historical, in order of arrival.
	historical []tag
}

type tag struct {
	device, name, unit  string
	value               payload.Metric
	quality             uint64
	bound, nominalBound float64
	isDecimated         bool
	isHeld, isDisputed  bool
	timeResolutionMs    uint64
}

func newTestHost(t testing.TB) *testHost {
	return &testHost{
		t: t, tags: map[string]*tag{}, aliases: map[uint64]*tag{}, messageCounts: map[string]int{},
		definedAliases: map[uint64]bool{},
	}
}

// Publish and GetMaxPayloadSize make a testHost a broker.
func (h *testHost) Publish(topic string, data []byte) {
	h.require(len(data) <= h.GetMaxPayloadSize(topic), "a payload fits the broker's limit")
	h.receive(topic, data)
}

func (h *testHost) GetMaxPayloadSize(string) int { return cmp.Or(h.maxPayloadSize, math.MaxInt32) }

func (h *testHost) require(isMet bool, requirement string) bool {
	if !isMet && !h.t.Failed() {
		h.t.Errorf("violation: %s", requirement)
	}
	return isMet
}

func (h *testHost) receive(topic string, data []byte) {
	levels := append(strings.Split(topic, "/"), "")
	messageType, device := levels[2], levels[4]
	if messageType == NodeCommand {
		return
	}
	message, err := payload.Decode(data)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.messageCounts[messageType]++
	h.require(err == nil && message.TimestampMs > 0, "a payload decodes and has a timestamp")
	compareTimes := func(a, b payload.Metric) int { return cmp.Compare(a.TimestampMs, b.TimestampMs) }
	h.require(slices.IsSortedFunc(message.Metrics, compareTimes), "a message's metrics are in chronological order")
	switch messageType {
	case NodeDeath:
		h.require(message.Sequence == payload.NoSequence && message.Metrics[0].Name == "bdSeq",
			"NDEATH has bdSeq and no seq")
		if message.Metrics[0].Bits == h.birthSequence {
			h.isOnline = false
			h.markStale("")
		}
		return
	case NodeBirth:
		bdSeq, rebirth := message.Metrics[0], message.Metrics[1]
		h.require(bdSeq.Name == "bdSeq" && bdSeq.Type == payload.Int64, "NBIRTH has bdSeq as an Int64")
		h.require(rebirth.Name == "Node Control/Rebirth" && rebirth.Alias == 0 &&
			rebirth.Value == payload.Value{Type: payload.Boolean}, "NBIRTH has Rebirth: false")
		h.require(!h.isOnline || bdSeq.Bits == h.birthSequence, "a rebirth keeps bdSeq")
		h.isOnline = true
		h.birthSequence = bdSeq.Bits
		h.sequence = 0
		clear(h.aliases)
		clear(h.definedAliases)
		h.defineMetrics("", message.Metrics[2:])
	case DeviceDeath:
		h.markStale(device)
	case DeviceBirth:
		h.defineMetrics(device, message.Metrics)
	case NodeData, DeviceData:
		h.updateMetrics(device, message.Metrics)
	}
	h.require(h.isOnline && message.Sequence == h.sequence, "seq counts from NBIRTH, modulo 256")
	h.sequence = (message.Sequence + 1) % 256
}

func (h *testHost) markStale(device string) {
	for _, held := range h.tags {
		if device == "" || held.device == device {
			held.quality = qualityStale
			delete(h.aliases, held.value.Alias)
		}
	}
}

func (h *testHost) defineMetrics(device string, metrics []payload.Metric) {
	for _, m := range metrics {
		h.require(m.Name != "" && !m.OmitType && m.Alias != 0 && !h.definedAliases[m.Alias],
			"a birth has names, types and new aliases")
		h.definedAliases[m.Alias] = true
		born := &tag{device: device, name: m.Name, quality: qualityGood}
		born.setValue(m)
		h.tags[device+"/"+m.Name], h.aliases[m.Alias] = born, born
		if h.visitBirth != nil && device != "" {
			h.visitBirth(born)
		}
	}
}

func (h *testHost) updateMetrics(device string, metrics []payload.Metric) {
	for _, m := range metrics {
		held := h.aliases[m.Alias]
		if !h.require(held != nil && held.device == device && m.Name == "", "data has only aliases of a born device") {
			continue
		}
		if m.IsHistorical {
			sample := tag{device: device, name: held.name}
			sample.setValue(m)
			h.historical = append(h.historical, sample)
			continue
		}
		h.require(m.TimestampMs >= held.value.TimestampMs && m.Type == held.value.Type,
			"a metric keeps its type, and its time ascends")
		kept := *held
		kept.setValue(m)
		held.quality, held.bound = qualityGood, held.nominalBound
		held.isDecimated, held.isHeld, held.isDisputed = false, false, false
		held.setValue(m)
		h.require(kept.quality == held.quality && kept.bound == held.bound && kept.isDecimated == held.isDecimated &&
			kept.isHeld == held.isHeld && kept.isDisputed == held.isDisputed,
			"a missing property may be kept or reset")
		if h.visit != nil && device != "" {
			h.visit(held)
		}
	}
}

func (g *tag) setValue(m payload.Metric) {
	g.value = m
	for _, property := range m.Properties {
		switch property.Key {
		case "Quality":
			g.quality = property.Bits
		case "Bound":
			g.bound = math.Float64frombits(property.Bits)
		case "NominalBound":
			g.nominalBound = math.Float64frombits(property.Bits)
		case "Decimated":
			g.isDecimated = property.Bits == 1
		case "Held":
			g.isHeld = property.Bits == 1
		case "Disputed":
			g.isDisputed = property.Bits == 1
		case "TimeResolutionMs":
			g.timeResolutionMs = property.Bits
		case "engUnit":
			g.unit = property.Text
		}
	}
}

// formatValue returns a metric's number, or "null".
func formatValue(m *payload.Metric) string {
	if m.IsNull {
		return "null"
	}
	return schema.Value(m.Bits).Format(map[payload.DataType]schema.Kind{
		payload.Int64: schema.Int, payload.UInt64: schema.Uint,
	}[m.Type])
}

func (h *testHost) withLock(call func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	call()
}

// waitUntil calls isMet, with the mutex held, until it returns true.
func (h *testHost) waitUntil(description string, isMet func() bool) {
	h.t.Helper()
	check := func() (result bool) {
		h.withLock(func() { result = isMet() })
		return result
	}
	for deadline := time.Now().Add(expect.Timeout); !check(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// waitForTag waits until "VALUE ±BOUND QUALITY" ends with expected, and returns the tag.
func (h *testHost) waitForTag(name, expected string) (result tag) {
	h.t.Helper()
	h.waitUntil(name+" = "+expected, func() bool {
		if held := h.tags[name]; held != nil {
			result = *held
		}
		return strings.HasSuffix(fmt.Sprintf(" %s ±%v %d", formatValue(&result.value), result.bound, result.quality),
			" "+expected)
	})
	return result
}

func (h *testHost) waitForMessages(messageType string, count int) {
	h.t.Helper()
	h.waitUntil(fmt.Sprint(count, " ", messageType), func() bool { return h.messageCounts[messageType] >= count })
}
