package twin

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBackfillFillsGapsAndTightensBounds(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	live.parameters.Level = 2
	f.runLive(live, 900_000)
	f.advance(100_000)
	f.runLive(live, 10_000)
	before := f.getValue("a", "speed")
	_, gaps := f.readHistory("a", "speed", startMs, math.MaxInt64)
	expect.Equal(t, "gaps", gaps, []history.Gap{
		{FromMs: startMs + 900_000, ToMs: startMs + 1_000_000, Reason: history.GapNoData},
	})

	f.save(device.startSegment(schema.High, true).encodeRange(startMs+500_000, f.nowMs+tickMs)...)
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+100_000, startMs+600_000)...)
	expect.Equal(t, "live value", f.getValue("a", "speed"), before)
	f.expectCompleteHistory(startMs, startMs+100_000, 0.08)
	f.expectCompleteHistory(startMs+100_000, f.nowMs, 0.02)
}

func TestGapsStateTheirReason(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.advance(9000)
	f.runLive(live, 1000)
	f.save(live.encodeTimes(f.nowMs + 100))
	f.advance(4000)
	for _, lost := range []protocol.LostRange{
		{FromMs: startMs + 500, ToMs: startMs + 3000}, {FromMs: startMs + 2000, ToMs: startMs + 4000},
		{FromMs: startMs + 7000, ToMs: startMs + 9900}, {FromMs: startMs + 11_000, ToMs: startMs + 11_000},
	} {
		f.save(device.encodeControl(&lost))
	}
	_, gaps := f.readHistory("a", "speed", startMs-5000, math.MaxInt64)
	expect.Equal(t, "gaps", gaps, []history.Gap{
		{FromMs: startMs - 5000, ToMs: startMs, Reason: history.GapNoData, IsUncertain: true},
		{FromMs: startMs + 1000, ToMs: startMs + 4001, Reason: history.GapLost},
		{FromMs: startMs + 4001, ToMs: startMs + 7000, Reason: history.GapNoData},
		{FromMs: startMs + 7000, ToMs: startMs + 10_000, Reason: history.GapLost},
		{FromMs: startMs + 11_000, ToMs: startMs + 11_100, Reason: history.GapLost},
		{FromMs: startMs + 11_200, ToMs: f.nowMs, Reason: history.GapNoData},
	})
}

func TestRetentionNeverDeletesInsideItsWindow(t *testing.T) {
	f := newFixture(t, Options{Retention: 2 * time.Hour})
	live := f.addDevice("a").startSegment(schema.High, false)
	live.parameters.Level = 1
	var sizes []int
	for range 5 {
		f.runLive(live, hourMs)
		expect.NoError(t, f.site.maintainDevice(t.Context(), "a"))
		f.expectCompleteHistory(max(f.nowMs-2*hourMs, startMs), f.nowMs, 0.04)
		sizes = append(sizes, len(f.dumpStore()))
	}
	if sizes[4] > sizes[2]*11/10 {
		t.Errorf("the Store's key counts are %v, expected no growth after 3 hours", sizes)
	}
	horizonMs := f.site.GetStatus().HorizonMs
	_, gaps := f.readHistory("a", "speed", startMs, f.nowMs)
	expect.Equal(t, "gaps", gaps, []history.Gap{{FromMs: startMs, ToMs: horizonMs, Reason: history.GapBeyondRetention}})
	expect.Equal(t, "announcements", f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64}), nil)

	endMs := f.nowMs
	f.nowMs += 10 * 365 * 24 * hourMs
	f.apply()
	f.advance(hourMs / 2)
	expect.NoError(t, f.site.maintainDevice(t.Context(), "a"))
	f.expectCompleteHistory(endMs-hourMs, endMs, 0.04)
}

func (f *fixture) readWindows(channel string, fromMs, toMs int64, length time.Duration) []history.Window {
	f.t.Helper()
	windows, err := f.site.ReadWindows(f.t.Context(), history.Query{
		Device: "a", Channels: []string{channel}, FromMs: fromMs, ToMs: toMs,
	}, calendar.Grid{Length: length})
	expect.NoError(f.t, err)
	return windows[0].Windows
}

// expectWindowsMatchHistory compares windows with the true readings at the times in history.
func (f *fixture) expectWindowsMatchHistory(length time.Duration) {
	f.t.Helper()
	for _, window := range f.readWindows("speed", startMs, f.nowMs, length) {
		samples, _ := f.readHistory("a", "speed", window.FromMs, window.ToMs)
		expect.Equal(f.t, "count", window.GoodCount, uint64(len(samples)))
		if len(samples) == 0 {
			continue
		}
		var sum, maxBound float64
		minimum, maximum := math.Inf(1), math.Inf(-1)
		for _, sample := range samples {
			reading := getReading(&newTestChannels()[0], sample.TimeMs).Float()
			sum += reading
			minimum = min(minimum, reading)
			maximum = max(maximum, reading)
			maxBound = max(maxBound, sample.Bound)
		}
		expected := []float64{sum / float64(len(samples)), minimum, maximum}
		for index, estimate := range []history.Estimate{window.Mean, window.Minimum, window.Maximum} {
			if math.Abs(estimate.Value-expected[index]) > estimate.Bound || estimate.Bound > maxBound*1.001 {
				f.t.Fatalf("window is %+v, expected mean, minimum and maximum %v within %v", window, expected, maxBound)
			}
		}
		if share := float64(len(samples)*tickMs) / float64(length.Milliseconds()); math.Abs(
			window.Completeness-share) > 0.01 {
			f.t.Fatalf("completeness is %v, expected %v", window.Completeness, share)
		}
	}
}

func TestGapCountsHoweverLittleOfItIsInTheRange(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	boundaryMs := history.GetRollupStart(startMs) + 2*history.RollupLength.Milliseconds()
	f.runLive(live, boundaryMs-1200-f.nowMs)
	f.advance(2800)
	f.runLive(live, 700_000)
	for _, length := range []time.Duration{2 * time.Second, history.RollupLength} {
		lengthMs := length.Milliseconds()
		expected := []float64{float64(lengthMs-1200) / float64(lengthMs), float64(lengthMs-1600) / float64(lengthMs)}
		for index, window := range f.readWindows("speed", boundaryMs-1, boundaryMs+1, length) {
			expect.Equal(t, "completeness", window.Completeness, expected[index])
			expect.Equal(t, "the window read alone", f.readWindows("speed", window.FromMs, window.ToMs, length),
				[]history.Window{window})
		}
	}
	expect.Equal(t, "completeness between two samples",
		f.readWindows("speed", boundaryMs+5000, boundaryMs+5001, 1234*time.Millisecond)[0].Completeness, 1)
	for _, item := range []struct {
		fromMs, toMs int64
		expected     []history.Gap
	}{
		{-2000, 0, []history.Gap{{FromMs: boundaryMs - 1200, ToMs: boundaryMs}}},
		{0, 2000, []history.Gap{{FromMs: boundaryMs, ToMs: boundaryMs + 1600}}},
		{-2000, -1200, nil},
		{1550, 2950, []history.Gap{{FromMs: boundaryMs + 1550, ToMs: boundaryMs + 1600}}},
	} {
		_, gaps := f.readHistory("a", "speed", boundaryMs+item.fromMs, boundaryMs+item.toMs)
		expect.Equal(t, "gaps", gaps, item.expected)
	}
}

func TestWindowsStayRightUnderBackfillAndDuplicates(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	backfill := device.startSegment(schema.High, true)
	steps := []func(){
		func() { f.runLive(live, 700_000) },
		func() { live.parameters.Level = 2; f.runLive(live, 700_000) },
		func() { f.advance(1_100_000); live.parameters.Level = 0; f.runLive(live, 100_000) },
		func() { f.save(backfill.encodeRange(startMs+650_000, startMs+1_500_000)...) },
		func() { f.save(backfill.encodeRange(startMs+1_500_000, f.nowMs)...) },
		// Live samples enter a window that was rebuilt, before and after the backfill decoder is released.
		func() { f.runLive(live, 5000) },
		func() { f.runLive(live, 50_000) },
		func() { f.runLive(live, 100_000) },
		func() { f.runLive(live, 700_000) },
		func() { expect.NoError(t, f.site.maintainDevice(t.Context(), "a")) },
	}
	for _, step := range steps {
		step()
		for _, length := range []time.Duration{7 * time.Minute, history.RollupLength, time.Hour} {
			f.expectWindowsMatchHistory(length)
		}
	}
}

func TestMaintenanceSparesQueriesTheRebuild(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.advance(hourMs)
	f.save(device.startSegment(schema.High, true).encodeRange(startMs, f.nowMs)...)
	f.advance(hourMs)
	expect.NoError(t, f.site.maintainDevice(t.Context(), "a"))
	expect.NoError(t, f.store.DB.DeleteRange(f.store.NewKey('f'), f.store.NewKey('g'), nil))
	window := f.readWindows("counter", startMs, startMs+hourMs, time.Hour)[0]
	expect.Equal(t, "count without frames", window.GoodCount, hourMs/tickMs)
	expect.Equal(t, "bound of a counter above 2^53", window.Maximum.Bound, window.Maximum.Value/(1<<53))
}

func TestBadQueriesNameTheCause(t *testing.T) {
	f := newFixture(t, Options{})
	f.addDevice("a")
	for _, test := range []struct {
		query    history.Query
		length   time.Duration
		expected error
	}{
		{history.Query{Device: "b", Channels: []string{"speed"}, ToMs: 1}, time.Second, ErrUnknownStream},
		{history.Query{Device: "a", Channels: []string{"sped"}, ToMs: 1}, time.Second, ErrUnknownStream},
		{history.Query{Device: "a", Channels: []string{"speed"}}, time.Second, ErrInvalidQuery},
		{history.Query{Device: "a", Channels: []string{"speed"}, ToMs: 1}, 0, ErrInvalidQuery},
		{
			history.Query{Device: "a", Channels: []string{"speed"}, FromMs: math.MinInt64, ToMs: math.MaxInt64},
			time.Hour, ErrInvalidQuery,
		},
	} {
		grid := calendar.Grid{Length: test.length}
		if _, err := f.site.ReadWindows(t.Context(), test.query, grid); !errors.Is(err, test.expected) {
			t.Errorf("query %+v with length %v returned %v, expected %v", test.query, test.length, err, test.expected)
		}
	}
}

// A snapshot transfer replaces the Store with an excise, which plain Pebble snapshots do not survive.
func TestReadSurvivesReplacementOfTheStore(t *testing.T) {
	f := newFixture(t, Options{})
	f.runLive(f.addDevice("a").startSegment(schema.High, false), hourMs)
	sampleCount := 0
	expect.NoError(t, f.site.useReader("a", []string{"speed"}, func(reader *history.Reader) error {
		expect.NoError(t,
			f.store.DB.Excise(t.Context(), pebble.KeyRange{
				Start: f.store.Prefix, End: store.GetPrefixEnd(f.store.Prefix),
			}))
		expect.NoError(t, f.store.DB.Flush())
		return reader.ReadSamples(t.Context(), startMs, f.nowMs, func(page history.Page) error {
			sampleCount += len(page.Samples)
			return nil
		})
	}))
	expect.Equal(t, "sample count", sampleCount, hourMs/tickMs)
}

func TestReadingsBeyondRetentionAreReported(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	device := f.addDevice("a")
	f.advance(3 * hourMs)
	horizonMs := f.site.GetStatus().HorizonMs
	f.save(device.startSegment(schema.Low, true).encodeRange(horizonMs-1000, horizonMs+1000)...)
	f.save(device.startSegment(schema.Low, false).encodeTimes(startMs))
	status := f.site.GetStatus()
	expect.Equal(t, "expired readings", status.ExpiredReadings, 11)
	if len(status.Refusals) != 1 || !strings.Contains(status.Refusals[0].Reason, "older than the retention of 1h") {
		t.Errorf("refusals are %v, expected one that names the retention", status.Refusals)
	}
}

func TestRemovalSurvivesASnapshotAndHistoryStillExpires(t *testing.T) {
	f := newFixture(t, Options{})
	f.addDevice("b")
	registered := f.addDevice("a")
	f.commitConfig(SiteConfig{Revision: 5, RemovedDevices: []string{"b", "a", "c"}})
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "status", f.register(newTestDevice(t, "c", newTestChannels())).Status, protocol.Refused)
	f.runLive(registered.startSegment(schema.High, false), 1000)
	f.site.View(func(view *View) { expect.Equal(t, "live devices", len(view.Devices()), 0) })
	expect.Equal(t, "updates", f.getLastBatch().Updates.Len(), 0)
	expect.Equal(t, "maintained devices", f.site.listDeviceNames(), []string{"a", "b"})
	// A backup can be restored into a new deployment, whose generations start again.
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	expect.Equal(t, "generation in a new epoch", f.site.GetConfig().Revision, 0)
}
