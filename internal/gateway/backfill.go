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
	backfillQuantum = 4 << 10
	// grantTimeout is how long an unused grant counts against the window.
	grantTimeout = 200 * time.Millisecond
	// backfillTurn is how long a device may stay first in line. Serving a few devices at a time keeps
	// their segments long, so that the predictors are learned once, and few decoders open on shore.
	backfillTurn = 10 * time.Second
)

// backfillAccount holds a connection's cumulative backfill bytes. A frame may overdraw the credit.
type backfillAccount struct {
	credit, usedBytes uint64
	grantTime         time.Duration
}

// grantBackfill fills the window with grants to the devices that have backfill, in turn.
func (c *Core) grantBackfill(now time.Duration) {
	if c.allocator.isDegraded() {
		return
	}
	room := int(c.sender.GetCapacity()*backfillWindow.Seconds()) - c.sender.GetBacklog(now, link.Backfill)
	for _, d := range c.devices {
		if account := &d.backfill; account.credit > account.usedBytes && now-account.grantTime < grantTimeout {
			room -= int(account.credit - account.usedBytes)
		}
	}
	if now-c.backfillTime >= backfillTurn {
		c.backfillCursor, c.backfillTime = (c.backfillCursor+1)%max(len(c.devices), 1), now
	}
	start, isFirst := c.backfillCursor, true
	for offset := 0; offset < len(c.devices) && room > 0; offset++ {
		index := (start + offset) % len(c.devices)
		d := c.devices[index]
		if d.status.BackfillPending == 0 {
			continue
		}
		if isFirst {
			c.backfillCursor, isFirst = index, false
		}
		if account := &d.backfill; account.credit <= account.usedBytes {
			account.credit, account.grantTime = account.usedBytes+backfillQuantum, now
			room -= backfillQuantum
		}
	}
}
