package source

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// spooledSink also has the samples of earlier starts.
type spooledSink struct {
	*Recorder
	earlier []sample
}

func (s spooledSink) HasEarlierSample(
	_ int, timeMs int64, tolerance time.Duration, _ schema.Quality, value schema.Value,
) bool {
	return slices.ContainsFunc(s.earlier, func(stored sample) bool {
		return isWithin(stored.timeMs-timeMs, tolerance.Milliseconds()) &&
			stored.text == fmt.Sprint(value.ToFloat(schema.Float))
	})
}

func TestRepublishedChangesAreSkippedWhateverTheDeviceClockShows(t *testing.T) {
	const hourMs = 3_600_000
	for _, errorsMs := range [][2]int64{{0, 0}, {0, 30_000}, {30_000, 0}, {-30_000, 700}, {0, -hourMs}} {
		t.Run(fmt.Sprint(errorsMs), func(t *testing.T) {
			directory, firstMs, secondMs := t.TempDir(), errorsMs[0], errorsMs[1]
			first := startScriptedDevice(t, directory, "low")
			first.clockErrorMs = -firstMs
			first.subscribe(firstMs)
			first.publish(firstMs+100, firstMs+100, false, [2]int64{firstMs + 10, 1})
			first.publish(firstMs+200, firstMs+200, false, [2]int64{firstMs + 110, 2})
			first.state.scans.drain()

			// The change to 3 was in no row. An hour earlier the channel had that value too.
			second := startScriptedDevice(t, directory, "low")
			second.writer.sink = spooledSink{
				second.Recorder, append(first.getSamples("a"), sample{noonMs - hourMs + 210, "3"}),
			}
			second.clockErrorMs = -secondMs
			second.subscribe(secondMs + 1000)
			second.state.items[0].startMs = noonMs + secondMs
			second.publish(secondMs+1050, secondMs+1050, false,
				[2]int64{secondMs + 10, 1}, [2]int64{secondMs + 110, 2}, [2]int64{secondMs + 210, 3})
			second.state.scans.drain()
			second.checkSamples(t, "a", sample{noonMs + secondMs + 210, "3"})
		})
	}
}
