package clock

import (
	"testing"
	"time"
)

func TestDeadlineIsTheFirstTimeWithTheAge(t *testing.T) {
	const originMs = 5000
	for _, age := range []time.Duration{1001 * time.Millisecond, 2 * time.Second, 10 * time.Second, time.Hour} {
		deadlineMs := GetDeadlineMs(originMs, age)
		if before, at := GetAge(deadlineMs-1, originMs), GetAge(deadlineMs, originMs); before >= age || at < age {
			t.Errorf("the ages before and at the deadline for %v are %v and %v", age, before, at)
		}
	}
}
