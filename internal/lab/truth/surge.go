package truth

import (
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
)

// SurgeMeter measures the time from a workload's step of demand until the first widened frame is on the link.
type SurgeMeter struct {
	// surgeMs is the time of the step, or 0 without one.
	surgeMs, delayMs int64
	// ResponseMs is nil until a lane was widened after the step. The frame is timed by its announcement, less the
	// link's delay, so the value also includes the frame's commit.
	ResponseMs *int64
}

// NewSurgeMeter returns the meter for a run of scenario that started at startMs. surgeStart is 0 without a surge.
func NewSurgeMeter(scenario *workload.Scenario, startMs int64, surgeStart time.Duration) SurgeMeter {
	if surgeStart == 0 {
		return SurgeMeter{}
	}
	return SurgeMeter{
		surgeMs: startMs + surgeStart.Milliseconds(), delayMs: int64(scenario.GetLinkAt(surgeStart).DelayMs),
	}
}

// ObserveAnnouncement takes the next entry of the announcement log, which was saved at savedMs.
func (m *SurgeMeter) ObserveAnnouncement(savedMs int64, oldLevel, newLevel uint8) {
	sentMs := savedMs - m.delayMs
	if m.surgeMs > 0 && m.ResponseMs == nil && newLevel > oldLevel && sentMs >= m.surgeMs {
		m.ResponseMs = new(sentMs - m.surgeMs)
	}
}
