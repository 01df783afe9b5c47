package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func TestFramesBeforeTheFirstRowAreNeverLate(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.write = nil
	h.connect()
	for len(h.sentFrames) == 0 && h.now < 5*time.Second {
		h.run(stepDuration)
	}
	h.run(oneWayDelay)
	if len(h.sender.lanes[schema.High].live.unsaved) == 0 {
		t.Fatal("high has no unsaved frame")
	}
	if age := h.sender.getUnsavedAge(h.now, 0); age != 0 {
		t.Fatalf("getUnsavedAge = %v, expected 0", age)
	}
}
