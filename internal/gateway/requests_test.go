package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

func TestP2LateTicksDoNotStarveTheLanes(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1, 600)
	// The pacer makes up for 30 ms of each tick, so the link still carries 1,200 kbps.
	s.tickInterval, s.sampleBits = 100*time.Millisecond, 2
	s.run(time.Minute)
	s.expectLag(schema.High, 1, 2*time.Second)
	s.expectLag(schema.Low, 1, 10*time.Second)
}
