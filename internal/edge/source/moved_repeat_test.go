package source

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// restartedSink has one sample of an earlier session: the value 1, moved from noonMs by 3 ms.
type restartedSink struct{ *Recorder }

func (restartedSink) HasEarlierSample(
	_ int, timeMs int64, tolerance time.Duration, _ schema.Quality, value schema.Value,
) bool {
	return value == 1 && max(timeMs-noonMs-3, noonMs+3-timeMs) <= tolerance.Milliseconds()
}

func TestRepeatsAreSkippedBeforeTheResolutionMovesThem(t *testing.T) {
	s, r := newSource(t, Options{Settings: config.Source{Interval: time.Second}}, "\nstate,0,0,high")
	s.channels[0].TimeResolution = 50 * time.Millisecond
	scans := newScanWriter(newRowWriter(s, restartedSink{r}), 0)
	for _, reading := range [][2]int64{{0, 1}, {1000, 1}, {2007, 2}, {2007, 2}} {
		scans.addChanges([]change{{Sample: record.Sample{
			Reading: record.NewReading(table.NewInt(reading[1])),
			Time:    record.Time{Kind: record.UnixTime, Ms: noonMs + reading[0]},
		}}})
		scans.drain()
	}
	expect.Equal(t, fmt.Sprint("the length of ", r.samples["state"]), len(r.samples["state"]), 2)
}

// retainingSink has the sample of restartedSink as its channel's newest.
type retainingSink struct{ restartedSink }

func (retainingSink) GetNewestTimeMs(int) int64 { return noonMs + 3 }

func TestRepeatOfTheNewestSampleReachesTheSinkAtItsStoredTime(t *testing.T) {
	s, r := newSource(t, Options{Settings: config.Source{Interval: time.Second}}, "\nstate,0,0,high")
	s.channels[0].TimeResolution = 50 * time.Millisecond
	newScanWriter(newRowWriter(s, retainingSink{restartedSink{r}}), 0).addChanges([]change{{Sample: record.Sample{
		Reading: record.NewReading(table.NewInt(1)), Time: record.Time{Kind: record.UnixTime, Ms: noonMs},
	}}})
	r.checkSamples(t, "state", sample{noonMs + 3, "1"})
}
