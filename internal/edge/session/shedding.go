package session

import "twinsync.example/twinsync/internal/schema"

func (l *lane) isSheddingUnannounced() bool {
	return len(l.Channels) > 0 && l.allocation.Shed && !l.sent.Shed
}

// areLowerLanesAnnounced reports whether shore has announced the shedding of the lower lanes, which must
// precede that of High.
func (s *Sender) areLowerLanesAnnounced() bool {
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		l := &s.lanes[priority]
		isSaved := l.sent.Shed && l.live != nil && len(l.live.unsaved) == 0
		if len(l.Channels) > 0 && l.allocation.Shed && !isSaved {
			return false
		}
	}
	return true
}
