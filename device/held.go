package device

import "twinsync.example/twinsync/internal/edge/spool"

// Change is a number that a channel, an index into Config.Channels, has had since TimeMs, in Unix milliseconds.
type Change = spool.Change

// ListContradicted returns those of changes that need a QualityDisputeMark, because their channel's newest number in
// the spool is another one, held at or after their time. It reads the spool, so call it once per connection.
func (d *Device) ListContradicted(changes []Change) []Change {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	return d.spool.ListContradicted(changes)
}
