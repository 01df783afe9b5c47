package session

import (
	"time"

	"twinsync.example/twinsync/internal/protocol"
)

// sendKeepalive keeps shore from taking an idle device for a stopped one. It waits for a third of the timeout after
// the last message was saved, which leaves the rest for the round trip and a repair.
func (s *Sender) sendKeepalive(now time.Duration) {
	c, timeout := &s.control, protocol.MaxOwnerTimeout
	hasUnsavedFrame := len(c.segment.unsaved) > 0
	for priority := range s.lanes {
		l := &s.lanes[priority]
		hasUnsavedFrame = hasUnsavedFrame || l.live != nil && len(l.live.unsaved) > 0
		if !l.sent.Shed {
			timeout = min(timeout, l.ownerTimeout)
		}
	}
	if hasUnsavedFrame {
		c.activeAt = now
	} else if now-c.activeAt >= timeout/3 {
		s.sendControl(now, &protocol.Keepalive{})
		c.keepaliveEnd = c.segment.nextSequence
	}
}

// hasUnsavedReport reports whether a message other than a keepalive is unsaved. A keepalive follows only saved ones.
func (c *control) hasUnsavedReport() bool {
	return len(c.segment.unsaved) > 0 && c.segment.nextSequence != c.keepaliveEnd
}
