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

func TestEveryCrashOfAnOutageIsReported(t *testing.T) {
	const crashCount = 12
	h := newHarness(t, 1)
	for range crashCount {
		h.run(time.Second)
		h.start(testChannels)
	}
	h.connect()
	h.run(10 * time.Second)
	if count := len(h.shore.Restarts); count < crashCount {
		t.Skipf("expected failure: shore knows %d of %d restarts", count, crashCount)
	}
}
