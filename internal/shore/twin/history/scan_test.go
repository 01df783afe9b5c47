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
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
)

func closeOrFail(t rapid.TB, closer io.Closer) {
	if err := closer.Close(); err != nil {
		t.Error(err)
	}
}

type reading struct {
	timeMs int64
	origin uint32
}

// originSpacing separates the values of two readings by more than any bound.
const originSpacing = 100

// TestScanMergesAnySpans reads spans with unordered, overlapping rows under a small memory limit,
// and pauses after any page.
func TestScanMergesAnySpans(t *testing.T) {
	db, err := pebble.Open("store", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer closeOrFail(t, db)
	channels, err := schema.New([]schema.Channel{
		{Name: "x", Bound: 1, MaxBound: 8}, {Name: "y", Bound: 1, MaxBound: 8},
	})
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		archive := NewArchive(store.Store{DB: db, Prefix: []byte{1}},
			NewLimiter(rapid.IntRange(1, 3).Draw(t, "decoderCount")))
		state := DeviceState{
			Schemas: []*schema.Schema{channels},
			Streams: []Stream{{Channel: &channels.Channels[0]}, {Channel: &channels.Channels[1]}},
		}
		const fromMs, toMs = 10, 90
		// expected maps each stream's readings to their tightest bound. A reading's value is its origin.
		expected := []map[reading]float64{{}, {}}
		for index := range rapid.Uint64Range(0, 8).Draw(t, "spanCount") {
			level, rows := rapid.Uint8Range(0, 3).Draw(t, "level"), schema.RowTable{Width: 2}
			span := NewSpan(SpanID{Message: index}, index, channels, schema.High)
			span.IsBackfill = rapid.Bool().Draw(t, "isBackfill")
			span.TimestampScope = 10 * rapid.Uint32Range(0, 2).Draw(t, "scope")
			hasTags := span.IsBackfill && span.TimestampScope != 0
			var tags []protocol.RowTag
			for row, timeMs := range rapid.SliceOfN(rapid.Int64Range(0, 100), 0, 40).Draw(t, "times") {
				stream, written := rapid.IntRange(0, 1).Draw(t, "stream"), reading{timeMs, span.TimestampScope}
				if tag := rapid.Uint32Range(0, 3).Draw(t, "tag"); hasTags && tag > 0 {
					tags = append(tags, protocol.RowTag{Row: uint64(row), Index: uint64(tag)})
					written.origin = span.TimestampScope + tag
				}
				qualities, values := rows.AppendRow(timeMs)
				qualities[stream] = schema.Good
				values[stream] = schema.FloatValue(float64(written.origin * originSpacing))
				if bound := channels.Channels[stream].BoundAt(level); timeMs >= fromMs && timeMs < toMs &&
					(expected[stream][written] == 0 || bound < expected[stream][written]) {
					expected[stream][written] = bound
				}
			}
			var payload []byte
			if hasTags {
				payload = protocol.AppendRowTags(nil, tags)
			}
			archive.NewWriter().AppendFrame(&span,
				codec.NewEncoder(channels.Channels, index).Encode(payload, &rows, schema.Parameters{Level: level}),
				rows.Times)
			state.OpenSpans = append(state.OpenSpans, span)
		}
		reader, err := archive.NewReader(state)
		if err != nil {
			t.Fatal(err)
		}
		defer closeOrFail(t, reader)
		reader.maxPending = rapid.IntRange(1, 100).Draw(t, "maxPending")
		actual, times := []map[reading]float64{{}, {}}, make([][]int64, 2)
		err = reader.ReadSamples(context.Background(), fromMs, toMs, func(page Page) error {
			for _, sample := range page.Samples {
				actual[page.Channel][reading{
					sample.TimeMs, uint32(sample.Value.Float()/originSpacing + 0.5),
				}] = sample.Bound
				times[page.Channel] = append(times[page.Channel], sample.TimeMs)
			}
			if rapid.Bool().Draw(t, "isPaused") {
				return &Pause{Wait: func() error { return nil }}
			}
			return nil
		})
		for stream := range expected {
			if err != nil || !maps.Equal(actual[stream], expected[stream]) ||
				len(times[stream]) != len(expected[stream]) || !slices.IsSorted(times[stream]) {
				t.Fatalf("stream %d has times %v, bounds %v and error %v, expected %v", stream, times[stream],
					actual[stream], err, expected[stream])
			}
		}
	})
}
