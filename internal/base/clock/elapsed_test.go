package clock

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestElapsedTimeCountsSuspensionsButNoWallClockStep(t *testing.T) {
	var suspended time.Duration
	cache := suspensionCache{measure: func() time.Duration { return suspended }}
	expect.Equal(t, "at the start", cache.getTotal(0), 0)
	expect.Equal(t, "after a step of the wall clock", cache.getTotal(time.Hour), 0)
	suspended = 2 * time.Hour
	expect.Equal(t, "after a suspension", cache.getTotal(3*time.Hour), 2*time.Hour)
	suspended -= time.Microsecond
	expect.Equal(t, "after a lower measurement", cache.getTotal(0), 2*time.Hour)
}
