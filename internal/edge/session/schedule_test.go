package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

func TestFramesFollowTheIntervalWithoutATimer(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{
		0: 200, 100 * time.Millisecond: 200, 250 * time.Millisecond: 80, 500 * time.Millisecond: 40, 4 * time.Second: 5,
	} {
		h := newLiveHarness(t)
		h.setAllocations(lan.Allocation{FrameInterval: interval})
		h.run(8 * time.Second)
		h.sentFrames = nil
		h.run(20 * time.Second)
		high := slices.DeleteFunc(h.sentFrames, func(frame sentFrame) bool { return frame.Class != lan.ClassHigh })
		if len(high) != expectedCount {
			t.Errorf("interval %v: %d frames in 20 s, expected %d", interval, len(high), expectedCount)
		}
		for _, frame := range high {
			if wait := time.Duration(frame.RowCount-1) * 100 * time.Millisecond; frame.at%(100*time.Millisecond) != 0 || wait > interval {
				t.Fatalf("interval %v: %d rows left at %v, expected in a write and within the interval", interval, frame.RowCount, frame.at)
			}
		}
	}
}

func TestLastRowLeavesWithinTheInterval(t *testing.T) {
	h := newLiveHarness(t)
	h.setAllocations(lan.Allocation{FrameInterval: 500 * time.Millisecond})
	for range 5 {
		h.write = h.writeAtTrueTime
		h.run(time.Second)
		lastMs := h.getTrueMs()
		h.write = nil
		if h.run(500*time.Millisecond + 2*oneWayDelay); h.shore.Live["speed"].TimeMs != lastMs {
			t.Fatalf("the row of %d ms is not on shore, which has %+v", lastMs, h.shore.Live["speed"])
		}
	}
	h.expectKeyframeCount(schema.PriorityCount)
}

func TestSlotsAreSpreadEvenlyAfterTheIntervalShrinks(t *testing.T) {
	const interval, now = 500 * time.Millisecond, 1234 * time.Millisecond
	var counts [10]int
	for number := range 600 {
		slots := grid{phase: getPhase(fmt.Sprintf("wtg%04d", number+1)), offsetMs: epochMs}
		s := schedule{interval: time.Minute, due: Never}
		s.assignSlot(0, slots)
		s.due = max(s.due, 2*now)
		s.setInterval(now, interval, slots)
		counts[(s.due-now-1)*10/interval]++
	}
	if slices.Min(counts[:]) < 57 || slices.Max(counts[:]) > 63 {
		t.Errorf("devices per 50 ms: %v, expected about 60 each", counts)
	}
}
