package session

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCheckpointWaitsForTheFramesOfDroppedRows(t *testing.T) {
	h := newHarness(t, 1)
	h.options.Retention = 4 * time.Second
	h.start(testChannels)
	h.connect()
	h.run(6 * time.Second)
	sent := h.sender.control.checkpoint
	// The rows of the frames in flight expire.
	expect.Equal(t, "whether rows were dropped",
		errors.Is(h.sender.spool.PrepareSync(h.now+time.Minute).Run(), spool.ErrFull), true)
	h.sender.spool.ConfirmLosses(h.sender.spool.ListUnreportedLosses(), nil)
	h.sender.sendCheckpoint(h.now + time.Minute)
	expect.Equal(t, "last checkpoint", h.sender.control.checkpoint, sent)
}

func TestCheckpointFollowsTheFirstRowOfASlowLane(t *testing.T) {
	h := newLiveHarness(t)
	h.start(testChannels)
	h.connect()
	h.run(4 * time.Second)
	slowIndex := h.sender.spool.EndIndex() - 1
	h.run(4 * time.Second)
	if endIndex := h.sender.control.checkpoint.EndIndex; endIndex < slowIndex {
		t.Errorf("the last checkpoint is at row %d, before the low lane's first row %d", endIndex, slowIndex)
	}
}
