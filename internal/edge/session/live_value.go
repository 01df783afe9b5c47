package session

import "twinsync.example/twinsync/internal/schema"

// HasPendingLiveValue reports whether a channel's latest sample has a spool index below endIndex and is
// not yet in a saved live frame. Backfill may have saved it already, but makes no value live.
func (s *Sender) HasPendingLiveValue(endIndex uint64) bool {
	for priority := range s.lanes {
		l := &s.lanes[priority]
		for column := range l.latest {
			if s.isLivePending(l, column, endIndex) {
				return true
			}
		}
	}
	return false
}

// IsLiveValuePending is HasPendingLiveValue for the channel at one index of the schema.
func (s *Sender) IsLiveValuePending(channel int, endIndex uint64) bool {
	current := s.spool.Schema()
	return s.isLivePending(&s.lanes[current.Channels[channel].Priority], current.LaneIndexes[channel], endIndex)
}

func (s *Sender) isLivePending(l *lane, column int, endIndex uint64) bool {
	sample := &l.latest[column]
	return sample.quality != schema.Absent && sample.index >= l.savedEnd && sample.index < endIndex &&
		sample.timeMs > s.getAsOfFloorMs()
}
