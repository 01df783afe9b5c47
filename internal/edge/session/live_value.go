package session

import "twinsync.example/twinsync/internal/schema"

// HasPendingLiveValue reports whether a channel's latest sample has a spool index below endIndex and is
// not yet in a saved live frame. Backfill may have saved it already, but makes no value live.
func (s *Sender) HasPendingLiveValue(endIndex uint64) bool {
	for priority := range s.lanes {
		l := &s.lanes[priority]
		for _, sample := range l.latest {
			if sample.quality != schema.Absent && sample.index >= l.savedEnd && sample.index < endIndex &&
				s.mayResumeWith(sample.timeMs) {
				return true
			}
		}
	}
	return false
}
