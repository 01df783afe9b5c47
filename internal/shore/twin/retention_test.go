package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReadingsWithAnOldDateExpireByTheirArrival(t *testing.T) {
	const oldMs = startMs - 7*365*24*hourMs
	for _, isBackfill := range []bool{false, true} {
		f := newFixture(t, Options{Retention: 3 * time.Hour})
		device := f.addUncountedDevice()
		f.advance(4 * hourMs)
		f.save(device.startSegment(schema.High, isBackfill).encodeRange(oldMs, oldMs+2000)...)
		expectCount := func(sampleCount int, expectedGaps ...history.Gap) {
			t.Helper()
			expect.NoError(t, f.site.maintainDevice(t.Context(), "a"))
			f.restoreSnapshot(f.takeSnapshot())
			samples, gaps := f.readHistory("a", "speed", oldMs, oldMs+hourMs)
			expect.Equal(t, "sample count", len(samples), sampleCount)
			expect.Equal(t, "gaps", gaps, expectedGaps)
			for _, length := range []time.Duration{time.Minute, history.RollupLength} {
				expect.Equal(t, "good count", int(f.readWindows("speed", oldMs, oldMs+1, length)[0].GoodCount),
					sampleCount)
			}
		}
		gap := history.Gap{FromMs: oldMs + 2000, ToMs: oldMs + hourMs, Reason: history.GapBeyondRetention}
		expectCount(20, gap)
		f.runLive(device.startSegment(schema.High, false), 1000)
		f.advance(3*hourMs - 2000)
		expectCount(20, gap)
		f.advance(hourMs / 2)
		gap.FromMs = oldMs
		expectCount(0, gap)
	}
}

func TestRowsAfterTheHorizonStayReadableUnderAShorterRetention(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 2000)
	f.runLive(device.startSegment(schema.High, false), 1000)
	f.advance(5 * hourMs)
	f.options.Retention = time.Hour
	f.restoreSnapshot(f.takeSnapshot())
	f.advance(60_000)
	expect.Equal(t, "horizon", f.site.GetStatus().HorizonMs, startMs)
	f.expectCompleteHistory(startMs, startMs+2000, 0.02)
}

func TestNewSiteReportsReadingsOlderThanItsRetention(t *testing.T) {
	f := newFixture(t, Options{Retention: time.Hour})
	f.save(f.addDevice("a").startSegment(schema.Low, true).encodeTimes(startMs-2*hourMs, startMs-hourMs/2))
	expect.Equal(t, "expired readings", f.site.GetStatus().ExpiredReadings, 1)
}

func TestLiveSampleThatHasExpiredBetweenLateOnesIsInAGap(t *testing.T) {
	f := newFixture(t, Options{Retention: 3 * time.Hour})
	device := f.addUncountedDevice()
	f.save(device.startSegment(schema.High, false).encodeTimes(startMs + 200))
	f.advance(2 * hourMs)
	f.save(device.startSegment(schema.High, true).encodeTimes(startMs, startMs+100, startMs+300, startMs+400))
	f.advance(2 * hourMs)
	samples, gaps := f.readHistory("a", "speed", startMs, startMs+500)
	expect.Equal(t, "sample count", len(samples), 4)
	expect.Equal(t, "gaps", gaps,
		[]history.Gap{{FromMs: startMs + 200, ToMs: startMs + 300, Reason: history.GapBeyondRetention}})
}

func TestLiveSampleThatHasExpiredBetweenCloseLateOnesIsInAGap(t *testing.T) {
	f := newFixture(t, Options{Retention: 3 * time.Hour})
	device := f.addUncountedDevice()
	f.save(device.startSegment(schema.High, false).encodeTimes(startMs + 150))
	f.advance(2 * hourMs)
	f.save(device.startSegment(schema.High, true).encodeTimes(startMs, startMs+100, startMs+200, startMs+300))
	f.advance(2 * hourMs)
	samples, gaps := f.readHistory("a", "speed", startMs, startMs+400)
	expect.Equal(t, "sample count", len(samples), 4)
	expect.Failure(t, len(gaps) == 0, "no gap covers the expired sample")
}
