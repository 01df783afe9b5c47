package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestP4DeviceThatFollowedClocksAheadIsLiveOnceThatTimeHasPassed(t *testing.T) {
	const lead = time.Minute
	h := newHarness(t, 1)
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		timeMs, err := h.writeOnTimeline(qualities, values)
		if errors.Is(err, ErrTimestampBackward) {
			err = nil
		}
		return timeMs, err
	}
	h.shore.Epoch, h.heartbeat.Era, h.clusterLagMs = 1, 1, -lead.Milliseconds()
	h.connect()
	h.run(10 * time.Second)
	servedMs, frameCount := slices.Max(h.listLiveTimes(0)), len(h.shore.Frames)
	h.shore.Epoch, h.heartbeat.Era, h.clusterLagMs = 2, 2, 0
	h.check(h.sender.spool.StartEpoch(h.shore.Epoch, protocol.Checkpoint{}))
	h.connect()
	h.run(lead + 5*time.Second)
	timesMs := h.listLiveTimes(frameCount)
	if len(timesMs) == 0 || slices.Min(timesMs) < servedMs || slices.Max(timesMs) < h.getTrueMs()-1000 {
		t.Errorf("the live timestamps are %v, expected them from %d to the present", timesMs, servedMs)
	}
}

// Both wall clocks are 45 s ahead at the first mapping, and then only 5 s.
func TestWallClockThatStepsBackLowersItsAsOfFloor(t *testing.T) {
	s := newHarness(t, 1).sender
	s.setback.followsRollback = true
	s.dispute = clockMismatch{errorMs: -5000, restsOnWallClocks: true, usesTimeline: true}
	s.observeSetback(0, epochMs+45_000, 0, mappingChange{isFirst: true})
	expect.Equal(t, "floor", s.getAsOfFloorMs(), epochMs+47_000)
	s.observeSetback(10*time.Second, epochMs+15_000, 0, mappingChange{})
	expect.Equal(t, "floor after the step", s.getAsOfFloorMs(), epochMs+7000)
}
