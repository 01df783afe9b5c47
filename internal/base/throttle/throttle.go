// Package throttle limits work that can wait to a share of the time. Go's scheduler has no priorities.
package throttle

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// period is the longest wait.
const period = 500 * time.Millisecond

// Throttle lets work run in the first part of each period. The zero value never delays it. It is safe for concurrent
// use.
type Throttle struct{ pauseLength atomic.Int64 }

// SetShare sets the part of the time in which work may run, above 0 and at most 1.
func (t *Throttle) SetShare(share float64) {
	t.pauseLength.Store(int64(math.Round((1 - share) * float64(period))))
}

// getDelay returns how long work must wait at the monotonic time now.
func (t *Throttle) getDelay(now time.Duration) time.Duration {
	if remaining := period - now%period; remaining <= time.Duration(t.pauseLength.Load()) {
		return remaining
	}
	return 0
}

type contextKey struct{}

// WithThrottle returns a context whose calls of Wait follow t, which may be nil.
func WithThrottle(ctx context.Context, t *Throttle) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// Wait precedes each step of long work. It waits until the Throttle of ctx, if there is one, lets work run, and returns
// ctx.Err(). The caller must hold nothing that unthrottled work needs.
func Wait(ctx context.Context) error {
	if t, _ := ctx.Value(contextKey{}).(*Throttle); t != nil {
		if delay := t.getDelay(clock.Now()); delay > 0 {
			clock.Sleep(ctx, delay)
		}
	}
	return ctx.Err()
}
