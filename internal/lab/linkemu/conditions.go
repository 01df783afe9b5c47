// Package linkemu emulates the site's link: one bottleneck per direction with a rate, a bounded
// queue, delay, jitter, loss, duplication and reordering. It is where wire bytes are counted.
package linkemu

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"
)

// Direction selects one half of the link.
type Direction uint8

// Uplink leads from the site to the shore, and Downlink back.
const (
	Uplink Direction = iota
	Downlink
)

// Conditions describes the link. Every number applies to each direction separately.
type Conditions struct {
	// RateKbps counts IP and UDP headers.
	RateKbps float64 `json:"rate_kbps" yaml:"rate_kbps"`
	// DelayMs is the one-way propagation delay.
	DelayMs float64 `json:"delay_ms" yaml:"delay_ms"`
	// MinDelayMs is the least delay that the site declares for the link. It changes no packet.
	MinDelayMs float64 `json:"min_delay_ms,omitempty" yaml:"min_delay_ms,omitempty"`
	// JitterMs is the maximum of a uniform extra delay, which preserves packet order.
	JitterMs    float64 `json:"jitter_ms" yaml:"jitter_ms"`
	LossPercent float64 `json:"loss_percent" yaml:"loss_percent"`
	// LossBurst is the mean length of a loss burst in packets. 0 and 1 mean independent loss.
	LossBurst        float64 `json:"loss_burst" yaml:"loss_burst"`
	DuplicatePercent float64 `json:"duplicate_percent" yaml:"duplicate_percent"`
	// ReorderPercent is the share of packets that are delayed by up to MaxReorderDelay more.
	ReorderPercent float64 `json:"reorder_percent" yaml:"reorder_percent"`
	// QueueMs is the queue's capacity as transmission time at RateKbps. 0 means DefaultQueueMs.
	QueueMs float64 `json:"queue_ms" yaml:"queue_ms"`
	// MTUBytes is the largest IP packet that passes; a larger one is dropped silently. 0 means no limit.
	MTUBytes int `json:"mtu_bytes" yaml:"mtu_bytes"`
	// UplinkDown and DownlinkDown drop every packet of their direction.
	UplinkDown   bool `json:"uplink_down" yaml:"uplink_down"`
	DownlinkDown bool `json:"downlink_down" yaml:"downlink_down"`
}

const (
	// HeaderSize is the size of the IPv4 and UDP headers, which is added to every payload.
	HeaderSize = 28
	// DefaultQueueMs is one bandwidth-delay product of the default link.
	DefaultQueueMs = 600
	// MaxReorderDelay limits the extra delay of a reordered packet.
	MaxReorderDelay = 50 * time.Millisecond
)

// DefaultConditions returns Fenmark's microwave link: 4 Mbps, 300 ms each way and 1% loss.
func DefaultConditions() Conditions {
	return Conditions{RateKbps: 4000, DelayMs: 300, LossPercent: 1, LossBurst: 1}
}

// GetMinDelay returns MinDelayMs.
func (c Conditions) GetMinDelay() time.Duration { return convertMilliseconds(c.MinDelayMs) }

// Validate reports the first field that is out of range.
func (c Conditions) Validate() error {
	for _, field := range []struct {
		name             string
		value, low, high float64
	}{
		{"rate_kbps", c.RateKbps, 1, 1e7},
		{"delay_ms", c.DelayMs, 0, 60_000},
		{"min_delay_ms", c.MinDelayMs, 0, 2000},
		{"jitter_ms", c.JitterMs, 0, 60_000},
		{"loss_percent", c.LossPercent, 0, 100},
		{"loss_burst", c.LossBurst, 0, 1e6},
		{"duplicate_percent", c.DuplicatePercent, 0, 100},
		{"reorder_percent", c.ReorderPercent, 0, 100},
		{"queue_ms", c.QueueMs, 0, 60_000},
		{"mtu_bytes", float64(c.MTUBytes), 0, maxDatagramSize},
	} {
		if !(field.value >= field.low && field.value <= field.high) {
			return fmt.Errorf("%s %v is not between %v and %v", field.name, field.value, field.low, field.high)
		}
	}
	return nil
}

// Merge returns c with the fields that the JSON object change names replaced, and validates it.
func (c Conditions) Merge(change json.RawMessage) (Conditions, error) {
	decoder := json.NewDecoder(bytes.NewReader(change))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&c); err != nil {
		return Conditions{}, fmt.Errorf("parse link conditions: %w", err)
	}
	return c, c.Validate()
}

func (c Conditions) isDown(direction Direction) bool {
	if direction == Uplink {
		return c.UplinkDown
	}
	return c.DownlinkDown
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
