package capacity

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

// IsHolding reports whether only urgent data may be sent, because the link's queue may be growing. A saturation
// takes four samples to prove, and whatever else is sent meanwhile delays or displaces the urgent data. The proof
// does not suffer, since it rests on packets that are already in flight.
func (e *Estimator) IsHolding(now time.Duration) bool {
	return now < e.holdEnd || e.state == Draining && now < e.resumeTime
}

// updateHold holds until after the next sample if the last two have raised the delay by more than jitter does.
func (e *Estimator) updateHold(now time.Duration) {
	points := e.history.points
	if len(points) < 3 {
		return
	}
	first, last := &points[len(points)-3], &points[len(points)-1]
	allowedGrowth := minQueueDelay + 4*e.history.noise
	if e.state == Probing && first.sendTime < e.probe.end.Seconds() && last.sendTime > e.probe.start.Seconds() {
		allowedGrowth += (last.sendTime - first.sendTime) * (e.probe.gain - 1)
	}
	if last.delay-first.delay <= allowedGrowth {
		return
	}
	e.holdEnd = now + 3*max(link.AckInterval, e.GetSendingTime(e.packetSize))/2
	if e.NeedsPadding(now) {
		e.probe.end, e.probeEnd = now, now
		e.resumeTime = now
	}
}
