package session

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func (l *lane) isSheddingUnannounced() bool {
	return len(l.Channels) > 0 && l.allocation.Shed && !l.sent.Shed
}

// announceLowerLanes reports whether shore has announced the shedding of the lower lanes, which must
// precede that of High. A lane with a backlog leaves it to backfill and announces in an empty keyframe,
// which the gateway sends ahead of the other devices' backlog.
func (s *Sender) announceLowerLanes(now time.Duration) (areSaved bool) {
	areSaved = true
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		l := &s.lanes[priority]
		isSent := l.sent.Shed && l.live != nil
		if len(l.Channels) == 0 || !l.allocation.Shed || isSent && len(l.live.unsaved) == 0 {
			continue
		}
		if areSaved = false; !isSent || l.live.nextSequence > 1 {
			s.abandonLive(l)
			s.flush(now, l)
		}
	}
	return areSaved
}
