package device

import (
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/spool"
)

// LateChange states that the channel at an index of Config.Channels got Value, of Kind, at Sampled.
type LateChange struct {
	Channel int
	// Sampled is like that of WriteRowSampled.
	Sampled time.Time
	Kind    Kind
	Value   Value
}

// WithdrawEarlierSamples replaces by NoData, in history, the samples with which earlier runs have repeated a number
// after one of changes had ended it. It returns the changes that need another call, because the device has no cluster
// time yet, or their channel no sample from after Open.
func (d *Device) WithdrawEarlierSamples(changes []LateChange) (pending []LateChange, err error) {
	err = d.write(func(now time.Duration) error {
		var ready []spool.LateChange
		for _, c := range changes {
			switch {
			case c.Channel < 0 || c.Channel >= len(d.qualities):
				return fmt.Errorf("%w: Channel is %d, expected 0 to %d", ErrInvalidRow, c.Channel, len(d.qualities)-1)
			case d.sender.CanWithdraw(c.Channel):
				timeMs := d.sender.GetTimeMs(clock.Convert(c.Sampled))
				ready = append(ready,
					spool.LateChange{Channel: c.Channel, TimeMs: timeMs, Kind: c.Kind, Value: c.Value})
			default:
				pending = append(pending, c)
			}
		}
		return d.sender.WithdrawEarlierSamples(now, ready)
	})
	return pending, err
}
