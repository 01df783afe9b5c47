package subscription

import (
	"context"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/api/live"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// heartbeatTimeout ends the subscriptions of a replica that still applies entries, but late.
	heartbeatTimeout = 700 * time.Millisecond
)

// NewSite returns a site without subscriptions.
func NewSite(local *live.Site) *Site {
	return &Site{Site: local, encoders: map[string]*rowEncoder{}}
}

// Site holds the state that the subscriptions of one replica share.
type Site struct {
	*live.Site

	mutex sync.Mutex
	// confirmation is the newest quorum check, finished or not.
	confirmation *confirmation
	encoders     map[string]*rowEncoder
}

// confirmation is one quorum check, shared by all of a site's subscriptions.
type confirmation struct {
	startAt time.Duration
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

// getNextConfirmation returns the pending quorum check, and schedules one if there is none.
// Checks therefore run only while a subscription waits for them.
func (s *Site) getNextConfirmation() *confirmation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := &confirmation{startAt: clock.Now()}
	if previous := s.confirmation; previous != nil {
		select {
		case <-previous.done:
			next.startAt = max(next.startAt, previous.startAt+heartbeatInterval)
		default:
			return previous
		}
	}
	next.done, s.confirmation = make(chan struct{}), next
	time.AfterFunc(next.startAt-clock.Now(), func() {
		ctx, cancel := context.WithTimeout(context.Background(), heartbeatTimeout)
		defer cancel()
		next.err = s.WaitForQuorum(ctx)
		close(next.done)
	})
	return next
}
