package session

import (
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// pingInterval keeps the drift between the clocks of the device and the gateway out of timeline.maxDelay.
const pingInterval = 10 * time.Second

// updateMapping takes cluster time from a heartbeat, and corrects what was derived from the previous mapping.
func (s *Sender) updateMapping(now time.Duration, wallMs int64, heartbeat *lan.Heartbeat) {
	change := s.timeline.observeHeartbeat(now, wallMs, heartbeat)
	s.observeSetback(now, wallMs, heartbeat.SetbackFromMs, change)
	if now >= s.pingDue {
		s.pingDue = now + pingInterval
		s.send(&lan.Ping{SentMs: max(now.Milliseconds(), 1), SetbackFromMs: s.setback.witnessedMs})
	}
	if !change.isFirst && exceedsMaxSkew(change.stepMs) {
		s.steps.addStep(change.stepMs, exceedsMaxSkew(s.dispute.errorMs))
	}
	if max(change.stepMs, -change.stepMs) > clock.Tolerance.Milliseconds() {
		s.computed.resetWindows()
	}
	s.updateDispute(now, wallMs, change)
	if change.isFirst || change.isNewEra {
		s.reportError(s.spool.SetEra(s.timeline.era))
	}
	if !change.isFirst && !change.isNewEra && change.stepMs >= 0 {
		return
	}
	if change.isFirst {
		s.reportError(s.spool.ShiftProvisionalTimes(now, s.timeline.getTimeMs(now), change.stepMs))
		s.unreportedFutureCount = s.timeline.takeUnmappedFutureCount(now)
		s.counters.RefusedTimestampCount += s.unreportedFutureCount
	}
	for channel, timeMs := range s.writeTimesMs {
		if timeMs != 0 {
			s.writeTimesMs[channel] += change.stepMs
		}
	}
	hasFutureSample := s.remapLatestSamples(change)
	if change.isFirst {
		s.computed.shiftTimes(change.stepMs)
	}
	if !change.isFirst && change.stepMs < 0 {
		s.closeAllSegments()
	}
	if hasFutureSample {
		s.discardedLiveMs = s.spool.GetNewestLiveMs()
		s.startRun(change.isFirst || change.isNewEra)
		s.FlushComputed(now) // Later samples can precede the pending ones.
		s.computed.forgetNewestTimes()
	}
	if change.isNewEra {
		// Shore knows no age from another era, so each channel's latest sample is sent again.
		for priority := range s.lanes {
			l := &s.lanes[priority]
			s.abandonLive(l)
			l.sentEnd, l.savedEnd = 0, 0
		}
	}
}

// startRun follows the discard of a latest sample, after which untagged timestamps can repeat, or the registration of a
// sibling run. keepsLatestSamples lets the lanes resume with those of the ending run.
func (s *Sender) startRun(keepsLatestSamples bool) {
	s.closeAllSegments()
	for priority := range s.lanes {
		l := &s.lanes[priority]
		l.markUnsentSamples()
		clear(l.hasLiveSample)
		clear(l.sentValues)
		l.earlierSamples = nil
		if keepsLatestSamples {
			l.discardSamplesBefore(l.earlier.end)
			l.earlier = earlierScope{
				scope: s.spool.GetTimestampScope(), runNumber: s.spool.Identity().RunNumber, end: l.claimedEnd,
			}
		} else {
			l.discardSamplesBefore(s.spool.EndIndex())
		}
	}
	s.reportError(s.spool.StartRun())
	s.control.runSequence, s.control.needsRegister = unsentSequence, true
}

// remapLatestSamples gives each channel's latest sample its lead under the present mapping. It
// discards those that are future, and reports whether there were any.
func (s *Sender) remapLatestSamples(change mappingChange) (hasFutureSample bool) {
	remapSample := func(sample *latestSample) {
		if sample.timeMs == 0 {
			return
		}
		if change.isFirst && !sample.isCallerTime {
			sample.timeMs += change.stepMs
		}
		sample.leadMs = s.timeline.getLeadMs(sample.timeMs, sample.writtenAt, sample.isCallerTime)
		if s.timeline.isFuture(sample.timeMs, sample.writtenAt) {
			*sample, hasFutureSample = latestSample{}, true
		}
	}
	for priority := range s.lanes {
		for channel := range s.lanes[priority].latest {
			remapSample(&s.lanes[priority].latest[channel])
		}
	}
	for _, retired := range s.retired {
		remapSample(&retired.latest)
	}
	return hasFutureSample
}

// TakeFutureWarning returns, once, an ErrTimestampFuture for the rows that the first mapping showed to be future.
func (s *Sender) TakeFutureWarning() error {
	if s.unreportedFutureCount == 0 {
		return nil
	}
	rowCount := s.unreportedFutureCount
	s.unreportedFutureCount = 0
	return fmt.Errorf("%d rows from before cluster time was known: %w", rowCount, ErrTimestampFuture)
}
