package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// timeDispute records that the device's own measurements refute cluster time, as they can after all twins have
// started with wrong clocks. Write follows it, so that values stay live, and its timestamps are estimates
// (journal/device-clock.md).
type timeDispute struct {
	isActive bool
	// earlier bounds the cluster time of the last undisputed era. It is zero if only an earlier run knew that.
	earlier clock.Interval
	// usesTimeline means that this run has stamped a row itself.
	usesTimeline bool
}

// differs reports whether two clocks are certainly more than clock.MaxSkew apart at now.
func differs(now time.Duration, a, b clock.Interval) bool {
	a, b = a.Extrapolate(now), b.Extrapolate(now)
	return max(a.Lower-b.Upper, b.Lower-a.Upper) > clock.MaxSkew
}

// updateDispute follows a change of the mapping from previous to the timeline's. wallMs is the wall clock.
func (s *Sender) updateDispute(now time.Duration, wallMs int64, previous clock.Interval, change mappingChange) {
	d, current := &s.dispute, s.timeline.cluster
	wall := clock.NewInterval(now, min(wallMs, clock.MaxClusterTimeMs), 0)
	switch {
	case change.isFirst:
		d.isActive = s.timeline.isFuture(s.spool.GetPastClusterTimeMs(), now) ||
			s.spool.AreTimesDisputed() && differs(now, wall, current)
		s.reportError(s.spool.SetTimesDisputed(d.isActive && d.usesTimeline, s.firstIndex))
		return
	case d.isActive && getMagnitude(change.stepMs) > clock.MaxSkew.Milliseconds():
		d.isActive = d.earlier != clock.Interval{} && differs(now, d.earlier, current)
	case !d.isActive && change.isNewEra && differs(now, previous, current):
		// A step forward is the repair of slow clocks, unless the wall clock has confirmed the previous era.
		d.isActive, d.earlier = change.stepMs < 0 || !differs(now, previous, wall), previous
	}
	s.recordDispute()
}

// recordDispute makes the spool mark the next rows as the dispute demands.
func (s *Sender) recordDispute() {
	if s.timeline.mapped {
		s.reportError(s.spool.SetTimesDisputed(s.dispute.isActive && s.dispute.usesTimeline, s.spool.EndIndex()))
	}
}

// AreTimesDisputed reports whether the last row's timestamp is an estimate, because cluster time is wrong.
func (s *Sender) AreTimesDisputed() bool { return s.spool.AreTimesDisputed() }
