package device

import (
	"context"
	"runtime"
	"sync"
)

// getBackfillSlots returns the semaphore of the process's devices that encode backfill. Without it,
// live rows would wait for every device with credit (journal/measurements/backfill.md). It is sized at its first
// use, after the program has set GOMAXPROCS.
var getBackfillSlots = sync.OnceValue(func() chan struct{} {
	return make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
})

// requestBackfill wakes runBackfill. It never blocks.
func (d *Device) requestBackfill() {
	select {
	case d.backfillDue <- struct{}{}:
	default:
	}
}

// runBackfill sends one frame per request until ctx ends.
func (d *Device) runBackfill(ctx context.Context) {
	backfillSlots := getBackfillSlots()
	for {
		select {
		case <-d.backfillDue:
		case <-ctx.Done():
			return
		}
		backfillSlots <- struct{}{}
		d.update(d.sender.SendBackfill)
		// The next holder of the slot would inherit this time slice, ahead of runnable writers.
		runtime.Gosched()
		<-backfillSlots
	}
}
