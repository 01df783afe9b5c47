package eval

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"runtime"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var (
	benchmarkTrace = flag.String("trace", "",
		"trace directory that BenchmarkSite replays instead of the built-in workloads")
	benchmarkDuration = flag.Duration("duration", 120*time.Second, "length of the workload in BenchmarkSite")
)

// BenchmarkSite times the codec with cold caches: the lanes of 600 devices take turns, and all
// encode before any decodes.
func BenchmarkSite(b *testing.B) {
	sources := []workload.Options{{Name: "normal"}, {Name: "storm"}}
	if *benchmarkTrace != "" {
		sources = []workload.Options{{TraceDirectory: *benchmarkTrace}}
	}
	for _, source := range sources {
		for _, rowCount := range []int{1, 5, 40} {
			b.Run(fmt.Sprintf("%s/rows=%d", source.Name, rowCount), func(b *testing.B) {
				source.DeviceCount, source.Duration = workload.DefaultDeviceCount, *benchmarkDuration
				for b.Loop() {
					benchmarkSite(b, source, rowCount, nil, 0)
				}
			})
		}
	}
}

// BenchmarkTrainedSite is BenchmarkSite for the storm with a model. Lanes other than high have level.
func BenchmarkTrainedSite(b *testing.B) {
	history, err := workload.Open(workload.Options{Name: "storm", Seed: 21})
	expect.NoError(b, err)
	encodings, err := TrainModels(b.Context(), history, train.Options{WorkerCount: runtime.GOMAXPROCS(0)})
	expect.NoError(b, err)
	source := workload.Options{Name: "storm", DeviceCount: workload.DefaultDeviceCount, Duration: *benchmarkDuration}
	for _, data := range encodings {
		model := expect.Must(codec.ParseModel(data))
		for _, test := range []struct{ rowCount, level int }{{1, 0}, {5, 0}, {40, 0}, {40, schema.MaxLevel}} {
			b.Run(fmt.Sprintf("rows=%d/level=%d", test.rowCount, test.level), func(b *testing.B) {
				for b.Loop() {
					benchmarkSite(b, source, test.rowCount, model, uint8(test.level))
				}
			})
		}
	}
}

// benchmarkDevice holds one frame of each of a device's lanes.
type benchmarkDevice struct {
	source workload.Source
	lanes  [schema.PriorityCount]*laneRun
}

// readRows returns the number of samples read, which is 0 at the end.
func (d *benchmarkDevice) readRows(b *testing.B, row *schema.RowTable, rowCount int) (sampleCount int) {
	for _, lane := range d.lanes {
		lane.rows.Reset(lane.rows.Width)
	}
	for range rowCount {
		err := d.source.Next(row)
		if errors.Is(err, io.EOF) {
			break
		}
		for _, lane := range d.lanes {
			if err = errors.Join(err, lane.addRow(row)); err != nil {
				b.Fatal(err)
			}
		}
		sampleCount += row.Width
	}
	return sampleCount
}

func openBenchmarkDevices(b *testing.B, options workload.Options) []benchmarkDevice {
	w, err := workload.Open(options)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = w.Close() })
	devices := make([]benchmarkDevice, len(w.Devices))
	for index := range devices {
		deviceSchema, schemaErr := schema.New(w.Devices[index].Channels)
		if devices[index].source, err = w.OpenSource(index); errors.Join(err, schemaErr) != nil {
			b.Fatal(err, schemaErr)
		}
		for priority, lane := range deviceSchema.Lanes {
			devices[index].lanes[priority] = newLaneRun(lane, uint64(index), codec.NewEncoder, time.Hour, nil, nil)
		}
	}
	return devices
}

func getHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func benchmarkSite(b *testing.B, options workload.Options, rowCount int, model *codec.Model, level uint8) {
	devices := openBenchmarkDevices(b, options)
	for _, device := range devices {
		device.lanes[schema.High].setModel(model, nil)
		for _, lane := range device.lanes[schema.Normal:] {
			lane.setModel(model, device.lanes[schema.High])
		}
	}
	timeLanes := func(visit func(*laneRun)) time.Duration {
		start := time.Now()
		for index := range devices {
			for _, lane := range devices[index].lanes {
				visit(lane)
			}
		}
		return time.Since(start)
	}
	var block schema.RowTable
	var encodeTime, decodeTime time.Duration
	var sampleCount, streamCount, stateBytes int
	for previousCount := -1; sampleCount != previousCount; {
		previousCount = sampleCount
		for index := range devices {
			sampleCount += devices[index].readRows(b, &block, rowCount)
		}
		encodeTime += timeLanes(func(lane *laneRun) {
			var p schema.Parameters
			if lane.high != nil {
				lane.encoder.SetReference(lane.high.encoder)
				p.Level = level
			}
			lane.frame = lane.encoder.Encode(lane.frame[:0], &lane.rows, p)
			lane.confirmedCount++
			lane.encoder.ConfirmFrames(lane.confirmedCount)
		})
		decodeTime += timeLanes(func(lane *laneRun) {
			if lane.high != nil {
				lane.decoder.SetReference(lane.high.decoder)
			}
			if _, err := lane.decoder.Decode(lane.frame, &block); err != nil {
				b.Fatal(err)
			}
		})
	}
	var state []byte
	stateTime := timeLanes(func(lane *laneRun) {
		state = lane.decoder.AppendState(state[:0])
		streamCount, stateBytes = streamCount+lane.rows.Width, stateBytes+len(state)
	})
	getHeapBytes() // The first collection only demotes pooled buffers.
	bothBytes := getHeapBytes()
	timeLanes(func(lane *laneRun) { lane.encoder = nil })
	decoderBytes := getHeapBytes()
	timeLanes(func(lane *laneRun) { lane.decoder = nil })
	b.ReportMetric((decoderBytes-getHeapBytes())/float64(streamCount), "decoder-B/stream")
	b.ReportMetric((bothBytes-decoderBytes)/float64(streamCount), "encoder-B/stream")
	b.ReportMetric(float64(stateBytes)/float64(streamCount), "state-B/stream")
	b.ReportMetric(float64(stateTime)/float64(streamCount), "state-ns/stream")
	b.ReportMetric(float64(encodeTime)/float64(sampleCount), "encode-ns/reading")
	b.ReportMetric(float64(decodeTime)/float64(sampleCount), "decode-ns/reading")
	runtime.KeepAlive(devices)
}
