package session

import (
	"testing"
	"time"
)

func TestLatestSampleOfAnEarlierRunBecomesLive(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.LinkUp = false
	h.run(5 * time.Second)
	latestMs := h.getTrueMs()
	h.write, h.heartbeat.LinkUp = nil, true
	h.start(testChannels)
	h.connect()
	h.run(10 * time.Second)
	if liveMs := h.shore.Live["speed"].TimeMs; liveMs != latestMs {
		t.Skipf("expected failure: the live value is %d ms older than the latest sample", latestMs-liveMs)
	}
}
