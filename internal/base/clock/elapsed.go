package clock

import (
	"sync/atomic"
	"time"
)

// maxWallOffsetChange is the change of the wall clock against Now after which the suspended time is measured again.
const maxWallOffsetChange = time.Millisecond

// suspensionCache avoids a system call per reading. A suspension moves the wall clock against Now. So does a step of
// the wall clock, which therefore only causes a measurement and never enters the result.
type suspensionCache struct {
	measure func() time.Duration
	latest  atomic.Pointer[suspension]
}

type suspension struct{ wallOffset, total time.Duration }

var suspensions = suspensionCache{measure: measureSuspendedTime}

// GetElapsed returns a monotonic time that, unlike Now, advances while the machine is suspended.
func GetElapsed() time.Duration {
	now := time.Now()
	monotonic := Convert(now)
	return monotonic + suspensions.getTotal(time.Duration(now.UnixNano())-monotonic)
}

// getTotal returns the suspended time, which never decreases. wallOffset is the wall clock less Now.
func (c *suspensionCache) getTotal(wallOffset time.Duration) time.Duration {
	for {
		previous := c.latest.Load()
		if previous != nil && (wallOffset-previous.wallOffset).Abs() <= maxWallOffsetChange {
			return previous.total
		}
		next := &suspension{wallOffset, max(c.measure(), 0)}
		if previous != nil {
			next.total = max(next.total, previous.total)
		}
		if c.latest.CompareAndSwap(previous, next) {
			return next.total
		}
	}
}
