package sender

import (
	"time"

	"twinsync.example/twinsync/internal/lan"
	"twinsync.example/twinsync/internal/schema"
)

func (l *lane) isSheddingUnannounced() bool {
	return len(l.Channels) > 0 && l.allocation.Shed && !l.sent.Shed
}

// isExpedited reports whether the live segment only announces the lane's shedding, in High's class.
func (l *lane) isExpedited() bool { return l.live != nil && l.live.class != lan.Class(l.priority) }

// announceLowerLanes reports whether shore has announced the shedding of the lower lanes, which must
// precede that of High. Their queues get no capacity while High has a backlog, so a lane with unsaved
// frames leaves them to backfill and announces in an empty keyframe of High's class.
func (s *Sender) announceLowerLanes(now time.Duration) (areSaved bool) {
	areSaved = true
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		l := &s.lanes[priority]
		isSent := l.sent.Shed && l.live != nil
		if len(l.Channels) == 0 || !l.allocation.Shed || isSent && len(l.live.unsaved) == 0 {
			continue
		}
		if areSaved = false; !l.isExpedited() {
			s.abandonLive(l)
			s.openLiveSegment(l, lan.ClassHigh)
			s.flush(now, l)
		}
	}
	return areSaved
}
