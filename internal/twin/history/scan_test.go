package history

import (
	"context"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/store"
)

func closeOrFail(t rapid.TB, closer io.Closer) {
	if err := closer.Close(); err != nil {
		t.Error(err)
	}
}

// TestScanMergesAnySpans reads spans with unordered, overlapping rows under a small memory limit.
func TestScanMergesAnySpans(t *testing.T) {
	db, err := pebble.Open("store", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer closeOrFail(t, db)
	channels, err := schema.New([]schema.Channel{{Name: "x", Bound: 1, MaxBound: 8}, {Name: "y", Bound: 1, MaxBound: 8}})
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		archive := NewArchive(store.Store{DB: db, Prefix: []byte{1}}, NewLimiter(rapid.IntRange(1, 3).Draw(t, "decoderCount")))
		state := DeviceState{Streams: []Stream{{Channel: &channels.Channels[0]}, {Channel: &channels.Channels[1]}}}
		const fromMs, toMs = 10, 90
		// expected maps each stream's times to their tightest bound.
		expected := []map[int64]float64{{}, {}}
		for index := range rapid.Uint64Range(0, 8).Draw(t, "spanCount") {
			level, rows := rapid.Uint8Range(0, 3).Draw(t, "level"), schema.Block{Width: 2}
			for _, timeMs := range rapid.SliceOfN(rapid.Int64Range(0, 100), 0, 40).Draw(t, "times") {
				stream := rapid.IntRange(0, 1).Draw(t, "stream")
				qualities, _ := rows.AppendRow(timeMs)
				qualities[stream] = schema.Good
				if bound := channels.Channels[stream].BoundAt(level); timeMs >= fromMs && timeMs < toMs && (expected[stream][timeMs] == 0 || bound < expected[stream][timeMs]) {
					expected[stream][timeMs] = bound
				}
			}
			span := NewSpan(SpanID{Message: index}, index, channels, schema.High)
			archive.NewWriter().AppendFrame(&span, codec.NewEncoder(channels.Channels, index).Encode(nil, &rows, schema.Parameters{Level: level}), rows.Times)
			state.OpenSpans = append(state.OpenSpans, span)
		}
		reader, err := archive.NewReader(state)
		if err != nil {
			t.Fatal(err)
		}
		defer closeOrFail(t, reader)
		reader.maxPending = rapid.IntRange(1, 100).Draw(t, "maxPending")
		actual, times := []map[int64]float64{{}, {}}, make([][]int64, 2)
		err = reader.ReadSamples(context.Background(), fromMs, toMs, func(page Page) error {
			for _, sample := range page.Samples {
				actual[page.Channel][sample.TimeMs], times[page.Channel] = sample.Bound, append(times[page.Channel], sample.TimeMs)
			}
			return nil
		})
		for stream := range expected {
			if err != nil || !maps.Equal(actual[stream], expected[stream]) || !slices.Equal(times[stream], slices.Sorted(maps.Keys(expected[stream]))) {
				t.Fatalf("stream %d has times %v, bounds %v and error %v, expected %v", stream, times[stream], actual[stream], err, expected[stream])
			}
		}
	})
}

func TestBackfillTightensTheBoundOfASampleWithoutANumber(t *testing.T) {
	widened, nominal := Sample{TimeMs: 1, Quality: schema.NoData, Bound: 16}, Sample{TimeMs: 1, Quality: schema.NoData, Bound: 1}
	if merged := mergeSamples([]Sample{widened}, []Sample{nominal}); len(merged) != 1 || merged[0] != nominal {
		t.Errorf("merged = %+v", merged)
	}
}

func TestP3LiveSampleSurvivesAnotherReadingWithItsTimestamp(t *testing.T) {
	newSample := func(value, bound float64, isBackfill bool) Sample {
		return Sample{TimeMs: 1, Value: schema.FloatValue(value), Bound: bound, Quality: schema.Good, isBackfill: isBackfill}
	}
	for name, test := range map[string]struct{ live, backfill, expected Sample }{
		"equal bounds":          {newSample(5, 1, false), newSample(6, 1, true), newSample(5, 1, false)},
		"tighter other reading": {newSample(5, 4, false), newSample(11, 1, true), newSample(5, 4, false)},
		"tighter copy":          {newSample(5, 4, false), newSample(10, 1, true), newSample(10, 1, false)},
	} {
		for _, order := range [][]Sample{{test.live, test.backfill}, {test.backfill, test.live}} {
			if merged := mergeSamples(nil, order); len(merged) != 1 || merged[0] != test.expected {
				t.Errorf("%s: merged = %+v", name, merged)
			}
		}
	}
}
