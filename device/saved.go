package device

import (
	"context"
	"errors"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// savedPollInterval is how often WaitUntilSaved checks.
const savedPollInterval = 20 * time.Millisecond

// WaitUntilSaved waits until shore has saved, at nominal bounds, everything that was written
// before the call, in earlier runs too, and until each channel's newest sample of this run is its
// live value. If rows are lost, also before the call, it waits for the others and returns GetLossError.
func (d *Device) WaitUntilSaved(ctx context.Context) error {
	err := d.waitForShore(ctx, func(endIndex uint64) bool {
		return !d.spool.IsSettledBefore(endIndex) || d.sender.HasPendingLiveValue(endIndex)
	})
	if lossErr := d.GetLossError(); lossErr != nil {
		return errors.Join(err, lossErr)
	}
	return err
}

// WaitUntilLive waits until each channel's newest sample of this run is its live value, but not for backfill.
func (d *Device) WaitUntilLive(ctx context.Context) error {
	return d.waitForShore(ctx, d.sender.HasPendingLiveValue)
}

// waitForShore calls isPending with the mutex held and the spool's end at the start of the wait.
func (d *Device) waitForShore(ctx context.Context, isPending func(endIndex uint64) bool) error {
	d.update(d.sender.FlushComputed)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	endIndex := d.spool.EndIndex()
	for isPending(endIndex) {
		if d.isClosed {
			return ErrClosed
		}
		if err := ctx.Err(); err != nil {
			return errors.Join(err, d.getRefusal())
		}
		d.mutex.Unlock()
		clock.Sleep(ctx, savedPollInterval)
		d.mutex.Lock()
	}
	return nil
}

// GetLossError returns nil unless unsaved rows have been lost since Open, or Open found losses of an earlier run that
// shore did not know yet. In the first case, the error wraps the last cause: ErrSpoolFull, ErrSpoolWrite or
// ErrSpoolDamaged. After Close, it covers the unsaved rows that the disk has refused too.
func (d *Device) GetLossError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.spool.GetLossSinceOpen()
	if d.isClosed {
		return errors.Join(err, d.spool.CheckPendingRowsWritten())
	}
	return err
}
