package source

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	// maxTransitMs is the longest expected time between a server's timestamp and the arrival of its response.
	maxTransitMs = 100
	// toleranceMs is the largest difference at which two clocks agree.
	toleranceMs = int64(clock.Tolerance / time.Millisecond)
)

// serverClock measures what to add to a server's time to get a local one. A response is stamped between the sending
// of its request and its arrival, which limits the offset on both sides. The offset changes only when those limits
// contradict it, so that the timestamps of a server with a right clock stay exact, and any other's stay regular.
type serverClock struct {
	// maxHoldMs is the longest time for which the server holds a request.
	maxHoldMs int64
	offsetMs  int64
}

// updateOffset takes one exchange and returns the offset.
func (c *serverClock) updateOffset(sentMs, serverMs, arrivedMs int64) int64 {
	isPlausible := func(offsetMs int64) bool {
		return serverMs+offsetMs >= sentMs-toleranceMs && serverMs+offsetMs <= arrivedMs+toleranceMs
	}
	switch {
	case isPlausible(c.offsetMs):
	case isPlausible(0):
		c.offsetMs = 0
	default: // The response may have been delayed, as by a pause of this process.
		c.offsetMs = min(arrivedMs, sentMs+c.maxHoldMs+maxTransitMs) - serverMs
	}
	return c.offsetMs
}
