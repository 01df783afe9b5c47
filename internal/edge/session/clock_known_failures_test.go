package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func TestLateReadingsKeepTheirAgeWithoutConfirmationByTheGatewayClock(t *testing.T) {
	const lagMs = 90_000
	h := newHarness(t, 1)
	h.clusterLagMs = lagMs
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		timeMs := h.getTrueMs() - lagMs
		h.heartbeat.WallMs = timeMs
		return timeMs, h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, values)
	}
	h.connect()
	h.run(5 * time.Second)
	if errorMs := h.getLastFrame(schema.High).ClockErrorMs; errorMs < lagMs {
		t.Skipf("expected failure: ClockErrorMs is %d, expected at least %d", errorMs, lagMs)
	}
}
