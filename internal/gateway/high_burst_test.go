package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBurstIsSentAtItsEndOnAFastLink(t *testing.T) {
	for name, test := range map[string]struct {
		rateKbps   float64
		frameCount int
		isSent     bool
	}{
		"all devices":     {4000, 80, true},
		"a few devices":   {4000, 10, false},
		"on a slow link":  {600, 80, false},
		"half of devices": {4000, 40, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTestSite(t, linkemu.Conditions{RateKbps: test.rateKbps, DelayMs: 300}, 1, 80)
			core, now := s.cores[0], s.now-TickInterval/2
			for _, d := range s.devices[:test.frameCount] {
				d.writeRow(now, s.sampleBits)
				d.sendFrame(now, int(schema.High))
			}
			endTime, hasBurst := core.GetBurstEnd()
			expect.Equal(t, "hasBurst", hasBurst, test.isSent)
			core.SendBurst(endTime - 1)
			expect.Equal(t, "High is queued before the end", core.sender.GetBacklog(now, link.High) > 0, true)
			core.SendBurst(endTime)
			expect.Equal(t, "High is sent at the end", core.sender.GetBacklog(endTime, link.High) == 0, test.isSent)
			s.run(5 * time.Second)
			s.expectLag(schema.High, 1, 500*time.Millisecond)
		})
	}
}
