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
	// previousOffsetMs applied until the last step of the clock, which precedes the local time stepEndMs, or 0.
	previousOffsetMs, stepEndMs int64
	isMeasured                  bool
}

// updateOffset takes one exchange and returns the offset.
func (c *serverClock) updateOffset(sentMs, serverMs, arrivedMs int64) int64 {
	isPlausible := func(offsetMs int64) bool {
		return serverMs+offsetMs >= sentMs-toleranceMs && serverMs+offsetMs <= arrivedMs+toleranceMs
	}
	if !isPlausible(c.offsetMs) {
		c.previousOffsetMs, c.offsetMs = c.offsetMs, 0
		if !isPlausible(0) { // The response may have been delayed, as by a pause of this process.
			c.offsetMs = min(arrivedMs, sentMs+c.maxHoldMs+maxTransitMs) - serverMs
		}
		if c.isMeasured {
			c.stepEndMs = serverMs + c.offsetMs
		}
	}
	c.isMeasured = true
	return c.offsetMs
}

// convertTime returns the local time of a timestamp in a response of the local time publishMs. The timestamp can be
// from before the last step. If either offset fits, the later time is used, at which the value certainly existed.
func (c *serverClock) convertTime(timestamp time.Time, publishMs int64) int64 {
	beforeStepMs, afterStepMs := timestamp.UnixMilli()+c.previousOffsetMs, timestamp.UnixMilli()+c.offsetMs
	if c.stepEndMs != 0 && beforeStepMs <= c.stepEndMs+toleranceMs &&
		(beforeStepMs > afterStepMs || afterStepMs > publishMs+toleranceMs) {
		return beforeStepMs
	}
	return afterStepMs
}
