package bench

import (
	"fmt"
	"time"
)

// maxCheckerBusyFraction leaves the rest of a subscriber's time to the client's decoding. Above
// it, updates wait for the checker, and that wait is measured as lag.
const maxCheckerBusyFraction = 0.7

// loadMeter measures the share of time that one goroutine is busy, in periods of at least a second.
type loadMeter struct {
	periodStart  time.Time
	busyTime     time.Duration
	peakFraction float64
}

func (m *loadMeter) addBusyTime(from, to time.Time) {
	if m.periodStart.IsZero() {
		m.periodStart = from
	}
	m.busyTime += to.Sub(from)
	if length := to.Sub(m.periodStart); length >= time.Second {
		m.peakFraction = max(m.peakFraction, m.busyTime.Seconds()/length.Seconds())
		m.periodStart, m.busyTime = to, 0
	}
}

func (r *Result) addCheckerLoad(busyFraction float64) {
	r.CheckerBusyFraction = busyFraction
	if busyFraction > maxCheckerBusyFraction {
		r.Warnings = append(r.Warnings, fmt.Sprintf("bench's own readers fell behind (one was checking for %.0f%% "+
			"of a second), so lag is overstated; use fewer --subscribers or more cores", 100*busyFraction))
	}
}
