package twin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newSiteWithLateRows saves rows at liveTimesMs, and at lateTimesMs after delayMs. It returns once only the late ones
// are retained.
func newSiteWithLateRows(t *testing.T, liveTimesMs, lateTimesMs []int64, delayMs int64) *sealingFixture {
	f := newSiteBeforeExpiry(t, liveTimesMs, lateTimesMs, delayMs)
	for f.site.GetStatus().HorizonMs < startMs+hourMs {
		f.maintainFor(hourMs)
	}
	return f
}

// newSiteBeforeExpiry is newSiteWithLateRows, but returns once it has saved the rows.
func newSiteBeforeExpiry(t *testing.T, liveTimesMs, lateTimesMs []int64, delayMs int64) *sealingFixture {
	f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
	device := f.addUncountedDevice()
	saveTimes := func(timesMs []int64, isBackfill bool) {
		segment := device.startSegment(schema.High, isBackfill)
		for frame := range slices.Chunk(timesMs, 10) {
			f.skipTime(frame[len(frame)-1] - f.nowMs)
			f.save(segment.encodeTimes(frame...))
		}
		f.endSegments()
	}
	saveTimes(liveTimesMs, false)
	f.maintainFor(delayMs)
	saveTimes(lateTimesMs, true)
	return f
}

func isInGap(gaps []history.Gap, timeMs int64) bool {
	return slices.ContainsFunc(gaps, func(gap history.Gap) bool { return gap.FromMs <= timeMs && timeMs < gap.ToMs })
}

func TestLiveSampleThatHasExpiredBetweenCloseLateOnesIsInAGap(t *testing.T) {
	t.Parallel()
	// The late rows arrive before and after the live one expires.
	for _, delayMs := range []int64{4 * hourMs, 16 * hourMs} {
		f := newSiteWithLateRows(t, []int64{startMs + 150},
			[]int64{startMs, startMs + 100, startMs + 200, startMs + 300}, delayMs)
		samples, gaps := f.readHistory("a", "speed", startMs, startMs+400)
		expect.Equal(t, "sample count", len(samples), 4)
		expect.Equal(t, "a gap covers the expired sample", isInGap(gaps, startMs+150), true)
		window := f.readWindows("speed", startMs, startMs+1, 200*time.Millisecond)[0]
		expect.Equal(t, "the window is incomplete", window.Completeness < 1, true)
	}
}

func TestExpiredSampleDirectlyBeforeTheHorizonIsInAGap(t *testing.T) {
	t.Parallel()
	const horizonMs = startMs + 70*minuteMs
	f := newSiteBeforeExpiry(t, []int64{horizonMs - 50}, []int64{horizonMs - 200, horizonMs - 100, horizonMs + 20},
		4*hourMs)
	for f.site.GetStatus().HorizonMs < horizonMs {
		f.maintainFor(4 * minuteMs)
	}
	expect.Equal(t, "horizon", f.site.GetStatus().HorizonMs, horizonMs)
	samples, gaps := f.readHistory("a", "speed", horizonMs-200, horizonMs+100)
	expect.Equal(t, "sample count", len(samples), 3)
	expect.Equal(t, "a gap covers the expired sample", isInGap(gaps, horizonMs-50), true)
	expect.Equal(t, "a gap covers the horizon", isInGap(gaps, horizonMs), false)
	windows := f.readWindows("speed", horizonMs-100, horizonMs+1, 100*time.Millisecond)
	expect.Equal(t, "the window before the horizon is incomplete", windows[0].Completeness <= 0.5, true)
	expect.Equal(t, "completeness after the horizon", windows[1].Completeness, 1)
}

func TestRegularLateRowsNextToExpiredOnesHaveNoGap(t *testing.T) {
	t.Parallel()
	var timesMs []int64
	for timeMs := int64(startMs); timeMs < startMs+12*minuteMs; timeMs += tickMs {
		timesMs = append(timesMs, timeMs)
	}
	f := newSiteWithLateRows(t, timesMs[:100], timesMs[100:], 4*hourMs)
	samples, gaps := f.readHistory("a", "speed", startMs, startMs+12*minuteMs)
	expect.Equal(t, "sample count", len(samples), len(timesMs)-100)
	expect.Equal(t, "gaps", gaps,
		[]history.Gap{{FromMs: startMs, ToMs: timesMs[100], Reason: history.GapBeyondRetention}})

	// Without the rollups, nothing proves that.
	f.loseFile(f.listRollupFiles()[0])
	samples, gaps = f.readHistory("a", "speed", timesMs[200], timesMs[210])
	expect.Equal(t, "counts of samples and gaps", []int{len(samples), len(gaps)}, []int{10, 10})
}

func TestEveryExpiredSampleAmongRandomLateOnesIsInAGap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			var liveTimesMs, lateTimesMs []int64
			for timeMs := int64(startMs + 595_000); timeMs < startMs+605_000; timeMs += tickMs {
				if timeMs -= int64(seed%2) * random.Int64N(tickMs); random.IntN(8) == 0 || len(liveTimesMs) == 0 {
					liveTimesMs = append(liveTimesMs, timeMs)
				} else {
					lateTimesMs = append(lateTimesMs, timeMs)
				}
			}
			f := newSiteWithLateRows(t, liveTimesMs, lateTimesMs, []int64{4 * hourMs, 16 * hourMs}[seed/2%2])
			samples, gaps := f.readHistory("a", "speed", startMs, startMs+hourMs)
			expect.Equal(t, "sample count", len(samples), len(lateTimesMs))
			for _, timeMs := range liveTimesMs {
				expect.Equal(t, fmt.Sprint("a gap covers ", timeMs-startMs), isInGap(gaps, timeMs), true)
			}
			for _, timeMs := range lateTimesMs {
				expect.Equal(t, fmt.Sprint("a gap covers ", timeMs-startMs), isInGap(gaps, timeMs), false)
			}
		})
	}
}
