package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestHealthReportsTheWallClockSkew(t *testing.T) {
	h := newLiveHarness(t)
	for _, skewS := range []int64{0, -30, 3600, 0} {
		h.wallLeadMs = skewS * 1000
		h.run(3 * time.Second)
		expect.Equal(t, "reported skew", h.sender.reported.Health.ClockSkewS, skewS)
	}
}
