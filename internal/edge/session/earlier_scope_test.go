package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFutureSampleAtTheStartLeavesOtherChannelsTheirLiveValues(t *testing.T) {
	h := newHarness(t, 1)
	h.write = nil
	startMs, values := h.getTrueMs(), make([]schema.Value, len(testChannels))
	h.check(h.sender.WriteAt(h.now, startMs, startMs, []schema.Quality{0, schema.Good, 0, schema.Good}, values))
	h.check(h.sender.WriteAt(h.now, startMs, startMs+3_600_000, []schema.Quality{0, 0, schema.Good, 0}, values))
	h.connect()
	h.run(500 * time.Millisecond)
	expect.Equal(t, "a live value is pending", h.sender.HasPendingLiveValue(2), true)
	h.run(10 * time.Second)
	expect.Equal(t, "a live value is still pending", h.sender.HasPendingLiveValue(2), false)
	for channel, expectedMs := range map[string]int64{"power": startMs, "oil": startMs, "alarm": 0} {
		expect.Equal(t, "the as-of time of "+channel, h.shore.Live[channel].TimeMs, expectedMs)
	}

	h.write = h.writeAtTrueTime
	h.run(3 * time.Second)
	h.expectLagBelow("alarm", 2*time.Second)
	h.expectComplete()
}
