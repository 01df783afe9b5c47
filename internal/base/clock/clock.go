// Package clock separates a process's monotonic time from its wall clock, which may be wrong.
package clock

import (
	"context"
	"sync/atomic"
	"time"
)

var processStart = time.Now()

// Now returns the process's monotonic time: the `now` argument of the protocol logic.
func Now() time.Duration { return time.Since(processStart) }

// Convert returns the value that Now has at t, which comes from time.Now.
func Convert(t time.Time) time.Duration { return t.Sub(processStart) }

// Sleep waits for duration, and reports false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}

// Wall is the system's wall clock plus an offset that fault injection can step.
// The zero value is the system's wall clock.
type Wall struct {
	offset atomic.Int64
}

// NowMs returns the wall clock as Unix milliseconds.
func (w *Wall) NowMs() int64 {
	return time.Now().UnixMilli() + time.Duration(w.offset.Load()).Milliseconds()
}

// Step moves the wall clock by offset.
func (w *Wall) Step(offset time.Duration) { w.offset.Add(int64(offset)) }
