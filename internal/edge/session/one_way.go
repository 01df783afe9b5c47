package session

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// sendOneWayFrame answers a gateway that hears nothing from shore. It sends High's latest samples in a segment that it
// abandons at once, as if the link had returned for a moment. No frame then depends on one that may be lost, and every
// row still waits for backfill (journal/decisions/lost-downlink.md).
func (s *Sender) sendOneWayFrame(now time.Duration) {
	l := &s.lanes[schema.High]
	if l.live != nil && s.canResumeOneWay(l) {
		// The other lanes' frames refer to that segment.
		for priority := range s.lanes {
			s.abandonLive(&s.lanes[priority])
		}
	}
	if !s.canResumeOneWay(l) {
		return
	}
	s.abandonLive(l)
	if s.resume(now, l); l.buffer.getRowCount() > 0 {
		l.isOneWay = true
		s.flush(now, l, wholeBuffer)
		l.isOneWay = false
	}
	s.abandonLive(l)
}

// canResumeOneWay reports whether l has an unsaved sample, and shore needs no control message before it. It does before
// a channel's first live sample.
func (s *Sender) canResumeOneWay(l *lane) (hasSample bool) {
	for channel, sample := range l.latest {
		if sample.quality != schema.Absent && sample.index >= l.savedEnd {
			if !l.hasLiveSample[channel] {
				return false
			}
			hasSample = true
		}
	}
	return hasSample && s.timeline.isCurrent() && s.control.isAccepted() && s.control.isListAccepted() &&
		!l.allocation.Shed && l.earlier.end == 0
}

// spellsOneWayGuards reports whether the one-way frame that starts l.live must not name its guards by their hash. Shore
// keeps the guards of a saved frame, and can have replaced later ones. Every second frame still names those, because
// one that spells them out can exceed a packet.
func (l *lane) spellsOneWayGuards() bool {
	return l.isOneWay && l.savedGuardVersion != l.guardVersion && l.live.number%2 == 0
}
