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

func TestAgeIsAWholeNumberOfMilliseconds(t *testing.T) {
	if age := GetAge(1998, 0); age != 2*time.Second {
		t.Errorf("age is %v, expected 2s: a value that is reported as 2s old must be stale", age)
	}
}
