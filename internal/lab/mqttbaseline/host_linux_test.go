//go:build interop

package mqttbaseline

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/eclipse/paho.golang/paho"

	"twinsync.example/twinsync/internal/consumer/sparkplug"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// highPrefix starts the name of an edge node with high channels, and otherPrefix that of the rest.
	highPrefix, otherPrefix = "h", "o"
	maxLagMs                = 3600 * 1000
)

// host is the subscriber beside the broker.
type host struct {
	mutex sync.Mutex
	// nextSequences is keyed by edge node, and newestMs by "NODE/DEVICE".
	nextSequences                                map[string]int
	newestMs                                     map[string]int64
	birthCount, dataCount, metricCount, badCount int64
}

func (h *host) receive(received paho.PublishReceived) (bool, error) {
	levels := strings.SplitN(received.Packet.Topic, "/", 4)
	node, _, _ := strings.Cut(levels[3], "/")
	message, err := payload.Decode(received.Packet.Payload)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil || message.Sequence != h.nextSequences[node] {
		h.badCount++
	}
	h.nextSequences[node] = (message.Sequence + 1) % 256
	switch levels[2] {
	case sparkplug.DeviceBirth:
		h.birthCount++
		h.newestMs[levels[3]] = 0
	case sparkplug.DeviceData:
		h.dataCount++
		h.metricCount += int64(len(message.Metrics))
		h.newestMs[levels[3]] = message.TimestampMs
	}
	return true, nil
}

// waitUntil calls isMet, with the mutex held, until it returns true or timeout has passed.
func (h *host) waitUntil(timeout time.Duration, isMet func() bool) bool {
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		h.mutex.Lock()
		result := isMet()
		h.mutex.Unlock()
		if result || time.Now().After(deadline) {
			return result
		}
	}
}

// lagHistogram holds the lags of the devices of one kind of edge node.
type lagHistogram struct {
	*hdrhistogram.Histogram
	limit      time.Duration
	freshCount int64
}

// measureLag samples each device's lag on a fixed schedule, as the benchmark does, by prefix.
func (h *host) measureLag(start, end time.Time, interval time.Duration) map[string]*lagHistogram {
	limits := schema.DefaultLagLimits()
	lags := map[string]*lagHistogram{
		highPrefix:  {Histogram: hdrhistogram.New(1, maxLagMs, 3), limit: limits[schema.High]},
		otherPrefix: {Histogram: hdrhistogram.New(1, maxLagMs, 3), limit: limits[schema.Normal]},
	}
	for now := start; now.Before(end); now = now.Add(interval) {
		time.Sleep(time.Until(now))
		h.mutex.Lock()
		for name, newestMs := range h.newestMs {
			lag, lagMs := lags[name[:1]], max(now.UnixMilli()-max(newestMs, start.UnixMilli()), 0)
			_ = lag.RecordValue(min(lagMs, maxLagMs)) // It fails only outside the histogram's range.
			if lagMs < lag.limit.Milliseconds() {
				lag.freshCount++
			}
		}
		h.mutex.Unlock()
	}
	return lags
}

func (l *lagHistogram) String() string {
	return fmt.Sprintf("p50 %d ms, p99 %d ms, max %d ms, %.1f%% under %v",
		l.ValueAtQuantile(50), l.ValueAtQuantile(99), l.Max(), 100*float64(l.freshCount)/float64(l.TotalCount()),
		l.limit)
}
