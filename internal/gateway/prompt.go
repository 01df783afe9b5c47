package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// minPromptDeviceCount is the site from which a row takes shore a millisecond, and the link several blocks.
	minPromptDeviceCount = 64
	// maxPromptBatchDelay is the batch delay of rows at 6 to 8 Hz. The lag of slower rows is mostly their period.
	maxPromptBatchDelay = 2 * TickInterval
	// promptParityDelay covers four rows at 10 Hz, or link.MaxParityBlockCount blocks if those come sooner.
	promptParityDelay = 400 * time.Millisecond
	// maxPromptParityLoss is the loss up to which a block has only one copy, and its group rarely a second loss.
	maxPromptParityLoss = 0.03
)

// isHighPrompt reports whether a large site sends each of High's frequent rows at once, on a link that carries a packet
// within a tick. Waits of a few milliseconds then matter to their lag. See journal/decisions/high-lag.md.
func (c *Core) isHighPrompt() bool {
	return len(c.devices) >= minPromptDeviceCount && c.allocation.Schedules[schema.High].Interval == 0 &&
		c.allocation.BatchDelay <= maxPromptBatchDelay &&
		c.sender.GetCapacity()*TickInterval.Seconds() >= float64(c.sender.GetPacketSize())
}

// getParityDelay returns send.Policy.ParityDelay. A block that is lost together with its copy stalls its lanes for a
// round trip, which happens every few minutes to a prompt site. A parity costs a quarter of a second copy.
func (c *Core) getParityDelay() time.Duration {
	if c.allocation.ParityDelay == 0 && c.isHighPrompt() && c.sender.GetLossRate() <= maxPromptParityLoss &&
		c.sender.GetRepairTime()-c.sender.GetTransitTime() > promptParityDelay {
		return promptParityDelay
	}
	return c.allocation.ParityDelay
}
