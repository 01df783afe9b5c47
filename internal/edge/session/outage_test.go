package session

import (
	"testing"
	"time"
)

func TestShortOutageAbandonsFramesThatWereAlreadyOld(t *testing.T) {
	h := newLiveHarness(t)
	keyframeCount := h.sender.counters.KeyframeCount
	// The link is up, and delivers nothing.
	for range outageFrameTimeout / stepDuration {
		for index := range h.uplink {
			h.uplink[index].at = h.now + 2*oneWayDelay
		}
		h.run(stepDuration)
	}
	h.cutLink(2 * time.Second)
	h.run(2 * time.Second)
	if h.sender.counters.KeyframeCount == keyframeCount {
		t.Error("no lane has started a new segment")
	}
	h.expectComplete()
}

func TestNoFrameIsSentBetweenAHeartbeatOfANewEraAndItsMapping(t *testing.T) {
	h := newLiveHarness(t)
	h.write = h.writeOnTimeline
	h.heartbeat.Era, h.clusterLagMs = h.heartbeat.Era+1, 10_000
	for h.sender.timeline.heard.era != h.heartbeat.Era {
		h.run(stepDuration)
	}
	newestLiveMs := h.sender.spool.GetNewestLiveMs()
	h.run(2 * time.Second)
	if actual := h.sender.spool.GetNewestLiveMs(); actual != newestLiveMs {
		t.Errorf("a frame had the timestamp %d of the previous era, expected none after %d", actual, newestLiveMs)
	}
}
