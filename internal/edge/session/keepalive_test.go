package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestIdleDeviceIsNeverSilentForItsOwnerTimeout(t *testing.T) {
	slow := []schema.Channel{{Name: "oil", Priority: schema.Low, Interval: 10 * time.Minute}}
	for _, channels := range [][]schema.Channel{testChannels, slow} {
		h := newHarness(t, 1)
		h.write = nil
		h.start(channels)
		h.connect()
		h.run(5 * time.Second)
		timeout, sentAt, sequence := protocol.GetOwnerTimeout(channels), h.now, h.sender.control.segment.nextSequence
		for h.now < 3*time.Minute {
			h.run(100 * time.Millisecond)
			if next := h.sender.control.segment.nextSequence; next != sequence {
				sentAt, sequence = h.now, next
			}
			if h.now-sentAt > timeout*2/3 {
				t.Fatalf("the device has been silent for %v of its timeout of %v", h.now-sentAt, timeout)
			}
			expect.Equal(t, "HasUnsavedReport", h.sender.HasUnsavedReport(), false)
		}
	}
}

func TestDeviceWithRowsSendsNoKeepalive(t *testing.T) {
	h := newLiveHarness(t)
	h.run(time.Minute)
	expect.Equal(t, "keepaliveEnd", h.sender.control.keepaliveEnd, 0)
}
