package sparkplug

import "time"

const (
	// slowdownFactor divides the rate of backfill, down to minSlowedRate samples a second.
	slowdownFactor = 4
	minSlowedRate  = 1000
)

// slowdown adapts backfill to the host. Sparkplug has no flow control: a broker drops what a slow host does not take,
// and the host requests a rebirth, which repeats the backfill. At the same rate that would never end.
type slowdown struct {
	// stepCount counts the divisions of the rate. sentAt is the time of the last historical message.
	stepCount int
	sentAt    time.Time
}

// recordBackfill returns to the full rate if the host has had detectionTime without backfill.
func (s *slowdown) recordBackfill(now time.Time, detectionTime time.Duration) {
	if now.Sub(s.sentAt) > detectionTime {
		s.stepCount = 0
	}
	s.sentAt = now
}

// recordRebirthRequest slows backfill if that can have caused the request.
func (s *slowdown) recordRebirthRequest(now time.Time, detectionTime time.Duration) {
	if now.Sub(s.sentAt) <= detectionTime {
		s.stepCount, s.sentAt = s.stepCount+1, now
	}
}

// limitRate returns the samples per second that the configured rate allows now.
func (s *slowdown) limitRate(rate int) int {
	for step := 0; step < s.stepCount && rate > minSlowedRate; step++ {
		rate = max(rate/slowdownFactor, minSlowedRate)
	}
	return rate
}
