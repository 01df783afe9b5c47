package source

import (
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// resumedQueue is what a server sends 3 s after noon to a new process, whose spool ends with newest.
type resumedQueue struct {
	newest                         sample
	replacesOldTimes, followsCrash bool
	// changes holds pairs of source time and value.
	changes [][2]int64
}

// listSamples returns the measured samples that the process writes.
func (q resumedQueue) listSamples(t *testing.T) []sample {
	s := startScriptedList(t, 0, ",mode\na,1,1,high,on_change")
	s.writer.sink = spooledSink{s.Recorder, []sample{q.newest}}
	s.subscribe(3000)
	s.state.replacesOldTimes = q.replacesOldTimes
	s.state.items[0].startMs -= uaclient.Lifetime.Milliseconds()
	var notifications []*ua.MonitoredItemNotification
	for _, change := range q.changes {
		notifications = append(notifications, &ua.MonitoredItemNotification{Value: &ua.DataValue{
			Value: ua.MustVariant(change[1]), SourceTimestamp: time.UnixMilli(noonMs + change[0]),
		}})
	}
	expect.NoError(t, s.state.handlePublish(&uaclient.Message{
		SentAt: s.fixedNow, ArrivedAt: s.fixedNow, PublishTime: s.fixedNow, IsComplete: true, IsNew: !q.followsCrash,
	}, notifications))
	s.state.scans.drain()
	return slices.DeleteFunc(s.getSamples("a"), func(stored sample) bool { return s.isHeld(0, stored) })
}

func TestQueueOfAnEarlierProcessGetsTheServersTimeIfTheSourcesClockIsBehind(t *testing.T) {
	for _, lagMs := range []int64{0, 12_000} {
		for _, followsCrash := range []bool{false, true} {
			samples := resumedQueue{sample{noonMs + 1010, "1"}, true, followsCrash,
				[][2]int64{{1500 - lagMs, 2}, {2200 - lagMs, 3}, {3000 - lagMs, 4}}}.listSamples(t)
			expect.Equal(t, "the samples", samples,
				[]sample{{noonMs + 1500, "2"}, {noonMs + 2200, "3"}, {noonMs + 3000, "4"}})
		}
	}
}

func TestChangeWithAWholeSecondFollowsTheSamplesOfAnEarlierProcess(t *testing.T) {
	queue := resumedQueue{newest: sample{noonMs + 1400, "1"}, changes: [][2]int64{{1000, 2}, {1000, 3}, {2000, 4}}}
	expect.Equal(t, "the samples", queue.listSamples(t),
		[]sample{{noonMs + 1401, "2"}, {noonMs + 1402, "3"}, {noonMs + 2000, "4"}})
	queue.newest.timeMs = noonMs + 1002
	expect.Equal(t, "the sample after the first of its second", queue.listSamples(t)[0], sample{noonMs + 1003, "2"})
	queue.newest.timeMs = noonMs + 900
	expect.Equal(t, "the first sample of a new second", queue.listSamples(t)[0], sample{noonMs + 1000, "2"})
}

func TestRepeatWithAWholeSecondIsSkippedAfterACrash(t *testing.T) {
	samples := resumedQueue{sample{noonMs + 1400, "1"}, false, true, [][2]int64{{1000, 1}, {2000, 2}}}.listSamples(t)
	expect.Failure(t, slices.Contains(samples, sample{noonMs + 1000, "1"}), "the samples are %v", samples)
}
