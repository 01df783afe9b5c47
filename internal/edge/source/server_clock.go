package source

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// maxTransitMs is the largest offset that is taken for transit time and not for a wrong clock.
const maxTransitMs = 100

// serverClock measures what to add to a server's time to get a local one. A response is stamped
// between the sending of its request and its arrival, which limits the offset on both sides. Delay
// only raises the upper limit, so the lowest one is kept until a lower limit contradicts it.
type serverClock struct {
	// maxHoldMs is the longest time for which the server holds a request.
	maxHoldMs int64
	offsetMs  float64
	// updatedMs is 0 before the first response.
	updatedMs int64
}

// updateOffset takes one exchange and returns the offset. It is 0 for a server whose clock is
// right, so that its timestamps stay as they are.
func (c *serverClock) updateOffset(sentMs, serverMs, arrivedMs int64) int64 {
	const roundingMs = 2
	drift := clock.GetDriftMargin(time.Duration(arrivedMs-c.updatedMs) * time.Millisecond)
	c.offsetMs = min(c.offsetMs+1000*drift.Seconds(), float64(arrivedMs-serverMs))
	if c.updatedMs == 0 || c.offsetMs < float64(sentMs-serverMs-roundingMs) {
		// The first response, or the server's clock has stepped back. This response may be delayed too.
		c.offsetMs = float64(min(arrivedMs, sentMs+c.maxHoldMs+maxTransitMs) - serverMs)
	}
	c.updatedMs = arrivedMs
	if c.offsetMs >= 0 && c.offsetMs <= maxTransitMs {
		return 0
	}
	return int64(math.Floor(c.offsetMs))
}
