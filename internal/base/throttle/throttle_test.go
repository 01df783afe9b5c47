package throttle

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestWorkRunsForItsShareOfEachPeriod(t *testing.T) {
	for _, share := range []float64{0.1, 0.5, 1} {
		var limit Throttle
		limit.SetShare(share)
		var runTime time.Duration
		for now := period; now < 2*period; now += time.Millisecond {
			if delay := limit.getDelay(now); delay == 0 {
				runTime += time.Millisecond
			} else if limit.getDelay(now+delay) > 0 {
				t.Fatalf("share %v: work must still wait after the delay of %v", share, delay)
			}
		}
		if expected := time.Duration(share * float64(period)); runTime != expected {
			t.Errorf("share %v: work ran for %v; expected %v", share, runTime, expected)
		}
	}
}

func TestWaitReturnsTheErrorOfItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(WithThrottle(t.Context(), nil))
	if err := Wait(ctx); err != nil {
		t.Errorf("Wait returned %v before the cancellation", err)
	}
	if cancel(); !errors.Is(Wait(ctx), context.Canceled) {
		t.Errorf("Wait returned %v; expected context.Canceled", Wait(ctx))
	}
}
