package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

func TestP5HighIsAnnouncedAsShedOnlyAfterTheLowerLanes(t *testing.T) {
	// The shorter shedding ends before High's announcement is saved.
	for _, duration := range []time.Duration{2*oneWayDelay + 2*lan.HeartbeatInterval, 3 * time.Second} {
		h := newLiveHarness(t)
		h.setAllocations(lan.Allocation{Step: lan.Step{Shed: true}, Reason: schema.ReasonOverload, Decision: 1})
		h.sentFrames = nil
		h.run(duration)
		h.setAllocations(lan.Allocation{Reason: schema.ReasonRecovery, Decision: 2})
		h.run(3 * time.Second)
		announcements := map[lan.Class]sentFrame{}
		for _, frame := range h.sentFrames {
			if _, found := announcements[frame.Class]; !found && frame.RowCount == 0 {
				announcements[frame.Class] = frame
			}
		}
		for _, class := range []lan.Class{lan.ClassNormal, lan.ClassLow} {
			if lower, found := announcements[class]; !found ||
				announcements[lan.ClassHigh].at < lower.at+2*oneWayDelay {
				t.Errorf("shed for %v: announcements %+v, expected that of class %d a round trip before High's",
					duration, announcements, class)
			}
		}
		h.expectLagBelow("speed", time.Second)
		h.expectLagBelow("power", time.Second)
		h.expectKeyframeCount(3)
		h.expectComplete()
	}
}

func TestP2SheddingThatEndsBeforeTheLowerLanesAreAnnouncedSkipsNoRowOfHigh(t *testing.T) {
	h := newLiveHarness(t)
	firstFrame := len(h.shore.Frames)
	h.setAllocations(lan.Allocation{Step: lan.Step{Shed: true}, Reason: schema.ReasonOverload, Decision: 1})
	h.sentFrames = nil
	h.run(lan.HeartbeatInterval)
	h.setAllocations(lan.Allocation{Reason: schema.ReasonRecovery, Decision: 2})
	h.run(3 * time.Second)
	for _, frame := range h.sentFrames {
		if frame.Class == lan.ClassHigh && frame.RowCount == 0 {
			t.Errorf("High sent the empty frame %+v, expected no announcement", frame)
		}
	}
	if skips := h.listSkips(firstFrame); len(skips) > 0 {
		t.Errorf("High states the skips %v, expected none", skips)
	}
	h.expectLagBelow("speed", time.Second)
	h.expectLagBelow("power", time.Second)
	h.expectKeyframeCount(3)
	h.expectComplete()
}
