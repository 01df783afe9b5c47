package session

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (h *harness) listFrameClasses() (classes []lan.Class) {
	for _, frame := range h.sentFrames {
		classes = append(classes, frame.Class)
	}
	return classes
}

func TestOnlyHighOfANewDeviceIsPreparedOnAFullLink(t *testing.T) {
	for _, hasSpareCapacityLater := range []bool{false, true} {
		t.Run(fmt.Sprint(hasSpareCapacityLater), func(t *testing.T) {
			h := newHarness(t, 1)
			h.write = nil
			h.connect()
			h.run(3 * time.Second)
			expected := []lan.Class{lan.ClassHigh}
			expect.Equal(t, "frames on a full link", h.listFrameClasses(), expected)
			if h.heartbeat.LeasesAllowed = hasSpareCapacityLater; hasSpareCapacityLater {
				expected = append(expected, lan.ClassNormal, lan.ClassLow)
			}
			h.run(time.Second)
			expect.Equal(t, "frames before the first row", h.listFrameClasses(), expected)
			h.write = h.writeAtTrueTime
			h.run(6 * time.Second)
			h.expectLagBelow("power", time.Second)
			h.expectComplete()
		})
	}
}

func TestRegistrationIsNotRepeatedBetweenItsConfirmationAndItsAnswer(t *testing.T) {
	h := newHarness(t, 1)
	h.connect()
	// The registration waits in the gateway's queue for longer than unansweredRetryDelay.
	heartbeat := h.heartbeat
	for h.now < 2*unansweredRetryDelay {
		h.now += lan.HeartbeatInterval
		heartbeat.ClusterTimeLowerMs, heartbeat.DeviceTimeMs = h.getTrueMs(), h.now.Milliseconds()
		h.deliver(&heartbeat)
	}
	heartbeat.Saved = []lan.Saved{{NextSequence: 1}}
	h.deliver(&heartbeat)
	expect.Equal(t, "registrations", h.sender.control.segment.nextSequence, 1)
	h.now, heartbeat.Saved = h.now+minRetryDelay, nil
	h.deliver(&heartbeat)
	expect.Equal(t, "registrations without an answer", h.sender.control.segment.nextSequence, 2)
}
