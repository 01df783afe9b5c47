package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// timeDispute records that cluster time is behind, as it can be after all twins have started with wrong clocks.
// Write follows it, so that values stay live, and its timestamps are estimates (journal/device-clock.md).
type timeDispute struct {
	isActive bool
	// earlier bounds the cluster time that an earlier era would have now. It is zero if only an earlier run knew it.
	earlier clock.Interval
	// usesTimeline means that this run has stamped a row itself.
	usesTimeline bool
}

// updateDispute follows a change of the mapping from previous to the timeline's. wallMs is the wall clock.
func (s *Sender) updateDispute(now time.Duration, wallMs int64, previous clock.Interval, change mappingChange) {
	d := &s.dispute
	isAhead := func(earlier clock.Interval) bool {
		return s.timeline.isFuture(earlier.Extrapolate(now).Lower.Milliseconds(), now)
	}
	switch {
	case change.isFirst:
		d.isActive = s.timeline.isFuture(s.spool.GetPastClusterTimeMs(), now) ||
			s.spool.AreTimesDisputed() && s.timeline.isFuture(wallMs, now)
		s.reportError(s.spool.SetTimesDisputed(d.isActive && d.usesTimeline, s.firstIndex))
		return
	case change.isNewEra && isAhead(previous) && !isAhead(d.earlier):
		d.isActive, d.earlier = true, previous
	case change.stepMs > clock.MaxSkew.Milliseconds() && !isAhead(d.earlier):
		d.isActive = false
	}
	s.recordDispute()
}

// recordDispute makes the spool mark the next rows as the dispute demands.
func (s *Sender) recordDispute() {
	if s.timeline.mapped {
		s.reportError(s.spool.SetTimesDisputed(s.dispute.isActive && s.dispute.usesTimeline, s.spool.EndIndex()))
	}
}

// AreTimesDisputed reports whether the last row's timestamp is an estimate, because cluster time is behind.
func (s *Sender) AreTimesDisputed() bool { return s.spool.AreTimesDisputed() }
