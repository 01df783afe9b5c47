package twin

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// farm encodes the storm workload for a Site whose Store is on disk.
type farm struct {
	*fixture
	devices  []*testDevice
	sources  []workload.Source
	segments [][schema.PriorityCount]*testSegment
}

func newFarm(b testing.TB, deviceCount int, options Options) *farm {
	return newWorkloadFarm(b, "storm", deviceCount, options)
}

func newWorkloadFarm(b testing.TB, name string, deviceCount int, options Options) *farm {
	storm, err := workload.Open(workload.Options{Name: name, DeviceCount: deviceCount, Endless: true})
	expect.NoError(b, err)
	b.Cleanup(func() { expect.NoError(b, storm.Close()) })
	b.Chdir(b.TempDir())
	// These are the sizes of a node.
	nodeOptions := pebble.Options{CacheSize: 160 << 20, MemTableSize: 16 << 20}
	nodeOptions.Levels[0].BlockSize = 32 << 10
	f := &farm{fixture: &fixture{t: b, store: openStore(b, nodeOptions), options: options, nowMs: startMs}}
	f.site = New("site", f.store, options)
	for index, description := range storm.Devices {
		source, err := storm.OpenSource(index)
		expect.NoError(b, err)
		f.devices = append(f.devices, newTestDevice(b, description.Name, description.Channels))
		f.sources = append(f.sources, source)
		f.register(f.devices[index])
	}
	f.startSegments()
	return f
}

func (f *farm) startSegments() {
	f.segments = make([][schema.PriorityCount]*testSegment, len(f.devices))
	for index, device := range f.devices {
		for priority := range schema.Priority(schema.PriorityCount) {
			f.segments[index][priority] = device.startSegment(priority, false)
		}
	}
}

// encodeFrames returns the next rowCount rows of every lane, and advances cluster time.
func (f *farm) encodeFrames(rowCount int) (messages []protocol.Message) {
	var reading schema.RowTable
	var lanes [schema.PriorityCount]schema.RowTable
	for index, device := range f.devices {
		for priority := range lanes {
			lanes[priority].Reset(len(device.schema.Lanes[priority].Channels))
		}
		for row := range rowCount {
			expect.NoError(f.t, f.sources[index].Next(&reading))
			for priority := range lanes {
				qualities, values := lanes[priority].AppendRow(f.nowMs + int64(row)*tickMs)
				for column, channel := range device.schema.Lanes[priority].Indexes {
					qualities[column], values[column] = reading.Qualities[channel], reading.Values[channel]
				}
			}
		}
		for priority := range lanes {
			messages = append(messages, f.segments[index][priority].encodeRows(&lanes[priority]))
		}
	}
	f.nowMs += int64(rowCount) * tickMs
	return messages
}

func (f *farm) run(duration time.Duration, rowCount int) {
	for endMs := f.nowMs + duration.Milliseconds(); f.nowMs < endMs; f.log = nil {
		f.save(f.encodeFrames(rowCount)...)
	}
}

// BenchmarkApply reports the time per reading of Apply, and of the codec alone on the same
// frames. An iteration is one frame of every lane, in entries of 90 frames.
func BenchmarkApply(b *testing.B) {
	for _, test := range []struct{ rowCount, parallelism int }{{1, 1}, {5, 1}, {5, 4}} {
		b.Run(fmt.Sprintf("rows=%d/parallelism=%d", test.rowCount, test.parallelism), func(b *testing.B) {
			f := newFarm(b, 600, Options{Parallelism: test.parallelism})
			f.run(20*time.Second, 50)
			var decoders []*codec.Decoder
			for _, device := range f.site.devices {
				for _, original := range device.segments {
					decoder, err := codec.RestoreDecoder(original.span.GetChannels(), original.decoder.AppendState(nil))
					expect.NoError(b, err)
					decoders = append(decoders, decoder)
				}
			}
			var codecTime time.Duration
			var rows schema.RowTable
			for b.Loop() {
				b.StopTimer()
				messages := f.encodeFrames(test.rowCount)
				start := time.Now()
				for index, message := range messages {
					if _, err := decoders[index].Decode(message.Payload, &rows); err != nil {
						b.Fatal(err)
					}
				}
				codecTime, f.log = codecTime+time.Since(start), nil
				b.StartTimer()
				for ; len(messages) > 0; messages = messages[90:] {
					f.save(messages[:90]...)
				}
			}
			readingCount := float64(b.N * test.rowCount * f.site.GetStatus().StreamCount)
			b.ReportMetric(float64(b.Elapsed())/readingCount, "ns/reading")
			b.ReportMetric(float64(codecTime)/readingCount, "codec-ns/reading")
		})
	}
}

func BenchmarkLiveState(b *testing.B) {
	f := newFarm(b, 600, Options{})
	f.run(60*time.Second, 20)
	snapshot := f.takeSnapshot()
	b.Run("Snapshot", func(b *testing.B) {
		for b.Loop() {
			_, err := f.site.Snapshot()
			expect.NoError(b, err)
		}
		b.ReportMetric(float64(len(snapshot))/float64(f.site.GetStatus().StreamCount), "B/stream")
	})
	b.Run("Restore", func(b *testing.B) {
		for b.Loop() {
			expect.NoError(b, f.site.Restore(bytes.NewReader(snapshot)))
		}
	})
	b.Run("GetAllValues", func(b *testing.B) {
		var values []Value
		for b.Loop() {
			f.site.View(func(view *View) {
				values = values[:0]
				for _, device := range view.Devices() {
					for index := range device.Schema.Channels {
						values = append(values, view.GetValue(device, index))
					}
				}
			})
		}
	})
}

// clearCache replaces the Site by one that has decoded no history.
func (f *fixture) clearCache() { f.restoreSnapshot(f.takeSnapshot()) }

func BenchmarkReadHour(b *testing.B) {
	f := newFarm(b, 1, Options{})
	f.run(2*time.Hour, 2)
	channels := f.devices[0].schema
	selections := [][]schema.Channel{
		channels.Lanes[schema.High].Channels[:1], channels.Lanes[schema.Normal].Channels[:1], channels.Channels,
	}
	for index, name := range []string{"high", "normal", "all"} {
		query := history.Query{Device: f.devices[0].name, FromMs: f.nowMs - hourMs, ToMs: math.MaxInt64}
		for _, channel := range selections[index] {
			query.Channels = append(query.Channels, channel.Name)
		}
		for _, isRepeated := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/repeated=%v", name, isRepeated), func(b *testing.B) {
				for b.Loop() {
					if !isRepeated {
						f.clearCache()
					}
					sampleCount := 0
					expect.NoError(b, f.site.ReadHistory(b.Context(), query, func(page history.Page) error {
						sampleCount += len(page.Samples)
						return nil
					}))
					expect.Equal(b, "sample count", sampleCount, len(query.Channels)*hourMs/tickMs)
				}
			})
		}
	}
}

// BenchmarkRecordDevice stores ten minutes of one device per iteration, in frames of two rows,
// and reports the logical size of the Store.
func BenchmarkRecordDevice(b *testing.B) {
	f := newFarm(b, 1, Options{})
	for b.Loop() {
		f.run(history.RollupLength, 2)
	}
	status := f.site.GetStatus()
	b.ReportMetric(float64(8*len(strings.Join(f.dumpStore(), "")))/float64(status.Readings), "stored-bits/reading")
	b.ReportMetric(float64(8*status.FrameBytes)/float64(status.Readings), "frame-bits/reading")
}

// BenchmarkRepair applies a frame of every lane of a device whose decoders have all diverged.
func BenchmarkRepair(b *testing.B) {
	f := newFarm(b, 1, Options{})
	for b.Loop() {
		b.StopTimer()
		f.run(97*time.Second, 2)
		for _, target := range f.site.devices[0].segments {
			target.decoder.InjectDivergence()
		}
		messages := f.encodeFrames(2)
		b.StartTimer()
		f.save(messages...)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(f.site.GetStatus().LocalRepairs), "ms/repair")
}

// BenchmarkReadDayOfWindows reads one channel of 600 devices. Each lane has one row and one span
// per rollup window, which gives the Store as many rollup and index keys as a day at full rate.
func BenchmarkReadDayOfWindows(b *testing.B) {
	f := newFarm(b, 600, Options{})
	for range 24 * time.Hour / history.RollupLength {
		f.startSegments()
		f.run(tickMs*time.Millisecond, 1)
		f.nowMs += history.RollupLength.Milliseconds() - tickMs
	}
	for b.Loop() {
		f.readAllWindows(1)
	}
}

// BenchmarkReadWindowAfterBackfill reads the open window of one channel of 60 devices, four
// minutes after each backfilled its first seconds. Maintenance has run, and live data continues.
func BenchmarkReadWindowAfterBackfill(b *testing.B) {
	f := newFarm(b, 60, Options{})
	live := f.segments
	f.startSegments()
	for index := range f.segments {
		for _, segment := range f.segments[index] {
			segment.header.Backfill = true
		}
	}
	f.run(2*time.Second, 20)
	f.segments = live
	f.run(4*time.Minute, 20)
	for _, device := range f.devices {
		expect.NoError(b, f.site.maintainDevice(b.Context(), device.name))
	}
	for b.Loop() {
		b.StopTimer()
		f.run(tickMs*time.Millisecond, 1)
		b.StartTimer()
		f.readAllWindows((f.nowMs - startMs) / tickMs)
	}
}

// readAllWindows reads every device's first channel, and checks the last window's sample count.
func (f *farm) readAllWindows(expectedCount int64) {
	for _, device := range f.devices {
		query := history.Query{
			Device: device.name, Channels: []string{device.schema.Channels[0].Name}, FromMs: startMs, ToMs: f.nowMs,
		}
		windows, err := f.site.ReadWindows(f.t.Context(), query, calendar.Grid{Length: history.RollupLength})
		expect.NoError(f.t, err)
		expect.Equal(f.t, "sample count of the last window",
			int64(windows[0].Windows[len(windows[0].Windows)-1].GoodCount), expectedCount)
	}
}
