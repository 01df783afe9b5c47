package gateway

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// backfillWindow is the sending time that is kept queued or granted. The link's scheduler, not
	// the credit, sets the rate.
	backfillWindow = 500 * time.Millisecond
	// backfillQuantum is the size of one grant, in bytes.
	backfillQuantum = 4 << 10
	// grantTimeout is how long an unused grant counts against the window.
	grantTimeout = 200 * time.Millisecond
	// grantSpacing spreads the rate over enough devices. A repaired loss releases all that waited behind
	// it in its flows, which shore then decodes at once, ahead of live frames.
	grantSpacing = time.Second
	// backfillTurn is how long a device may stay first in line. Serving some devices at a time keeps
	// their segments long, so that the predictors are learned once, and few decoders open on shore.
	backfillTurn = 10 * time.Second
)

// backfillAccount holds a connection's cumulative backfill bytes. A frame may overdraw the credit.
type backfillAccount struct {
	credit, usedBytes uint64
	grantTime         time.Duration
	trend             spoolTrend
}

// grantBackfill fills the window with grants to the devices that have backfill, in turn.
func (c *Core) grantBackfill(now time.Duration) {
	isPending := slices.ContainsFunc(c.devices, func(d *device) bool { return d.status.BackfillPending > 0 })
	maxShare := c.sender.GetShoreLoad(now).BackfillShare
	share := c.backfillRamp.update(now, maxShare,
		isPending && !c.allocation.IsDegraded || c.sender.GetBacklog(now, link.Backfill) > 0)
	c.sender.SetMaxBackfillRate(share * c.getBackfillSampleRate() * c.backfillMeter.getSampleSize())
	if c.allocation.IsDegraded || !c.sender.AllowsBackfill() || maxShare == 0 {
		// Frames for unused credit would wait here until their devices give them up.
		for _, d := range c.devices {
			d.backfill.credit = min(d.backfill.credit, d.backfill.usedBytes)
		}
		return
	}
	maxBytes := backfillQuantum + int(c.sender.GetBackfillRate()*backfillWindow.Seconds()) - c.sender.GetBacklog(now,
		link.Backfill)
	for _, d := range c.devices {
		if account := &d.backfill; account.credit > account.usedBytes && now-account.grantTime < grantTimeout {
			maxBytes -= int(account.credit - account.usedBytes)
		}
	}
	if len(c.devices) == 0 {
		return
	}
	stride := getSpreadingStride(len(c.devices))
	if now-c.backfillTime >= backfillTurn {
		c.backfillCursor, c.backfillTime = (c.backfillCursor+stride)%len(c.devices), now
	}
	for range len(c.devices) {
		if c.devices[c.backfillCursor%len(c.devices)].status.BackfillPending > 0 {
			break
		}
		c.backfillCursor = (c.backfillCursor + stride) % len(c.devices)
	}
	c.grantInTurn(now, stride, c.grantInTurn(now, stride, maxBytes, grantSpacing), 0)
}

// getSpreadingStride returns a step that visits each of count devices once, and adjacent ones far
// apart. Devices that connect together often share a host, which would otherwise encode the whole
// site's backfill ahead of its live rows; see journal/measurements/backfill.md.
func getSpreadingStride(count int) int {
	for stride := int(float64(count) / math.Phi); ; stride++ {
		divisor, remainder := count, stride
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return stride
		}
	}
}

// grantInTurn grants up to maxBytes to devices whose last grant is at least spacing old, and
// returns the bytes that are left.
func (c *Core) grantInTurn(now time.Duration, stride, maxBytes int, spacing time.Duration) int {
	for offset := 0; offset < len(c.devices) && maxBytes > 0; offset++ {
		d := c.devices[(c.backfillCursor+offset*stride)%len(c.devices)]
		if account := &d.backfill; d.status.BackfillPending > 0 && account.credit <= account.usedBytes &&
			now-account.grantTime >= spacing {
			account.credit, account.grantTime = account.usedBytes+backfillQuantum, now
			maxBytes -= backfillQuantum
		}
	}
	return maxBytes
}
