package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// backfillWindow is the sending time that is kept queued or granted. The link's scheduler, not
	// the credit, limits backfill to spare capacity.
	backfillWindow = 500 * time.Millisecond
	// backfillQuantum is the size of one grant, in bytes.
	backfillQuantum = 8 << 10
	// grantTimeout is how long an unused grant counts against the window.
	grantTimeout = time.Second
)

// backfillAccount holds a connection's cumulative backfill bytes. A frame may overdraw the credit.
type backfillAccount struct {
	credit, usedBytes uint64
	grantTime         time.Duration
}

// grantBackfill fills the window with grants to the devices that have backfill, in turn.
func (c *Core) grantBackfill(now time.Duration) {
	if c.allocator.isDegraded {
		return
	}
	room := int(c.sender.GetCapacity()*backfillWindow.Seconds()) - c.sender.GetBacklog(now, link.Backfill)
	for _, d := range c.devices {
		if account := &d.backfill; account.credit > account.usedBytes && now-account.grantTime < grantTimeout {
			room -= int(account.credit - account.usedBytes)
		}
	}
	for remaining := len(c.devices); remaining > 0 && room > 0; remaining-- {
		c.backfillCursor = (c.backfillCursor + 1) % len(c.devices)
		d := c.devices[c.backfillCursor]
		if account := &d.backfill; d.status.BackfillPending > 0 && account.credit <= account.usedBytes {
			account.credit, account.grantTime = account.usedBytes+backfillQuantum, now
			room -= backfillQuantum
		}
	}
}
