package capacity

import (
	"math"
	"time"
)

// A burst that bypasses the pacer, such as the other gateway's handshake, leaves a queue that a full link drains only
// by its margin of 1%. Each repair crosses that queue, so the allocator would shorten High's frames and add parity for
// many seconds. See journal/decisions/standing-queue.md.
const (
	// standingTime is the seconds for which a delay must last, and standingPointCount the least points that show it.
	standingTime, standingPointCount = 0.5, 4
	// maxStandingSize is the bytes of a gateway's handshakes with three replicas. A longer delay is the link's own.
	maxStandingSize = 3600
	// drainShare is the part of the capacity that is left unused until the queue is gone.
	drainShare = 0.15
)

// standingQueue is the state of the last attempt to drain one.
type standingQueue struct {
	// delay is the excess that started it, in seconds. It is 0 once the excess has ended.
	delay    float64
	drainEnd time.Duration
}

// updateStandingQueue starts to drain if the delay has been raised and level for standingTime. A fade is left to the
// states, whose margin and pauses drain it. A small step of the link's own delay looks the same, and gets one attempt.
func (e *Estimator) updateStandingQueue(now time.Duration) {
	q, last := &e.standingQueue, e.history.getLast()
	first := min(e.history.findPoint(convertSeconds(last.sendTime-standingTime))-1,
		len(e.history.points)-standingPointCount)
	if e.state != Steady || e.IsFaded() || first < 0 || e.history.points[first].sendTime < q.drainEnd.Seconds() {
		return
	}
	lowest, highest := math.Inf(1), math.Inf(-1)
	for _, item := range e.history.points[first:] {
		lowest, highest = min(lowest, item.delay), max(highest, item.delay)
	}
	delay, threshold := lowest-e.minDelay.GetValue().Seconds(), minQueueDelay+2*e.history.noise
	isLevel := highest-lowest <= minQueueDelay && last.delay-e.history.points[first].delay <= minQueueDelay/3
	if delay < threshold {
		q.delay = 0
	} else if isLevel && delay*e.GetCapacity() <= maxStandingSize && math.Abs(delay-q.delay) >= threshold {
		q.delay, q.drainEnd = delay, now+convertSeconds(delay/drainShare)
	}
}
