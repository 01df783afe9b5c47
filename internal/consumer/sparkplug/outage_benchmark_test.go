//go:build interop

package sparkplug

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const (
	// checkedDeviceStep selects the devices whose samples the historian keeps.
	checkedDeviceStep = 10
	// maxLoggedReadingCount limits the missing readings that are printed per device.
	maxLoggedReadingCount = 20
	// The workload's last outage ends before checkedDuration. Backfill is over after quietDuration without a sample.
	checkedDuration, quietDuration = 115 * time.Second, 45 * time.Second
	backfillTimeout                = 15 * time.Minute
)

// storedSample is what a historian keeps of a metric.
type storedSample struct {
	timeMs int64
	number schema.Value
	bound  float64
}

// historian keeps the samples of some devices, by device and channel index.
type historian struct {
	*testHost
	devices          map[string]*siteDevice
	samples          map[string][][]storedSample
	lastHistoricalMs map[[2]string]int64
	historicalCount  int64
	lastHistoricalAt time.Time
}

func (h *historian) storeSample(g *tag) {
	if channels := h.samples[g.device]; channels != nil {
		index := h.devices[g.device].channels[g.name]
		sample := storedSample{g.value.TimestampMs, schema.Value(g.value.Bits), g.bound}
		channels[index] = append(channels[index], sample)
	}
}

func (h *historian) receiveMessage(topic string, data []byte) {
	h.receive(topic, data)
	h.withLock(func() {
		for index := range h.historical {
			sample := &h.historical[index]
			key := [2]string{sample.device, sample.name}
			h.require(sample.value.TimestampMs > h.lastHistoricalMs[key], "historical samples come once and in order")
			h.lastHistoricalMs[key] = sample.value.TimestampMs
			h.storeSample(sample)
		}
		if len(h.historical) > 0 {
			h.historicalCount, h.lastHistoricalAt = h.historicalCount+int64(len(h.historical)), time.Now()
		}
		h.historical = h.historical[:0]
	})
}

// countMissing compares each reading from a stream's first sample on with the newest sample up to its time.
func (h *historian) countMissing(b *testing.B, name string, startMs int64) (readingCount, missingCount float64) {
	device, channels := h.devices[name], h.samples[name]
	for _, samples := range channels {
		slices.SortStableFunc(samples, func(a, b storedSample) int { return cmp.Compare(a.timeMs, b.timeMs) })
	}
	for device.generatedMs < checkedDuration.Milliseconds() {
		device.getRow(b, device.generatedMs+1)
		row, timeMs := device.rows[device.generatedMs], startMs+device.generatedMs
		for index, samples := range channels {
			for len(samples) > 1 && samples[1].timeMs <= timeMs {
				samples = samples[1:]
			}
			channels[index] = samples
			if len(samples) == 0 || samples[0].timeMs > timeMs || row.Qualities[index] != schema.Good {
				continue
			}
			readingCount++
			if held, reading := samples[0], row.Values[index]; held.number != reading &&
				(held.bound == 0 || math.Abs(held.number.Float()-reading.Float()) > held.bound) {
				missingCount++
				if missingCount <= maxLoggedReadingCount {
					fmt.Printf("%s channel %d lacks %v at %d ms: holds %v ± %v from %d ms\n", name, index,
						reading.Float(), device.generatedMs, held.number.Float(), held.bound, held.timeMs-startMs)
				}
			}
		}
	}
	return readingCount, missingCount
}

// BenchmarkOutage publishes a demo whose link fails, and checks that a historian ends up with every true reading of
// every tenth device, within its bound. Run it with -benchtime 1x.
func BenchmarkOutage(b *testing.B) {
	demo := startDemo(b, "outage")
	m := peertest.ConfigureMosquitto(b)
	m.Start(b)
	h := &historian{
		testHost: newTestHost(b), devices: openSiteDevices(b, "outage"), samples: map[string][][]storedSample{},
		lastHistoricalMs: map[[2]string]int64{}, lastHistoricalAt: demo.start.Add(checkedDuration),
	}
	for index, name := range slices.Sorted(maps.Keys(h.devices)) {
		if index%checkedDeviceStep == 0 {
			h.samples[name] = make([][]storedSample, len(h.devices[name].priority))
		}
	}
	h.visit, h.visitBirth = h.storeSample, h.storeSample
	subscribeToGroup(b, loadBroker(b, m), h.receiveMessage)
	stopPublisher := demo.startPublisher(b, m)
	for isQuiet := false; !isQuiet; time.Sleep(time.Second) {
		if time.Since(demo.start) > backfillTimeout {
			b.Errorf("backfill has not ended after %v", backfillTimeout)
			break
		}
		h.withLock(func() {
			isQuiet = time.Since(h.lastHistoricalAt) > quietDuration && time.Since(demo.start) > checkedDuration
		})
	}
	stopPublisher()
	h.withLock(func() {
		var readingCount, missingCount float64
		for name := range h.samples {
			readings, missing := h.countMissing(b, name, demo.start.UnixMilli())
			readingCount, missingCount = readingCount+readings, missingCount+missing
		}
		b.Logf("%.0f readings checked, %d historical samples until %v, %d NBIRTHs", readingCount, h.historicalCount,
			h.lastHistoricalAt.Sub(demo.start).Round(time.Second), h.messageCounts[NodeBirth])
		if readingCount == 0 || missingCount > 0 {
			b.Errorf("the historian lacks %.0f of %.0f readings", missingCount, readingCount)
		}
	})
}
