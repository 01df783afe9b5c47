package gateway

import "twinsync.example/twinsync/internal/schema"

const (
	// minPromptDeviceCount is the site from which a row takes shore a millisecond, and the link several blocks.
	minPromptDeviceCount = 64
	// maxPromptBatchDelay is the batch delay of rows at 6 to 8 Hz. The lag of slower rows is mostly their period.
	maxPromptBatchDelay = 2 * TickInterval
)

// isHighPrompt reports whether a large site sends each of High's frequent rows at once, on a link that carries a packet
// within a tick. Waits of a few milliseconds then matter to their lag. See journal/decisions/high-lag.md.
func (c *Core) isHighPrompt() bool {
	return len(c.devices) >= minPromptDeviceCount && c.allocation.Schedules[schema.High].Interval == 0 &&
		c.allocation.BatchDelay <= maxPromptBatchDelay &&
		c.sender.GetCapacity()*TickInterval.Seconds() >= float64(c.sender.GetPacketSize())
}
