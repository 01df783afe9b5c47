package source

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// heldSink has the held samples of earlier as those of earlier sessions.
type heldSink struct {
	*Recorder
	earlier []heldSample
}

func (s heldSink) ListEarlierTimes(
	_ int, timeMs int64, tolerance time.Duration, quality schema.Quality, value schema.Value,
) (timesMs []int64) {
	for _, held := range s.earlier {
		if quality == schema.Held && held.value == value && isWithin(held.timeMs-timeMs, tolerance.Milliseconds()) {
			timesMs = append(timesMs, held.timeMs)
		}
	}
	return timesMs
}

func (s heldSink) HasEarlierSample(
	channel int, timeMs int64, tolerance time.Duration, quality schema.Quality, value schema.Value,
) bool {
	return len(s.ListEarlierTimes(channel, timeMs, tolerance, quality, value)) > 0
}

// The member is 1 until 2010 ms, and then 2. After a crash, the server repeats a notification of 1510 ms.
func TestRepublishedValueOfAMemberDisputesOnlyAnotherNumber(t *testing.T) {
	for value, isDisputed := range map[int64]bool{1: false, 3: true} {
		s := newScriptedServer(t, 0)
		s.publish(100, 100, false, [2]int64{10, 1})
		s.keepAlive(200, 2000)
		s.publish(2100, 2100, false, [2]int64{2010, 2})
		s.keepAlive(2200, 4000)
		earlier := s.getSamples("a")
		s.writer.sink = heldSink{s.Recorder, slices.Clone(s.heldSamples)}
		s.subscribe(5000)
		s.state.items[0].startMs, s.state.items[0].isMember = noonMs, true
		s.publish(5100, 5100, false, [2]int64{1510, value})
		s.state.scans.drain()
		expect.Equal(t, fmt.Sprint("whether ", value, " disputes"), s.hasSample("a", "disputed"), isDisputed)
		if !isDisputed {
			expect.Equal(t, "the samples", s.getSamples("a"), earlier)
		}
	}
}
