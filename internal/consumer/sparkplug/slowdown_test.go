package sparkplug

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRebirthRequestDuringBackfillSlowsIt(t *testing.T) {
	f := startOutageFixture(t)
	f.disconnectHost()
	f.commitCodes(1, 2)
	f.connectHost()
	f.waitForLateCode("code")
	var rate int
	f.publisher.updateNode(func() {
		// A starved test must not look like a pause of backfill.
		f.publisher.node.detectionTime = time.Hour
		f.publisher.node.publishRebirth()
		rate = f.publisher.node.slowdown.limitRate(DefaultBackfillRate)
	})
	expect.Equal(t, "the rate", rate, DefaultBackfillRate/slowdownFactor)
}

func TestSlowdownHasAFloorAndEndsAfterAPause(t *testing.T) {
	var s slowdown
	now := time.Unix(1000, 0)
	s.recordRebirthRequest(now, time.Minute)
	expect.Equal(t, "the rate after a request without backfill", s.limitRate(8000), 8000)
	for _, expected := range []int{2000, 1000, 1000} {
		s.recordBackfill(now, time.Minute)
		now = now.Add(time.Minute)
		s.recordRebirthRequest(now, time.Minute)
		expect.Equal(t, "the rate", s.limitRate(8000), expected)
	}
	expect.Equal(t, "a configured rate below the floor", s.limitRate(10), 10)
	s.recordBackfill(now.Add(2*time.Minute), time.Minute)
	expect.Equal(t, "the rate after a pause", s.limitRate(8000), 8000)
}
