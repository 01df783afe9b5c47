package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLateReadingsKeepTheirAgeWhileClusterTimeIsFarBehind(t *testing.T) {
	const lagMs = 90_000
	h := newHarness(t, 1)
	h.clusterLagMs, h.gatewaySharesWallClock = lagMs, true
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		return h.getTrueMs() - lagMs, h.sender.WriteAt(h.now, h.getWallMs(), h.getTrueMs()-lagMs, qualities, values)
	}
	h.connect()
	h.run(5 * time.Second)
	if errorMs := h.getLastFrame(schema.High).ClockErrorMs; errorMs < lagMs {
		t.Errorf("ClockErrorMs is %d, expected at least %d", errorMs, lagMs)
	}
}

func TestTwoWallClocksDisputeClusterTimeUntilEitherSideIsRepaired(t *testing.T) {
	for _, errorsMs := range [][2]int64{{90_000, 0}, {0, 90_000}, {0, -90_000}} {
		h := newHarness(t, 1)
		h.clusterLagMs, h.wallLeadMs = errorsMs[0], errorsMs[1]
		h.gatewaySharesWallClock, h.write = true, h.writeOnTimeline
		h.start(testChannels)
		h.connect()
		h.run(5 * time.Second)
		for _, frame := range h.shore.Frames {
			expect.Equal(t, "mark", frame.IsTimeEstimated, len(frame.Times) > 0)
		}
		h.clusterLagMs, h.wallLeadMs = 0, 0
		h.run(5 * time.Second)
		expect.Equal(t, "mark after the repair", h.getLastFrame(schema.High).IsTimeEstimated, false)
	}
}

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
		t.Errorf("ClockErrorMs is %d, expected at least %d", errorMs, lagMs)
	}
}
