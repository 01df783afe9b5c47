package device

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// roomLifetime is how long a test of the disk's free space applies.
const roomLifetime = 100 * time.Millisecond

// CanKeepRows reports whether a row that is written now can reach shore or the disk. It is for a caller whose own
// source can queue readings meanwhile.
func (d *Device) CanKeepRows() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := clock.Now()
	if status := d.sender.GetStatus(now); d.isClosed || status.LinkUp && status.Accepted {
		return !d.isClosed
	}
	if now >= d.roomExpiry {
		d.hasRoom, d.roomExpiry = d.spool.HasRoom(), now+roomLifetime
	}
	return d.hasRoom
}
