package device

import (
	"context"
	"errors"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// DefaultSyncInterval leaves 100 ms of the second that a power loss may cost for waiting and syncing.
const DefaultSyncInterval = 900 * time.Millisecond

const (
	// serialSyncTimeout is how long a periodic sync waits for those of the process's other devices.
	serialSyncTimeout = 100 * time.Millisecond
	// maxParallelSyncCount bounds the threads that a stalled disk can block.
	maxParallelSyncCount = 32
)

// The devices of a process sync one after another, because every separate blocking call costs
// thread wake-ups (journal/measurements/device-runtime.md). Those that a slow disk would make late run in parallel.
var (
	serialSyncSlot    = make(chan struct{}, 1)
	parallelSyncSlots = make(chan struct{}, maxParallelSyncCount)
)

// acquireSyncSlot returns the semaphore to release, or nil if ctx ended.
func acquireSyncSlot(ctx context.Context) chan struct{} {
	select {
	case serialSyncSlot <- struct{}{}:
		return serialSyncSlot
	case <-time.After(serialSyncTimeout):
	}
	select {
	case parallelSyncSlots <- struct{}{}:
		return parallelSyncSlots
	case <-ctx.Done():
		return nil
	}
}

// syncPeriodically starts at once, so that a power loss does not make the next start use this run number again.
func (d *Device) syncPeriodically(ctx context.Context, interval time.Duration) {
	for due := clock.Now(); clock.Sleep(ctx, due-clock.Now()); {
		due = clock.Now().Truncate(interval) + interval
		slot := acquireSyncSlot(ctx)
		if slot == nil {
			return
		}
		err := d.syncSpool()
		<-slot
		if err != nil && !errors.Is(err, ErrClosed) {
			d.update(func(time.Duration) { d.setWarning(err) })
		}
	}
}

// Sync makes all written samples survive a power loss. Without it they do within a second.
// Writes and live frames continue while it runs. It fails if unsaved rows were lost since the last call, or while
// the disk lacks one.
func (d *Device) Sync() error {
	err := d.syncSpool()
	if errors.Is(err, ErrClosed) {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if count, lossErr := d.spool.GetLossSinceOpen(); count > d.syncedLostCount {
		d.syncedLostCount, err = count, errors.Join(err, lossErr)
	}
	return errors.Join(err, d.spool.CheckPendingRowsWritten())
}

func (d *Device) syncSpool() error {
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	d.mutex.Lock()
	if d.isClosed {
		d.mutex.Unlock()
		return ErrClosed
	}
	job := d.spool.PrepareSync(clock.Now())
	delay := d.syncDelay
	d.mutex.Unlock()
	time.Sleep(delay)
	return job.Run()
}

// InjectSyncDelay makes each later sync of the spool take delay longer, for fault tests.
func (d *Device) InjectSyncDelay(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncDelay = delay
}
