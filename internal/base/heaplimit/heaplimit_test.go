package heaplimit

import "testing"

func TestPercentFallsWithTheLiveHeap(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 200 << 20: 100, 1 << 30: 50, 700 << 20: 70, 8 << 30: 50} {
		if percent := getPercent(liveBytes); percent != expected {
			t.Errorf("getPercent(%d) = %d; expected %d", liveBytes, percent, expected)
		}
	}
}
