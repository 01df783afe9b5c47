package send

import (
	"testing"
	"time"
)

func TestApplyDelayDoesNotThrottleBackfillOnASlowLink(t *testing.T) {
	for capacity, expected := range map[float64]float64{5000: 5000, 1e6: 1e6 * minBackfillShare} {
		limiter := backfillLimiter{maxRate: capacity}
		limiter.update(0, capacity, true)
		limiter.observeDelay(0, 0, capacity)
		for now := time.Second; now < 5*time.Second; now += time.Second {
			limiter.observeDelay(now, 3*applyDelayLimit, capacity)
		}
		if rate := limiter.getRate(capacity); rate != expected {
			t.Errorf("the rate is %v of %v bytes per second, expected %v", rate, capacity, expected)
		}
	}
}

func TestDelaysThatOtherSitesCauseDoNotHoldBackfillAtItsFloor(t *testing.T) {
	const capacity = 1e6
	limiter := backfillLimiter{maxRate: capacity}
	for index := range 400 {
		// The scans of other sites delay a third of each second's blocks. Backfill starts after 10 s.
		now, delay := time.Duration(index)*100*time.Millisecond, 40*time.Millisecond
		if index%10 < 3 {
			delay += 3 * applyDelayLimit
		}
		limiter.update(now, capacity, index >= 100)
		limiter.observeDelay(now, delay, capacity)
	}
	if rate := limiter.getRate(capacity); rate != capacity {
		t.Errorf("the rate is %v of %v bytes per second", rate, capacity)
	}
}
