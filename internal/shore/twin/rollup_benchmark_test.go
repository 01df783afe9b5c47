package twin

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newSealedFarm returns a farm in fair weather whose Store has sealed files on disk.
func newSealedFarm(b *testing.B, deviceCount int, options Options) (*farm, *sealingFixture) {
	source := newWorkloadFarm(b, "normal", deviceCount, options)
	f := &sealingFixture{fixture: source.fixture, fs: vfs.Default}
	snapshot := f.takeSnapshot()
	f.addSealedFiles()
	f.restoreSnapshot(snapshot)
	return source, f
}

// listNormalChannels returns the first count channels of the normal lane.
func (f *farm) listNormalChannels(count int) (names []string) {
	for _, channel := range f.devices[0].schema.Lanes[schema.Normal].Channels[:count] {
		names = append(names, channel.Name)
	}
	return names
}

// BenchmarkReadMonthOfWindows reads five channels of a turbine that has sent 2 s of each 10 minutes for 30 days. It
// scales the time to 600 turbines.
func BenchmarkReadMonthOfWindows(b *testing.B) {
	source, f := newSealedFarm(b, 1, Options{PartitionLength: history.DefaultPartitionLength})
	const windowCount = 30 * 144
	for index := range int64(windowCount) {
		source.run(2*time.Second, 20)
		if f.skipTime(startMs + (index+1)*10*minuteMs - f.nowMs); index%144 == 0 {
			f.seal()
		}
	}
	f.seal()
	query := history.Query{
		Device: source.devices[0].name, Channels: source.listNormalChannels(5), FromMs: startMs, ToMs: f.nowMs,
	}
	for b.Loop() {
		series := expect.Must(f.site.ReadWindows(b.Context(), query, calendar.Grid{Length: history.RollupLength}))
		expect.Equal(b, "good count", series[4].Windows[windowCount/2].GoodCount, 20)
	}
	b.ReportMetric(b.Elapsed().Seconds()*600/float64(b.N), "s/farm")
}

// BenchmarkReadMinuteMeans reads ten means of a minute of one channel of 10 turbines, and scales the time to 600.
func BenchmarkReadMinuteMeans(b *testing.B) {
	source, f := newSealedFarm(b, 10, Options{PartitionLength: history.DefaultPartitionLength})
	source.run(32*time.Minute, 10)
	expect.NoError(b, f.store.DB.Flush())
	query := history.StepQuery{
		StartMs: f.nowMs - 10*minuteMs, StepMs: minuteMs, StepCount: 10, RangeMs: minuteMs,
		Statistic: history.StatisticMean, MayDecode: true,
	}
	channels := source.listNormalChannels(1)
	for b.Loop() {
		for _, device := range source.devices {
			steps := expect.Must(f.site.ReadSteps(b.Context(), device.name, channels, query))
			expect.Equal(b, "step count", len(steps.Series[0].Values), 10)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*60/float64(b.N), "s/farm")
}

// BenchmarkApplyAtTheEndOfAWindow applies the entries in which 48,000 streams end their rollups, and those after them.
func BenchmarkApplyAtTheEndOfAWindow(b *testing.B) {
	f := newWorkloadFarm(b, "normal", 600, Options{Parallelism: 1})
	timeEntries := func() time.Duration {
		messages, start := f.encodeFrames(2), time.Now()
		for ; len(messages) > 0; messages = messages[90:] {
			f.save(messages[:90]...)
		}
		return time.Since(start)
	}
	f.run(2*time.Second, 10)
	var extra time.Duration
	for b.Loop() {
		f.nowMs = history.GetRollupStart(f.nowMs) + 10*minuteMs
		extra += timeEntries()
		extra -= timeEntries()
		f.run(time.Second, 10)
	}
	b.ReportMetric(float64(extra)/float64(48_000*b.N), "extra-ns/stream")
}

// BenchmarkSealDayOfRollups scales the sealed rollups of a day of one turbine to a year of 600, before and after they
// are
// rounded.
func BenchmarkSealDayOfRollups(b *testing.B) {
	for b.Loop() {
		source, f := newSealedFarm(b, 1, Options{
			PartitionLength: history.DefaultPartitionLength, Retention: 72 * time.Hour,
			RollupRetention: 10_000 * time.Hour,
		})
		f.skipTime(dayMs - f.nowMs%dayMs)
		source.run(24*time.Hour, 50)
		for _, stage := range []struct {
			unit       string
			durationMs int64
		}{{"exact-GB/year", 4 * hourMs}, {"rounded-GB/year", 40 * dayMs}} {
			f.skipTime(stage.durationMs)
			expect.NoError(b, f.site.SealHistory(b.Context()))
			size := expect.Must(f.fs.Stat("sealed/site/" + f.listRollupFiles()[0])).Size()
			b.ReportMetric(float64(size)*600*365/1e9, stage.unit)
		}
	}
}
