package twin

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const minuteMs, dayMs = 60_000, 24 * hourMs

var rollupOptions = Options{PartitionLength: time.Hour, Retention: 12 * time.Hour, RollupRetention: 40 * 24 * time.Hour}

// skipTime is advance with the longest entries that count as uptime, and without the log.
func (f *fixture) skipTime(durationMs int64) {
	for endMs := f.nowMs + durationMs; f.nowMs < endMs; f.log = nil {
		f.nowMs = min(f.nowMs+maxUptimeStepMs, endMs)
		f.apply()
	}
}

// maintainFor lets durationMs pass in four parts, and does all maintenance after each.
func (f *sealingFixture) maintainFor(durationMs int64) {
	f.t.Helper()
	for range 4 {
		f.skipTime(durationMs / 4)
		expect.NoError(f.t, f.site.MaintainDevices(f.t.Context()))
		f.seal()
	}
}

// describeStatistics returns the windows and the steps of every stream that has a sample in generateLog's time.
func (f *fixture) describeStatistics() map[string]string {
	f.t.Helper()
	const fromMs, toMs = startMs - 2*hourMs, startMs + 2*hourMs
	descriptions, channels := map[string]string{}, []string{"speed", "power", "counter"}
	for _, name := range f.site.listDeviceNames() {
		for _, length := range []time.Duration{history.RollupLength, time.Hour} {
			query := history.Query{Device: name, Channels: channels, FromMs: fromMs, ToMs: toMs}
			for _, series := range expect.Must(f.site.ReadWindows(f.t.Context(), query,
				calendar.Grid{Length: length})) {
				roundStatistics(series.Windows)
				for _, window := range series.Windows {
					if series.Definition.Kind != schema.Float {
						window.Mean, window.Deviation = history.Estimate{}, history.Estimate{} // They round by 256.
					}
					descriptions[fmt.Sprint(name, series.Channel, length, window.FromMs)] = fmt.Sprintf("%+v", window)
				}
			}
		}
		for statistic := history.StatisticSample; statistic < history.StatisticCost; statistic++ {
			query := history.StepQuery{
				StartMs: fromMs, StepMs: 10 * minuteMs, StepCount: 24, Statistic: statistic, MayDecode: true,
			}
			if !statistic.IsInstant() {
				query.RangeMs = 20 * minuteMs
			}
			for _, series := range expect.Must(f.site.ReadSteps(f.t.Context(), name, channels[:2], query)).Series {
				descriptions[fmt.Sprint(name, series.Channel, statistic)] = fmt.Sprintf("%.9v", series.Values)
			}
		}
	}
	return descriptions
}

func expectSameStatistics(t *testing.T, label string, actual, expected map[string]string) {
	t.Helper()
	for key := range expected {
		expect.Equal(t, label+": "+key, actual[key], expected[key])
	}
	expect.Equal(t, label+": count", len(actual), len(expected))
}

// expectRoundedWindows expects the windows of exact, except that each bound can grow by 1/25 and then covers the
// change.
func (f *fixture) expectRoundedWindows(exact *fixture) {
	f.t.Helper()
	for _, name := range f.site.listDeviceNames() {
		query := history.Query{Device: name, Channels: []string{"speed"}, FromMs: startMs, ToMs: startMs + hourMs}
		read := func(f *fixture) []history.Window {
			return expect.Must(f.site.ReadWindows(f.t.Context(), query,
				calendar.Grid{Length: 20 * time.Minute}))[0].Windows
		}
		expected := read(exact)
		for index, actual := range read(f) {
			w := expected[index]
			for position, estimate := range []history.Estimate{w.Mean, w.Minimum, w.Maximum, w.Deviation} {
				rounded := []history.Estimate{actual.Mean, actual.Minimum, actual.Maximum, actual.Deviation}[position]
				growth := rounded.Bound - estimate.Bound
				if math.Abs(rounded.Value-estimate.Value) > growth+1e-9 || growth > estimate.Bound/25 ||
					actual.GoodCount != w.GoodCount || actual.Completeness != w.Completeness {
					f.t.Fatalf("%s has the window %+v, expected %+v", name, actual, w)
				}
			}
		}
	}
}

func TestStatisticsOutliveTheirFramesInFilesThatAllReplicasShare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			log, plain, options := generateLog(t, seed), newFixture(t, Options{}), rollupOptions
			options.PartitionLength = 2 * time.Minute
			eager, late := newSealingFixture(t, vfs.NewMem(), options), newSealingFixture(t, vfs.NewMem(), options)
			eager.observeLog(log, eager.seal)
			plain.replayLog(log)
			late.replayLog(log)
			for _, f := range []*fixture{plain, eager.fixture, late.fixture} {
				f.endSegments()
				f.skipTime(3 * hourMs)
			}
			expected := plain.describeStatistics()
			for _, durationMs := range []int64{hourMs, 8 * hourMs, 2 * dayMs, 34 * dayMs} {
				for _, f := range []*sealingFixture{eager, late} {
					f.maintainFor(durationMs)
					expect.Equal(t, "keys of rollups and spans", []int{f.countKeys("R"), f.countKeys("s")}, []int{0, 0})
					f.restoreSnapshot(f.takeSnapshot())
					if durationMs < 30*dayMs {
						expectSameStatistics(t, fmt.Sprint(durationMs, " ms later"), f.describeStatistics(), expected)
					} else {
						f.expectRoundedWindows(plain)
					}
				}
				expect.Equal(t, "files", eager.listRollupFiles(), late.listRollupFiles())
			}
			late.maintainFor(hourMs)
			expect.Equal(t, "keys of rebuilt rollups", late.countKeys("r"), 0)
			expect.Equal(t, "files after a month", expect.Must(late.files.ListDirectory()), late.listRollupFiles()[:1])
			late.maintainFor(40 * dayMs)
			expect.Equal(t, "files after the retention of rollups", len(expect.Must(late.files.ListDirectory())), 0)
			expect.Equal(t, "statistics", len(late.describeStatistics()), 5*3*(24+4))
		})
	}
}

// newExpiredWindow returns a site whose first window has had the samples of its first four minutes, with a loss
// between two of them.
func newExpiredWindow(t *testing.T) (*sealingFixture, *testDevice) {
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addUncountedDevice()
	f.runLive(device.startSegment(schema.High, false), 4*minuteMs)
	writer := f.site.archive.NewWriter()
	writer.WriteLostRange("a", startMs+1060, startMs+1070)
	expect.NoError(t, writer.Commit())
	f.endSegments()
	f.maintainFor(8 * hourMs)
	f.maintainFor(8 * hourMs)
	samples, gaps := f.readHistory("a", "speed", startMs, startMs+hourMs)
	expect.Equal(t, "samples and stored losses", len(samples)+f.countKeys("l"), 0)
	expect.Equal(t, "reason", gaps[0].Reason, history.GapBeyondRetention)
	return f, device
}

func (f *fixture) expectFirstWindow(goodCount uint64, coveredMs int64) {
	f.t.Helper()
	window := f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0]
	expect.Equal(f.t, "good count", window.GoodCount, goodCount)
	expect.Equal(f.t, "covered time", int64(math.Round(window.Completeness*10*minuteMs)), coveredMs)
}

func TestLateRowsJoinTheStatisticsOfExpiredFrames(t *testing.T) {
	t.Parallel()
	f, device := newExpiredWindow(t)
	f.expectFirstWindow(2400, 4*minuteMs-40)
	// The first minute of the backfill repeats expired samples.
	f.save(device.startSegment(schema.High, true).encodeRange(startMs+3*minuteMs, startMs+6*minuteMs)...)
	f.expectFirstWindow(3600, 6*minuteMs-40)
	f.save(device.startSegment(schema.High, false).encodeRange(startMs+8*minuteMs, startMs+11*minuteMs)...)
	for range 3 {
		f.expectFirstWindow(4800, 8*minuteMs-40)
		f.endSegments()
		f.maintainFor(8 * hourMs)
	}
	expect.Equal(t, "keys of rollups, spans and frames", f.countKeys("R")+f.countKeys("s")+f.countKeys("f"), 0)
}

func TestBoundaryInsideExpiredFramesLeavesTheirStatisticsOut(t *testing.T) {
	t.Parallel()
	f, _ := newExpiredWindow(t)
	windows := f.readWindows("speed", startMs, startMs+4*minuteMs, 2*time.Minute)
	expect.Equal(t, "good counts", []uint64{windows[0].GoodCount, windows[1].GoodCount}, []uint64{11, 0})
	expect.Equal(t, "completeness", []float64{windows[0].Completeness, windows[1].Completeness},
		[]float64{1060.0 / (2 * minuteMs), 0})
	steps := expect.Must(f.site.ReadSteps(t.Context(), "a", []string{"speed"}, history.StepQuery{
		StartMs: startMs + hourMs, StepMs: 1, StepCount: 1, RangeMs: hourMs - minuteMs,
		Statistic: history.StatisticCount,
	}))
	expect.Equal(t, "steps", steps, history.Steps{IncompleteChannels: []int{0}})
	isSaved := func(fromMs int64) bool {
		return expect.Must(f.site.FindSavedChannels(history.Query{
			Device: "a", Channels: []string{"speed"}, FromMs: fromMs, ToMs: fromMs + hourMs,
		}))[0]
	}
	expect.Equal(t, "the channel is saved", []bool{isSaved(startMs), isSaved(startMs + hourMs)}, []bool{true, false})
}

func TestOldRowsKeepTheirResolutionUntilTheyExpireByArrival(t *testing.T) {
	t.Parallel()
	const oldMs = startMs - 3*dayMs
	for _, isBackfill := range []bool{false, true} {
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		device := f.addUncountedDevice()
		f.skipTime(13 * hourMs)
		f.save(device.startSegment(schema.High, isBackfill).encodeRange(oldMs, oldMs+15*minuteMs)...)
		for _, minuteCount := range []uint64{600, 600, 0} {
			expect.Equal(t, "count of a minute", f.readWindows("speed", oldMs, oldMs+1, time.Minute)[0].GoodCount,
				minuteCount)
			expect.Equal(t, "count of an hour", f.readWindows("speed", oldMs, oldMs+1, time.Hour)[0].GoodCount, 9000)
			f.endSegments()
			f.maintainFor(6 * hourMs)
		}
	}
}

func TestLateDisputeReachesSealedRollups(t *testing.T) {
	t.Parallel()
	for waitMs, expected := range map[int64][2]uint64{4 * hourMs: {540, 60}, 16 * hourMs: {0, 0}} {
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		live := f.addDevice("a", schema.Channel{Name: "speed", Kind: schema.Int, Interval: time.Second}).
			startSegment(schema.High, false)
		saveSample := func(quality schema.Quality, value int64) {
			rows := schema.RowTable{Width: 1}
			qualities, values := rows.AppendRow(f.nowMs)
			qualities[0], values[0] = quality, schema.Value(value)
			f.save(live.encodeRows(&rows))
		}
		for ; f.nowMs < startMs+10*minuteMs; f.nowMs += 1000 {
			saveSample(schema.Held, 7)
		}
		f.maintainFor(waitMs)
		f.expectFirstWindow(600, 10*minuteMs)
		saveSample(schema.DisputeMark, f.nowMs-startMs-9*minuteMs)
		for range 4 {
			window := f.readWindows("speed", startMs, startMs+1, history.RollupLength)[0]
			expect.Equal(t, "good and bad count", [2]uint64{window.GoodCount, window.BadCount}, expected)
			f.maintainFor(8 * hourMs)
		}
	}
}

func TestWindowsOfAMinuteNeedNoFramesUntilTheyAreSealed(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	f.runLive(f.addDevice("a").startSegment(schema.High, false), 25*minuteMs)
	f.endSegments()
	expect.NoError(t, f.store.DB.DeleteRange(f.store.NewKey('f'), f.store.NewKey('g'), nil))
	for _, window := range f.readWindows("speed", startMs, startMs+25*minuteMs, time.Minute) {
		expect.Equal(t, "good count", window.GoodCount, 600)
	}
	steps := expect.Must(f.site.ReadSteps(t.Context(), "a", []string{"speed"}, history.StepQuery{
		StartMs: startMs + minuteMs, StepMs: minuteMs, StepCount: 24, RangeMs: minuteMs,
		Statistic: history.StatisticCount,
	}))
	expect.Equal(t, "last step", steps.Series[0].Values[23].Value, 600)
	expect.Equal(t, "keys of live rollups", f.countKeys("R"), 24)
}

func TestReplacedFileOfRollupsStaysForAPeerThatLacksIt(t *testing.T) {
	t.Parallel()
	f, device := newExpiredWindow(t)
	peer, _ := newExpiredWindow(t)
	name := peer.listRollupFiles()[0]
	expect.NoError(t, errors.Join(peer.fs.Remove("sealed/site/"+name), peer.files.Refresh()))
	_, err := peer.site.ReadWindows(t.Context(),
		history.Query{Device: "a", Channels: []string{"speed"}, FromMs: startMs, ToMs: startMs + 1},
		calendar.Grid{Length: time.Hour})
	expect.Equal(t, "the read has failed", errors.Is(err, store.ErrFileUnavailable), true)

	f.save(device.startSegment(schema.High, true).encodeRange(startMs+5*minuteMs, startMs+6*minuteMs)...)
	f.maintainFor(4 * hourMs)
	expect.Equal(t, "the file is listed", strings.Contains(fmt.Sprint(f.listRollupFiles()), name), false)
	expect.NoError(t, peer.files.Fetch(name, f.files.ReadPart))
	peer.expectFirstWindow(2400, 4*minuteMs-40)
}

func TestLogThatIsAppliedAgainAfterSealingCountsNothingTwice(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, 150_000)
	snapshot := f.takeSnapshot()
	f.log = nil
	f.runLive(live, 15*minuteMs)
	f.advance(2 * hourMs)
	log := f.log
	expect.NoError(t, f.site.SealHistory(t.Context()))
	names := f.listRollupFiles()
	f.restoreSnapshot(snapshot)
	for index := range log {
		f.replayLog(log[index : index+1])
		expect.NoError(t, f.site.SealHistory(t.Context()))
	}
	f.expectFirstWindow(6000, 10*minuteMs)
	expect.Equal(t, "files", f.listRollupFiles(), names)
	expect.Equal(t, "keys of live rollups", f.countKeys("R"), 0)
}

func TestRepeatedReadOfClosedSpansDecodesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.runLive(f.addDevice("a").startSegment(schema.High, false), 25*minuteMs)
	f.endSegments()
	f.apply()
	f.expectCompleteHistory(startMs+minuteMs, startMs+25*minuteMs, 0.02)
	expect.NoError(t, f.store.DB.DeleteRange(f.store.NewKey('f'), f.store.NewKey('g'), nil))
	f.expectCompleteHistory(startMs, startMs+25*minuteMs, 0.02)
	f.expectCompleteHistory(startMs+1000, startMs+2000, 0.02)
	query := history.Query{Device: "a", Channels: []string{"speed", "power"}, FromMs: startMs, ToMs: f.nowMs}
	err := f.site.ReadHistory(t.Context(), query, func(history.Page) error { return nil })
	expect.Equal(t, "a read of another channel has failed", err != nil, true)
}

func TestLostFileThatNoPeerHasIsReplacedByAnEquivalent(t *testing.T) {
	t.Parallel()
	f, device := newExpiredWindow(t)
	peer, _ := newExpiredWindow(t)
	backfill := device.startSegment(schema.High, true)
	saveMinute := func(minute int64) {
		frames := backfill.encodeRange(startMs+minute*minuteMs, startMs+(minute+1)*minuteMs)
		for _, replica := range []*sealingFixture{f, peer} {
			replica.save(frames...)
			replica.skipTime(5 * minuteMs)
		}
	}
	offerPeerManifest := func() []string {
		f.files.OfferManifests(expect.Must(peer.files.EncodeManifest()))
		_ = f.trySeal() // A round fails while the file is missing.
		return f.files.ListLacking()
	}
	// Only f has a round between the two minutes.
	saveMinute(5)
	f.restoreSnapshot(f.takeSnapshot())
	f.seal()
	saveMinute(6)
	lost := f.listRollupFiles()
	expect.NoError(t, errors.Join(f.fs.Remove("sealed/site/"+lost[0]), f.files.Refresh()))
	expect.Equal(t, "lacking files while the peer's is older", offerPeerManifest(), lost)
	for _, replica := range []*sealingFixture{f, peer} {
		replica.endSegments()
	}
	peer.seal()
	expect.Equal(t, "lacking files", offerPeerManifest(), peer.listRollupFiles())
	expect.NoError(t, f.files.Fetch(peer.listRollupFiles()[0], peer.files.ReadPart))
	f.maintainFor(16 * hourMs)
	f.expectFirstWindow(3600, 6*minuteMs-40)
}

func TestDamagedSpanCostsOnlyTheStatisticsThatNeedIt(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	f.skipTime(hourMs)
	fromMs := f.nowMs
	f.save(f.addDevice("b").startSegment(schema.High, true).encodeRange(fromMs, fromMs+1000)...)
	f.advance(2 * decoderTimeoutMs)
	expect.NoError(t, f.store.DB.DeleteRange(f.store.NewKey('f'), f.store.NewKey('g'), nil))
	f.runLive(f.addDevice("a").startSegment(schema.High, false), minuteMs)
	for range 20 {
		f.skipTime(hourMs)
		_ = f.trySeal() // The damage fails some rounds.
	}
	expect.Equal(t, "good count", f.readWindows("speed", fromMs, fromMs+1, time.Hour)[0].GoodCount, 600)
}

func TestStreamThatResumesRewritesNoFile(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, 30_000)
	f.maintainFor(3 * hourMs)
	key := f.files.GetManifestKey(f.listRollupFiles()[0])
	findEntry := func() string {
		pairs := f.dumpStore()
		return pairs[slices.IndexFunc(pairs, func(pair string) bool { return strings.HasPrefix(pair, string(key)) })]
	}
	entry := findEntry()
	f.runLive(live, 1000)
	expect.Equal(t, "keys of live rollups", f.countKeys("R"), 1)
	f.maintainFor(hourMs)
	expect.Equal(t, "keys of live rollups after a round", f.countKeys("R"), 0)
	expect.Equal(t, "manifest", findEntry(), entry)
	f.expectFirstWindow(300, 30_000)
}

func TestGapBeforeTheFirstSampleOfAFileOutlivesTheFrames(t *testing.T) {
	t.Parallel()
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	live := f.addUncountedDevice().startSegment(schema.High, false)
	dayStartMs := f.nowMs + dayMs - f.nowMs%dayMs
	f.skipTime(dayStartMs + 2*tickMs - f.nowMs)
	f.runLive(live, 10*minuteMs)
	for range 3 {
		window := f.readWindows("speed", dayStartMs, dayStartMs+1, history.RollupLength)[0]
		expect.Equal(t, "completeness", window.Completeness, float64(10*minuteMs-2*tickMs)/(10*minuteMs))
		f.maintainFor(16 * hourMs)
	}
}
