package twin

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) dumpStore() (pairs []string) {
	iterator, err := f.store.DB.NewIter(nil)
	expect.NoError(f.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		pairs = append(pairs, string(iterator.Key())+string(iterator.Value()))
	}
	expect.NoError(f.t, iterator.Close())
	return pairs
}

func hashValue(value any) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, value))) }

func (f *fixture) hashStore() string { return hashValue(f.dumpStore()) }

func (f *fixture) replayLog(log []Input) {
	for _, input := range log {
		f.index, f.nowMs = input.Index-1, input.TimeMs
		f.applyInput(input)
	}
}

// generateLog returns 25 minutes of a site with every kind of event.
func generateLog(t testing.TB, seed uint64) (log []Input) {
	random := rand.New(rand.NewPCG(seed, 0))
	devices, segments := make([]*testDevice, 5), make([]*testSegment, 5)
	var late []protocol.Message
	delayed := map[int64][]protocol.Message{}
	for nowMs := int64(startMs); nowMs < startMs+1_500_000; nowMs += 5000 {
		input := Input{Index: uint64(len(log) + 1), TimeMs: nowMs, Messages: append(late, delayed[nowMs]...)}
		late = nil
		for index, device := range devices {
			event := random.IntN(60 << index)
			if device == nil || event == 0 {
				channels := newTestChannels()
				channels[0].Bound = 0.01 * float64(1+random.IntN(2))
				channels[2].Priority = schema.Priority(random.IntN(2))
				if device == nil {
					device = newTestDevice(t, fmt.Sprint("device", index), channels)
				}
				device = device.restart(t, channels)
				devices[index], segments[index] = device, nil
				input.Messages = append(input.Messages, device.encodeControl(&device.register),
					device.encodeControl(&protocol.SchemaUpload{Schema: device.schema}))
			}
			if segments[index] == nil || event == 1 {
				segments[index] = device.startSegment(schema.High, false)
			}
			segment := segments[index]
			switch event {
			case 2, 3, 4:
				segment.parameters = schema.Parameters{
					Level: uint8(random.IntN(3)), Shed: event == 2, Decision: uint16(len(log)),
				}
			case 5, 6:
				fromMs := nowMs - random.Int64N(6000)*tickMs
				backfill := device.startSegment(schema.High, true)
				frames := backfill.encodeRange(fromMs, fromMs+60_000)
				input.Messages, late = append(input.Messages, frames[:5]...), append(late, frames[3:]...)
				// The segment continues after a pause, around its decoder timeout.
				resumeMs := nowMs + 5000*random.Int64N(4) + decoderTimeoutMs - 5000
				delayed[resumeMs] = append(delayed[resumeMs], backfill.encodeRange(fromMs+60_000, fromMs+70_000)...)
			case 7:
				segment.encoder.InjectDivergence()
				segments[index] = nil
			case 8:
				input.Messages = append(input.Messages, segment.encodeTimes(nowMs+hourMs, nowMs-hourMs))
			case 9:
				command := Command{
					RequestID: fmt.Sprint(len(log)), IssuedMs: nowMs, Streams: []Stream{{device.name, "speed"}},
					Threshold: random.Float64(),
				}
				input.Commands = append(input.Commands, command.Append(nil))
			}
			frames := segment.encodeRange(nowMs-5000, nowMs)
			input.Messages = append(input.Messages, frames...)
			if event == 10 {
				late = append(late, frames...)
			}
		}
		log = append(log, input)
	}
	return log
}

// splitEntries returns log with the messages of each entry spread over several entries.
func splitEntries(log []Input, random *rand.Rand) (split []Input) {
	for _, input := range log {
		for len(input.Messages) > 1 && random.IntN(3) > 0 {
			count := random.IntN(len(input.Messages))
			split = append(split, Input{
				Index: uint64(len(split) + 1), TimeMs: input.TimeMs, Messages: input.Messages[:count],
			})
			input.Messages = input.Messages[count:]
		}
		input.Index = uint64(len(split) + 1)
		split = append(split, input)
	}
	return split
}

// observation holds what the link and the clients see, without entry boundaries.
type observation struct {
	rejected, replies, announcements, updates []string
}

func (o *observation) record(output Output, batch *Batch) {
	for _, message := range output.Rejected {
		o.rejected = append(o.rejected, fmt.Sprint(message))
	}
	for _, reply := range output.Replies {
		o.replies = append(o.replies, fmt.Sprint(reply))
	}
	for _, announcement := range batch.Announcements {
		o.announcements = append(o.announcements, string(appendAnnouncement(nil, announcement)))
	}
	for update := range batch.Updates.All() {
		o.updates = append(o.updates, fmt.Sprint(update.Device.ID, update.Priority, update.Rows, update.Parameters))
	}
}

// hashReads returns a digest of each kind of read. It checks the rollups against the samples.
func (f *fixture) hashReads() map[string]string {
	digests := map[string]string{
		"guards": hashValue(f.site.ListGuards()), "counters": fmt.Sprint(f.site.GetStatus().Counters),
	}
	for _, name := range f.site.listDeviceNames() {
		for _, channel := range []string{"speed", "power"} {
			samples, gaps := f.readHistory(name, channel, 0, math.MaxInt64)
			query := history.Query{
				Device: name, Channels: []string{channel}, FromMs: startMs - hourMs, ToMs: f.nowMs + hourMs,
			}
			windows, err := f.site.ReadWindows(f.t.Context(), query, calendar.Grid{Length: history.RollupLength})
			expect.NoError(f.t, err)
			counts := map[int64]uint64{}
			for _, sample := range samples {
				counts[history.GetRollupStart(sample.TimeMs)]++
			}
			for _, window := range windows[0].Windows {
				expect.Equal(f.t, "sample count of a window", window.GoodCount, counts[window.FromMs])
			}
			if f.options.PartitionLength != 0 {
				roundStatistics(windows[0].Windows)
			}
			digests[name+"/"+channel] = hashValue([]any{f.getValue(name, channel), samples, gaps, windows[0].Windows})
		}
	}
	return digests
}

// observeLog applies log. After each entry it calls disturb, which may replace the Site.
func (f *fixture) observeLog(log []Input, disturb func()) (seen observation) {
	for _, input := range log {
		f.nowMs = input.TimeMs
		seen.record(f.applyInput(input), f.getLastBatch())
		disturb()
	}
	return seen
}

func TestResultsDependOnTheMessagesAlone(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			log, random := generateLog(t, seed), rand.New(rand.NewPCG(seed, 1))
			reference := newFixture(t, Options{Parallelism: 1})
			expected := reference.observeLog(log, func() {})
			expectedStore := reference.hashStore()
			expectedSnapshot := hashValue(reference.takeSnapshot())
			expectedReads := reference.hashReads()
			expectSameResults := func(f *fixture, seen observation) {
				t.Helper()
				expect.Equal(t, "observation", hashValue(seen), hashValue(expected))
				expect.Equal(t, "reads", f.hashReads(), expectedReads)
			}

			// Parallel decoding with restarts from snapshots and local divergence.
			f := newFixture(t, Options{Parallelism: 4})
			snapshot, snapshotIndex := f.takeSnapshot(), uint64(0)
			seen := f.observeLog(log, func() {
				switch random.IntN(30) {
				case 0:
					snapshot, snapshotIndex = f.takeSnapshot(), f.index
				case 1:
					f.restoreSnapshot(snapshot)
					f.replayLog(log[snapshotIndex:f.index])
				case 2:
					if f.index < uint64(len(log)-10) {
						_ = f.site.InjectDivergence("device4") // It fails while the device has no live segment.
					}
				}
			})
			expect.Equal(t, "Store", f.hashStore(), expectedStore)
			expect.Equal(t, "snapshot", hashValue(f.takeSnapshot()), expectedSnapshot)
			expectSameResults(f, seen)

			// Rollups that are rebuilt while the Store is ahead of the state must not stay.
			f = newFixture(t, Options{})
			f.replayLog(log)
			f.site, f.index = New("site", f.store, f.options), 0
			expectSameResults(f, f.observeLog(log, func() {
				if f.index%100 == 70 {
					f.hashReads()
				}
			}))

			f = newFixture(t, Options{Parallelism: 2})
			expectSameResults(f, f.observeLog(splitEntries(log, random), func() {}))
		})
	}
}

func TestReadsRunConcurrentlyWithApply(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	site := f.site
	readers.Go(func() {
		for ctx.Err() == nil {
			var asOfMs, nextMs int64 = 0, startMs
			site.View(func(view *View) { asOfMs = view.GetValue(view.Devices()[0], 0).AsOfMs })
			err := site.ReadHistory(t.Context(), history.Query{
				Device: "a", Channels: []string{"speed"}, FromMs: startMs, ToMs: math.MaxInt64,
			}, func(page history.Page) error {
				if slices.ContainsFunc(page.Samples, func(sample history.Sample) bool {
					nextMs += tickMs
					return sample.TimeMs != nextMs-tickMs
				}) {
					return fmt.Errorf("the sample before %d ms is missing", nextMs)
				}
				return nil
			})
			if err != nil || nextMs <= asOfMs {
				t.Errorf("history ends at %d ms with error %v, expected it to reach as-of %d ms", nextMs, err, asOfMs)
				return
			}
		}
	})
	for range 300 {
		f.runLive(live, 5000)
		expect.NoError(t, site.maintainDevice(ctx, "a"))
	}
}
