package session

import (
	"testing"
	"time"
)

func TestCostTrialEncodesFewScansInOneWrite(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.Allocations[0].Level = 2
	maxRowCount := 0
	for end := h.now + 2*fixedSizeMemory; h.now < end; h.run(100 * time.Millisecond) {
		if trial := h.sender.lanes[0].cost.trial; trial != nil {
			maxRowCount = max(maxRowCount, len(trial.rows.Times))
		}
	}
	if maxRowCount == 0 || maxRowCount > 20 {
		t.Errorf("a trial has buffered up to %d rows, expected 1 to 20, as a live frame of 2 s has", maxRowCount)
	}
}
