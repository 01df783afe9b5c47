package twin

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// These benchmarks apply one site's log to the ten sites of a node in turn, so that, as on a real
// node, no lane's state is in the cache. The log ends before the storm begins.
const fleetSiteCount, entriesPerTick = 10, 3

// frameRowCounts holds each lane's rows per frame on a link with spare capacity.
var frameRowCounts = [schema.PriorityCount]int{1, 5, 5}

// recordLog runs the farm for duration with staggered frames, and returns the entries.
func (f *farm) recordLog(duration time.Duration) []Input {
	var reading schema.RowTable
	lanes := make([][schema.PriorityCount]schema.RowTable, len(f.devices))
	tickCount := int(duration.Milliseconds() / tickMs)
	for tick := range tickCount {
		var messages []protocol.Message
		for index, device := range f.devices {
			expect.NoError(f.t, f.sources[index].Next(&reading))
			for priority, lane := range device.schema.Lanes {
				rows := &lanes[index][priority]
				rows.Width = len(lane.Channels)
				qualities, values := rows.AppendRow(f.nowMs)
				for column, channel := range lane.Indexes {
					qualities[column], values[column] = reading.Qualities[channel], reading.Values[channel]
				}
				if (tick+index)%frameRowCounts[priority] == 0 || tick == tickCount-1 {
					messages = append(messages, f.segments[index][priority].encodeRows(rows))
					rows.Reset(rows.Width)
				}
			}
		}
		f.nowMs += tickMs
		for part := range slices.Chunk(messages, len(messages)/entriesPerTick+1) {
			f.save(part...)
		}
	}
	log := f.log
	f.log = nil
	return log
}

func (f *farm) newFleet() (sites []*Site) {
	for index := range fleetSiteCount {
		sites = append(sites,
			New("site", store.Store{DB: f.store.DB, Prefix: fmt.Appendf(nil, "site%d/", index)}, f.options))
	}
	return sites
}

func applyToFleet(b *testing.B, sites []*Site, log []Input) {
	for _, input := range log {
		input.Capabilities |= capability.FrameDigests
		for _, site := range sites {
			if output, err := site.Apply(input); err != nil || len(output.Rejected) > 0 {
				b.Fatalf("entry %d: %d messages were rejected, error %v", input.Index, len(output.Rejected), err)
			}
			site.MarkVerified(input.Index)
		}
	}
}

// BenchmarkFleetColdStart applies the first second of 6,000 devices in memory that the process has not touched.
func BenchmarkFleetColdStart(b *testing.B) {
	f := newFarm(b, 600, Options{Parallelism: 1})
	// The first two entries register a device and upload its schema. The other devices then share one.
	for _, input := range f.log[3:] {
		f.log[2].Messages = append(f.log[2].Messages, input.Messages...)
	}
	f.log = f.log[:3]
	log := f.recordLog(time.Second)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		sites := f.newFleet()
		debug.FreeOSMemory()
		b.StartTimer()
		applyToFleet(b, sites, log)
	}
}

// BenchmarkFleetApply reports the time per reading once the predictors have settled.
func BenchmarkFleetApply(b *testing.B) {
	f := newFarm(b, 600, Options{Parallelism: 1})
	f.run(30*time.Second, 50)
	snapshot, duration := f.takeSnapshot(), 3*time.Second
	log := f.recordLog(duration)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		sites := f.newFleet()
		for _, site := range sites {
			expect.NoError(b, site.Restore(bytes.NewReader(snapshot)))
		}
		runtime.GC()
		b.StartTimer()
		applyToFleet(b, sites, log)
	}
	readingCount := b.N * fleetSiteCount * f.site.GetStatus().StreamCount * int(duration.Milliseconds()/tickMs)
	b.ReportMetric(float64(b.Elapsed())/float64(readingCount), "ns/reading")
}

// BenchmarkFleetCollection reports the CPU time of a garbage collection while the rings are full. A node
// has two cores fewer for half of that time.
func BenchmarkFleetCollection(b *testing.B) {
	f := newFarm(b, 600, Options{Parallelism: 1})
	f.run(20*time.Second, 50)
	snapshot, sites := f.takeSnapshot(), f.newFleet()
	for _, site := range sites {
		expect.NoError(b, site.Restore(bytes.NewReader(snapshot)))
	}
	applyToFleet(b, sites, f.recordLog(ringDurationMs*time.Millisecond))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for b.Loop() {
		runtime.GC()
	}
	samples := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	b.ReportMetric(float64(samples[0].Value.Uint64())/1e6, "scanned-MB")
	b.ReportMetric(float64(samples[1].Value.Uint64())/1e6, "live-MB")
	runtime.KeepAlive(sites)
}
