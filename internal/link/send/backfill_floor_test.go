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
