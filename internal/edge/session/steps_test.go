package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCorrectionGetsTheTimestampOfItsSampleAcrossAStepOfClusterTime(t *testing.T) {
	h := newLiveHarness(t)
	h.write = nil
	h.run(time.Second)
	qualities, values := []schema.Quality{schema.Good, 0, 0, 0}, make([]schema.Value, len(testChannels))
	sampledAt := h.now
	h.check(h.sender.WriteSampled(h.now, sampledAt, qualities, values))
	timeMs := h.sender.row.TimeMs
	h.clusterLagMs = -10_000
	h.run(2 * time.Second)
	h.check(h.sender.WriteCorrection(h.now, sampledAt, qualities, values))
	if h.sender.row.TimeMs != timeMs {
		t.Fatalf("the correction has timestamp %d, expected %d", h.sender.row.TimeMs, timeMs)
	}
}

func TestCorrectionOfTwoChannelsFollowsTheStepBetweenTheirWrites(t *testing.T) {
	h := newLiveHarness(t)
	h.write = nil
	h.run(time.Second)
	sampledAt, timesMs := h.now, make([]int64, 2)
	for channel := range timesMs {
		qualities := make([]schema.Quality, len(testChannels))
		qualities[channel] = schema.Good
		h.check(h.sender.WriteSampled(h.now, sampledAt, qualities, make([]schema.Value, len(qualities))))
		timesMs[channel], h.clusterLagMs = h.sender.row.TimeMs, -10_000
		h.run(2 * time.Second)
	}
	faults := []schema.Quality{schema.SensorFault, schema.SensorFault, 0, 0}
	h.check(h.sender.WriteCorrection(h.now, sampledAt, faults, make([]schema.Value, len(faults))))
	for channel, timeMs := range timesMs {
		var block schema.RowTable
		priority := testChannels[channel].Priority
		pending := h.sender.spool.GetPending(priority)
		expect.Must(h.sender.spool.NewReader(priority).Read(pending[len(pending)-1], 10, &block))
		expect.Equal(t, "timestamps of the correction", block.Times, []int64{timeMs})
	}
}

func TestHeartbeatThatWaitedDuringAPauseAdmitsNoFutureTimestamp(t *testing.T) {
	timeline := newTimeline(0, epochMs)
	observe := func(sentAt, now time.Duration) {
		timeline.observeHeartbeat(now, epochMs+now.Milliseconds(), &lan.Heartbeat{
			ClusterTimeLowerMs: epochMs + sentAt.Milliseconds(), UncertaintyMs: 10, DeviceTimeMs: sentAt.Milliseconds(),
		})
	}
	observe(time.Second, time.Second)
	observe(2*time.Second, 2*time.Second)
	observe(3*time.Second, time.Minute)
	expect.Equal(t, "whether a lead of 2 s is future", timeline.isFuture(epochMs+62_000, time.Minute), false)
	expect.Equal(t, "whether a lead of 3 s is future", timeline.isFuture(epochMs+63_000, time.Minute), true)
}
