package load

import (
	"slices"
	"testing"
	"time"
)

func TestQueueReleasesInOrderWhatFitsOrIsOverdue(t *testing.T) {
	var q Queue
	var proposed []byte
	for index := range byte(6) {
		command := append([]byte{index}, make([]byte, ReleaseBytesPerSlot-1)...)
		q.Add(time.Duration(index/5)*time.Second, command, func(part []byte) { proposed = append(proposed, part[0]) })
	}
	for _, step := range []struct {
		now                      time.Duration
		slotCount, expectedCount int
	}{{time.Second, 0, 0}, {time.Second, 2, 2}, {maxQueueTime, 0, 5}, {maxQueueTime, 1, 6}} {
		q.Release(step.now, step.slotCount*ReleaseBytesPerSlot)
		isWaiting := step.expectedCount < 6
		if len(proposed) != step.expectedCount || !slices.IsSorted(proposed) || q.IsEmpty() == isWaiting ||
			q.GetDelay(step.now) > 0 != isWaiting {
			t.Errorf("%+v: proposed %v, with a delay of %v", step, proposed, q.GetDelay(step.now))
		}
	}
}
