package twin

import (
	"bytes"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// recordScans runs a farm of slow tags for duration. Each scan is one frame per lane that it has samples of, and a
// tenth of the devices share an entry.
func (f *farm) recordScans(duration time.Duration) []Input {
	var reading, rows schema.RowTable
	for tick := range int(duration.Milliseconds() / tickMs) {
		var messages []protocol.Message
		for index := tick % 10; index < len(f.devices); index += 10 {
			expect.NoError(f.t, f.sources[index].Next(&reading))
			for priority, lane := range f.devices[index].schema.Lanes {
				rows.Reset(len(lane.Channels))
				qualities, values := rows.AppendRow(f.nowMs)
				for column, channel := range lane.Indexes {
					qualities[column], values[column] = reading.Qualities[channel], reading.Values[channel]
				}
				if slices.Contains(qualities, schema.Good) {
					messages = append(messages, f.segments[index][priority].encodeRows(&rows))
				}
			}
		}
		f.nowMs += tickMs
		f.save(messages...)
	}
	log := f.log
	f.log = nil
	return log
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	expect.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLiveHeapBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

// BenchmarkSlowSites applies 20 s to ten sites of 60 turbines with slow tags, whose predictors have had five minutes to
// settle. It reports the CPU time per reading, and the heap and the snapshot per stream.
func BenchmarkSlowSites(b *testing.B) {
	for _, name := range []string{"tags-200", "tags-1000"} {
		b.Run(name, func(b *testing.B) {
			f := newWorkloadFarm(b, name, 60, Options{Parallelism: 1})
			f.recordScans(5 * time.Minute)
			snapshot, before := f.takeSnapshot(), f.site.GetStatus()
			log := f.recordScans(20 * time.Second)
			streamCount, heapBytes := float64(before.StreamCount), 0.0
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				heapBytes = -getLiveHeapBytes()
				sites := f.newFleet()
				for _, site := range sites {
					expect.NoError(b, site.Restore(bytes.NewReader(snapshot)))
				}
				b.StartTimer()
				cpuTime -= getCPUTime(b)
				applyToFleet(b, sites, log)
				cpuTime += getCPUTime(b)
				b.StopTimer()
				heapBytes += getLiveHeapBytes()
				runtime.KeepAlive(sites)
				b.StartTimer()
			}
			readingCount := float64(b.N*fleetSiteCount) * float64(f.site.GetStatus().Readings-before.Readings)
			b.ReportMetric(float64(cpuTime)/readingCount, "cpu-ns/reading")
			b.ReportMetric(heapBytes/fleetSiteCount/streamCount, "heap-B/stream")
			b.ReportMetric(float64(len(snapshot))/streamCount, "snapshot-B/stream")
		})
	}
}
