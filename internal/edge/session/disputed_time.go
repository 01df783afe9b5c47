package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// clockMismatch records that the device's own measurements refute cluster time, as they can after all twins have
// started with wrong clocks. Write follows it, so that values stay live, and its timestamps are estimates
// (journal/decisions/device-clock.md).
type clockMismatch struct {
	// errorMs is the sum of the timeline's steps since the time that the device takes for right.
	errorMs int64
	// hasSeenNewEra means that the timeline's first era has ended.
	hasSeenNewEra bool
	// restsOnWallClocks means that the only evidence is the wall clock, with which that of the gateway has agreed.
	restsOnWallClocks bool
	// usesTimeline means that this run has stamped a row itself.
	usesTimeline bool
	// isStatedByCaller is the argument of SetTimesEstimated, and wasStatedByCaller means that it has ever been true.
	isStatedByCaller, wasStatedByCaller bool
}

func exceedsMaxSkew(differenceMs int64) bool {
	return getMagnitude(differenceMs) > clock.MaxSkew.Milliseconds()
}

// marksRows reports whether the rows that are written now have estimated times.
func (d *clockMismatch) marksRows() bool {
	return d.isStatedByCaller || d.usesTimeline && exceedsMaxSkew(d.errorMs)
}

// SetTimesEstimated states whether the caller has estimated the timestamps of the rows that it writes from now on.
func (s *Sender) SetTimesEstimated(isEstimated bool) {
	s.dispute.isStatedByCaller, s.dispute.wasStatedByCaller = isEstimated, s.dispute.wasStatedByCaller || isEstimated
}

// updateDispute follows a change of the timeline. wallMs is the wall clock.
func (s *Sender) updateDispute(now time.Duration, wallMs int64, change mappingChange) {
	d, wallErrorMs := &s.dispute, s.timeline.getTimeMs(now)-wallMs
	isRefutedByWallClocks := exceedsMaxSkew(wallErrorMs) &&
		!exceedsMaxSkew(wallMs-s.timeline.getLowerMs(now)-s.timeline.gatewayLeadMs)
	if change.isFirst {
		if isRefutedByWallClocks || s.spool.AreTimesDisputed() && exceedsMaxSkew(wallErrorMs) {
			d.errorMs, d.restsOnWallClocks = wallErrorMs, isRefutedByWallClocks
		} else if s.timeline.isFuture(s.spool.GetPastClusterTimeMs(), now) {
			// The amount is unknown, so any step forward by more than clock.MaxSkew ends the dispute.
			d.errorMs = -2 * clock.MaxSkew.Milliseconds()
		}
		s.reportError(s.spool.SetTimesDisputed(d.marksRows() || d.wasStatedByCaller, s.firstIndex))
		return
	}
	d.hasSeenNewEra = d.hasSeenNewEra || change.isNewEra
	// Cluster time never steps back within an era, so such a step only refines the first mapping.
	if change.stepMs > 0 || d.hasSeenNewEra {
		d.errorMs += change.stepMs
	}
	// A step forward is the repair of slow clocks, unless the wall clock confirms the earlier time.
	if change.stepMs > 0 && d.errorMs > 0 && exceedsMaxSkew(d.errorMs-wallErrorMs) {
		d.errorMs = 0
	}
	if isRefutedByWallClocks && !exceedsMaxSkew(d.errorMs) {
		d.errorMs, d.restsOnWallClocks = wallErrorMs, true
	} else if d.restsOnWallClocks && !exceedsMaxSkew(wallErrorMs) {
		d.errorMs, d.restsOnWallClocks = 0, false
	}
	s.recordDispute()
}

// recordDispute makes the spool mark the next rows as the dispute demands.
func (s *Sender) recordDispute() {
	if s.timeline.mapped {
		s.reportError(s.spool.SetTimesDisputed(s.dispute.marksRows(), s.spool.EndIndex()))
	}
}

// AreTimesDisputed reports whether the last row's timestamp is an estimate, because cluster time is wrong.
func (s *Sender) AreTimesDisputed() bool { return s.spool.AreTimesDisputed() }
