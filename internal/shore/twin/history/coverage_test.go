package history

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// liveStream is one exact channel whose samples all became live. A sample's value is its time.
type liveStream struct {
	archive *Archive
	state   DeviceState
}

func newLiveStream(t rapid.TB, interval time.Duration, timesMs []int64, nowMs int64) *liveStream {
	db := expect.Must(pebble.Open("store",
		&pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}}))
	t.(interface{ Cleanup(func()) }).Cleanup(func() { closeOrFail(t, db) })
	channels := expect.Must(schema.New([]schema.Channel{{Name: "x", Interval: interval}}))
	archive := NewArchive(store.Store{DB: db, Prefix: []byte{1}}, NewLimiter(1))
	writer, definition := archive.NewWriter(), NewDefinition(&channels.Channels[0], 0)
	stream, rows := Stream{Channel: &channels.Channels[0]}, schema.RowTable{Width: 1}
	for _, timeMs := range timesMs {
		qualities, values := rows.AppendRow(timeMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(float64(timeMs))
		if !stream.Live.CanAdd(GetMinuteStart(timeMs), &definition) {
			writer.AddRollup(Lane{"a", channels, schema.High}, 0, &stream.Live)
			writer.FlushRollups()
		}
		stream.Live.Add(Sample{TimeMs: timeMs, Value: values[0], Quality: schema.Good}, &definition)
		stream.AsOfMs = timeMs
	}
	span := NewSpan(SpanID{}, 1, channels, schema.High)
	writer.AppendFrame(&span, codec.NewEncoder(channels.Channels, 1).Encode(nil, &rows, schema.Parameters{}),
		rows.Times)
	if err := writer.Commit(); err != nil {
		t.Fatal(err)
	}
	return &liveStream{archive, DeviceState{
		Name: "a", TimeMs: nowMs, HorizonMs: -100 * rollupMs, RollupHorizonMs: -100 * rollupMs,
		Schemas: []*schema.Schema{channels}, OpenSpans: []Span{span}, Streams: []Stream{stream},
	}}
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func (s *liveStream) addPending(firstMs, lastMs int64) {
	stream := &s.state.Streams[0]
	stream.Missing = append(stream.Missing, MissingTimes{FirstMs: firstMs, LastMs: lastMs})
}

func (s *liveStream) read(t rapid.TB, fromMs, toMs int64, length time.Duration) (gaps []Gap, windows []Window) {
	reader := expect.Must(s.archive.NewReader(s.state))
	defer closeOrFail(t, reader)
	err := reader.ReadSamples(context.Background(), fromMs, toMs, func(page Page) error {
		gaps = append(gaps, page.Gaps...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return gaps, expect.Must(reader.ReadWindows(context.Background(), fromMs, toMs,
		calendar.Grid{Length: length}))[0].Windows
}

func TestPendingRowLowersCompletenessHoweverShort(t *testing.T) {
	s := newLiveStream(t, 0, []int64{0, 100, 300, 400}, rollupMs)
	s.addPending(200, 200)
	gaps, windows := s.read(t, 0, 400, 400*time.Millisecond)
	expect.Equal(t, "gaps", gaps, []Gap{{FromMs: 200, ToMs: 300, Reason: GapPending}})
	expect.Equal(t, "completeness", windows[0].Completeness, 0.75)
	_, windows = s.read(t, 0, 1, RollupLength)
	expect.Equal(t, "completeness of the rollup", windows[0].Completeness, 550.0/float64(rollupMs))
	s.state.Streams[0].Missing = nil
	_, windows = s.read(t, 0, 1, RollupLength)
	expect.Equal(t, "completeness without the range", windows[0].Completeness, 650.0/float64(rollupMs))
}

func TestShortHoleInAWideLostRangeIsAGap(t *testing.T) {
	for _, test := range []struct {
		name     string
		interval time.Duration
		timesMs  []int64
		expected []Gap
	}{
		{"at the end", 0, []int64{2600, 2700, 2800, 3100}, []Gap{{FromMs: 2801, ToMs: 3100, Reason: GapLost}}},
		{"inside", 0, []int64{1000, 1100, 2900, 3000}, []Gap{{FromMs: 1101, ToMs: 2900, Reason: GapLost}}},
		{"long", 0, []int64{0, 100, 2900, 3000}, []Gap{{FromMs: 101, ToMs: 2900, Reason: GapLost}}},
		{"one sample", 100 * time.Millisecond, []int64{0, 100, 300}, []Gap{{FromMs: 101, ToMs: 300, Reason: GapLost}}},
		{"saved lane", 0, []int64{0, 1000, 2000, 3000, 4000}, nil},
		{"saved slow lane", 2 * time.Second, []int64{0, 2000, 4000}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newLiveStream(t, test.interval, test.timesMs, rollupMs)
			writer := s.archive.NewWriter()
			writer.WriteLostRange("a", 0, 3000)
			expect.NoError(t, writer.Commit())
			gaps, _ := s.read(t, test.timesMs[0], slices.Max(test.timesMs), time.Second)
			expect.Equal(t, "gaps", gaps, test.expected)
		})
	}
}

// TestWindowsAgreeWithGapsInAnyRange derives each window from the gaps of the whole history, for
// both ways to compute windows. Times are whole steps, so a step is the reference's unit.
func TestWindowsAgreeWithGapsInAnyRange(t *testing.T) {
	const stepMs, stepCount = 20_000, 180
	drawTime := rapid.Map(rapid.Int64Range(0, stepCount-1), func(step int64) int64 { return step * stepMs })
	rapid.Check(t, func(t *rapid.T) {
		intervalMs := stepMs * rapid.SampledFrom([]int64{1, 2, 9, 30, 70}).Draw(t, "interval")
		timesMs := slices.Compact(slices.Sorted(slices.Values(rapid.SliceOfN(drawTime, 1, 60).Draw(t, "times"))))
		s := newLiveStream(t, time.Duration(intervalMs)*time.Millisecond, timesMs, stepCount*stepMs)
		var holeStartsMs []int64
		for range rapid.IntRange(0, 4).Draw(t, "holeCount") {
			firstMs := drawTime.Draw(t, "holeStart")
			lastMs := firstMs + stepMs*rapid.Int64Range(0, 40).Draw(t, "holeLength")
			if index, found := slices.BinarySearch(timesMs, firstMs); found ||
				index < len(timesMs) && timesMs[index] <= lastMs {
				continue
			}
			holeStartsMs = append(holeStartsMs, firstMs)
			if rapid.Bool().Draw(t, "isPending") {
				s.addPending(firstMs, lastMs)
				continue
			}
			writer := s.archive.NewWriter()
			writer.WriteLostRange("a", firstMs, min(lastMs, s.state.TimeMs-1))
			if err := writer.Commit(); err != nil {
				t.Fatal(err)
			}
		}
		allGaps, _ := s.read(t, 0, s.state.TimeMs, time.Hour)
		isGap := func(gaps []Gap, timeMs int64) bool {
			return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.FromMs <= timeMs && timeMs < gap.ToMs })
		}
		for _, startMs := range holeStartsMs {
			if !isGap(allGaps, startMs) {
				t.Fatalf("the hole at %d ms is in none of the gaps %v", startMs, allGaps)
			}
		}
		length := rapid.SampledFrom([]time.Duration{time.Minute, RollupLength, 2 * RollupLength}).Draw(t, "length")
		fromMs := floorTime(drawTime.Draw(t, "from"), length.Milliseconds())
		gaps, windows := s.read(t, fromMs, fromMs+length.Milliseconds(), length)
		var coveredMs, sum, weight float64
		for timeMs := fromMs; timeMs < windows[0].ToMs; timeMs += stepMs {
			if isGap(gaps, timeMs) != isGap(allGaps, timeMs) {
				t.Fatalf("the gaps %v of a window differ from all gaps %v at %d ms", gaps, allGaps, timeMs)
			}
			// The time after the last sample's interval is not complete before the next one arrives.
			if isGap(allGaps, timeMs) || timeMs >= slices.Max(timesMs)+intervalMs {
				continue
			}
			coveredMs += stepMs
			if count, _ := slices.BinarySearch(timesMs, timeMs+1); timeMs-timesMs[count-1] < intervalMs {
				sum, weight = sum+float64(timesMs[count-1]), weight+1
			}
		}
		window, completeness := windows[0], coveredMs/float64(length.Milliseconds())
		if window.Completeness != completeness || (window.MeanStatus == MeanLinear) != (weight > 0) ||
			weight > 0 && math.Abs(window.Mean.Value-sum/weight) > 1e-6 {
			t.Fatalf("window is %+v, expected completeness %v and mean %v from the gaps %v", window, completeness,
				sum/weight, allGaps)
		}
	})
}

func TestSubrangeHasTheGapReasonsOfTheWholeRange(t *testing.T) {
	s := newLiveStream(t, 100*time.Millisecond, []int64{0, 1000, 3000, 3100, 4000}, rollupMs)
	s.state.Streams[0].Missing = []MissingTimes{
		{FirstMs: 1, LastMs: 2999, IsLost: true, EndsAtSample: true},
		{FirstMs: 3101, LastMs: 3999, IsLost: true, IsBetweenSamples: true},
	}
	allGaps, _ := s.read(t, 0, 4000, time.Second)
	expect.Equal(t, "gaps", allGaps, []Gap{
		{FromMs: 1, ToMs: 1000, Reason: GapLost}, {FromMs: 1100, ToMs: 3000},
		{FromMs: 3101, ToMs: 4000, Reason: GapLost},
	})
	for _, gap := range allGaps {
		for _, timeMs := range []int64{gap.FromMs, (gap.FromMs + gap.ToMs) / 2, gap.ToMs - 1} {
			gaps, _ := s.read(t, timeMs, timeMs+1, time.Second)
			expect.Equal(t, "gaps", gaps, []Gap{{FromMs: timeMs, ToMs: timeMs + 1, Reason: gap.Reason}})
		}
	}
}

func TestSubrangeHasTheGapsOfTheWholeRangeWithAnyMissingTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const endMs = 20_000
		drawTime := rapid.Map(rapid.Int64Range(1, endMs/100-1), func(tick int64) int64 { return tick * 100 })
		timesMs := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(drawTime, 1, 12, rapid.ID).Draw(t, "times")))
		interval := rapid.SampledFrom([]time.Duration{0, 100 * time.Millisecond, time.Second}).Draw(t, "interval")
		s := newLiveStream(t, interval, timesMs, rollupMs)
		for range rapid.IntRange(1, 3).Draw(t, "range count") {
			missing := rapid.SampledFrom([]MissingTimes{
				{}, {IsLost: true}, {IsLost: true, EndsAtSample: true}, {IsLost: true, IsBetweenSamples: true},
				{IsLost: true, IsLabel: true}, {IsLabel: true}, {IsUncertain: true}, {FrameMs: 300},
				{IsUncertain: true, EndsAtSample: true}, {IsLost: true, HasAcceptedSamples: true},
				{IsLost: true, IsUncertain: true, EndsAtSample: true},
				{IsUncertain: true, IsLabel: true, StartsAtSample: true},
			}).Draw(t, "kind")
			missing.FirstMs = drawTime.Draw(t, "start") + 1
			missing.LastMs = missing.FirstMs + drawTime.Draw(t, "length") - 2
			s.state.Streams[0].Missing = append(s.state.Streams[0].Missing, missing)
		}
		allGaps, _ := s.read(t, 0, endMs, time.Minute)
		for timeMs := int64(50); timeMs < endMs; timeMs += 300 {
			var expected []Gap
			for _, gap := range allGaps {
				if gap.FromMs <= timeMs && timeMs < gap.ToMs {
					expected = []Gap{{timeMs, timeMs + 1, gap.Reason, gap.IsUncertain}}
				}
			}
			if gaps, _ := s.read(t, timeMs, timeMs+1, time.Minute); !slices.Equal(gaps, expected) {
				t.Fatalf("gaps at %d ms are %v, expected %v of %v", timeMs, gaps, expected, allGaps)
			}
		}
	})
}

func TestCrashMakesNoGapAtLaterJitter(t *testing.T) {
	s := newLiveStream(t, 100*time.Millisecond, []int64{0, 100, 400, 500, 700, 800, 1000}, rollupMs)
	s.state.Streams[0].Missing = []MissingTimes{{FirstMs: 101, LastMs: 999, IsUncertain: true}}
	gaps, _ := s.read(t, 0, 1000, time.Second)
	expect.Equal(t, "gaps", gaps, []Gap{{FromMs: 200, ToMs: 400, IsUncertain: true}})
}

func TestLossIsUncertainWhereNoSampleWasDue(t *testing.T) {
	s := newLiveStream(t, time.Second, []int64{0, 1000, 3000}, rollupMs)
	s.state.Streams[0].Missing = []MissingTimes{
		{FirstMs: 400, LastMs: 600, IsLost: true}, {FirstMs: 1900, LastMs: 2100, IsLost: true},
	}
	gaps, _ := s.read(t, 0, 3000, time.Second)
	expect.Equal(t, "gaps", gaps, []Gap{
		{FromMs: 400, ToMs: 1000, Reason: GapLost, IsUncertain: true}, {FromMs: 1900, ToMs: 3000, Reason: GapLost},
	})
}

func TestGapOfACrashStartsAtOnceWithoutAnInterval(t *testing.T) {
	s := newLiveStream(t, 0, []int64{0, 100, 9000}, rollupMs)
	s.state.Streams[0].Missing = []MissingTimes{{FirstMs: 101, LastMs: 8999, IsUncertain: true, IsBetweenSamples: true}}
	gaps, _ := s.read(t, 0, 9000, time.Second)
	expect.Equal(t, "gaps", gaps, []Gap{{FromMs: 101, ToMs: 9000, IsUncertain: true}})
}

func TestRangeWithoutASampleKeepsItsReasonAlthoughItEndsInTheFuture(t *testing.T) {
	s := newLiveStream(t, 100*time.Millisecond, []int64{0, 100}, 2000)
	s.state.Streams[0].Missing = []MissingTimes{{FirstMs: 101, LastMs: 4999, IsLost: true, IsBetweenSamples: true}}
	for _, toMs := range []int64{2000, 60_000} {
		gaps, _ := s.read(t, 0, toMs, time.Minute)
		expect.Equal(t, "gaps", gaps, []Gap{{FromMs: 101, ToMs: 2000, Reason: GapLost}})
	}
}
