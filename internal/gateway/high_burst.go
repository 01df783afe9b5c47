package gateway

import (
	"time"
)

// Devices that sample at the same instants deliver High's frames in bursts. The last frames of one would wait for a
// tick and for the batch delay, although no more follow. See journal/decisions/high-lag.md.
const (
	// burstGap is the time without a frame that ends a burst.
	burstGap = 2 * time.Millisecond
	// A burst has frames from at least 1/burstDivisor of the devices, which limits the extra packets per row.
	burstDivisor = 3
)

// highBurst counts the frames of High since the last burstGap.
type highBurst struct {
	frameCount    int
	lastFrameTime time.Duration
}

func (b *highBurst) recordFrame(now time.Duration) {
	if now-b.lastFrameTime >= burstGap {
		b.frameCount = 0
	}
	b.frameCount, b.lastFrameTime = b.frameCount+1, now
}

// GetBurstEnd returns when to call SendBurst, if a burst is in progress. HandleMessage can postpone that time.
func (c *Core) GetBurstEnd() (endTime time.Duration, hasBurst bool) {
	hasBurst = c.burst.frameCount > len(c.devices)/burstDivisor && c.isLinkUp && c.isHighPrompt()
	return c.burst.lastFrameTime + burstGap, hasBurst
}

// SendBurst transmits High's queued frames if a burst has ended. Without it, a later Tick does.
func (c *Core) SendBurst(now time.Duration) {
	if endTime, hasBurst := c.GetBurstEnd(); hasBurst && now >= endTime {
		c.burst.frameCount = 0
		c.sender.FlushHigh(now, c.output.SendReplica)
	}
}
