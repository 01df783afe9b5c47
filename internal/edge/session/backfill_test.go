package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSamplesArePendingUntilTheirBackfillIsSaved(t *testing.T) {
	h := newHarness(t, 1)
	h.run(20 * time.Second)
	h.hasCredit = false
	h.connect()
	h.run(5 * time.Second)
	pendingCount := h.connection.Status.PendingSampleCount
	if minCount := uint64(190 * len(testChannels)); pendingCount < minCount {
		t.Fatalf("%d samples are pending, expected at least %d", pendingCount, minCount)
	}
	h.hasCredit = true
	for h.sender.lanes[0].backfill.segment == nil {
		h.run(stepDuration)
	}
	expect.Equal(t, "samples with a frame in flight", h.sender.countBackfillSamples(), pendingCount)
	h.run(10 * time.Second)
	expect.Equal(t, "samples at the end", h.connection.Status.PendingSampleCount, 0)
}

func TestBackfillStartsANewSegmentAfterALongWaitForCredit(t *testing.T) {
	h := newHarness(t, 1)
	h.run(10 * time.Minute)
	h.hasCredit, h.write = false, nil
	h.connect()
	h.run(3 * time.Second)
	segmentNumber := h.sender.lastSegmentNumber
	for range 2 {
		h.heartbeat.BackfillCredit = h.connection.BackfillBytes + 1
		h.run(9 * time.Minute)
	}
	expect.Equal(t, "backfill segments", h.sender.lastSegmentNumber-segmentNumber, 2)
	h.hasCredit = true
	h.expectComplete()
}
