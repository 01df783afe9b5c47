package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newOutageHarness returns a harness whose link has been down since the last sample of its slow channel, at slowMs.
func newOutageHarness(t *testing.T) (h *harness, slowMs int64) {
	h = newHarness(t, 1)
	h.shore.Epoch = 1
	h.connect()
	h.run(6 * time.Second)
	h.heartbeat.LinkUp = false
	h.run(4 * time.Second)
	slowMs = h.getTrueMs()
	h.run(100 * time.Millisecond)
	return h, slowMs
}

func (h *harness) restartAndConnect() {
	h.heartbeat.LinkUp = true
	h.start(testChannels)
	h.connect()
}

func TestLatestSampleOfAnEarlierRunBecomesLive(t *testing.T) {
	h, slowMs := newOutageHarness(t)
	latestMs := h.getTrueMs()
	h.write = nil
	h.restartAndConnect()
	h.run(10 * time.Second)
	expect.Equal(t, "live times", []int64{h.shore.Live["speed"].TimeMs, h.shore.Live["oil"].TimeMs},
		[]int64{latestMs, slowMs})
}

func TestSampleOfAnEarlierRunKeepsItsScopeAndAge(t *testing.T) {
	h, slowMs := newOutageHarness(t)
	scope := h.sender.spool.GetTimestampScope()
	h.start(testChannels)
	h.run(200 * time.Millisecond)
	firstFrame := len(h.shore.Frames)
	h.restartAndConnect()
	h.run(3 * time.Second)
	expect.Equal(t, "live time", h.shore.Live["oil"].TimeMs, slowMs)
	h.expectLagBelow("speed", time.Second)
	for _, frame := range h.shore.Frames[firstFrame:] {
		if !frame.Backfill && len(frame.Times) > 0 && (frame.Priority == schema.Low) != (frame.BootCount == 1) {
			t.Errorf("a frame of lane %v has run %d", frame.Priority, frame.BootCount)
		} else if !frame.Backfill && frame.BootCount == 1 &&
			(frame.TimestampScope != scope || int64(frame.ClockErrorMs) < oneWayDelay.Milliseconds()) {
			t.Errorf("the frame has scope %d and a clock error of %d ms", frame.TimestampScope, frame.ClockErrorMs)
		}
	}
}

func TestSampleOfAnEarlierRunStaysInHistoryAfterANewEra(t *testing.T) {
	h, slowMs := newOutageHarness(t)
	h.write = nil
	h.heartbeat.Era++
	h.restartAndConnect()
	h.run(10 * time.Second)
	if liveMs := h.shore.Live["oil"].TimeMs; liveMs >= slowMs {
		t.Errorf("the live time is %d, although the sample at %d has no age in this era", liveMs, slowMs)
	}
}
