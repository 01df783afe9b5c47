package subscription

import (
	"sync/atomic"
	"time"
)

// SharedHeartbeat lets one site's barrier and heartbeat serve a stream of any number of sites. Each other site checks
// its replica's readiness instead, and without changes sends only its cursor, every cursorInterval.
type SharedHeartbeat struct {
	// role is locked, by sending, by the session that sends the heartbeats.
	role chan struct{}
	// sentAt is the monotonic time of the stream's last message.
	sentAt atomic.Int64
}

// NewSharedHeartbeat returns the heartbeat of one stream.
func NewSharedHeartbeat() *SharedHeartbeat { return &SharedHeartbeat{role: make(chan struct{}, 1)} }

func (h *SharedHeartbeat) getSentAt() time.Duration { return time.Duration(h.sentAt.Load()) }
