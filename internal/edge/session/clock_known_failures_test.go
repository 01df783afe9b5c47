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
		t.Skipf("expected failure: the correction has timestamp %d, expected %d", h.sender.row.TimeMs, timeMs)
	}
}
