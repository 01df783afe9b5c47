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
	// cursorInterval keeps an idle site's cursor well within the 10 s for which replicas hold its changes.
	cursorInterval    = 3 * time.Second
	readinessInterval = 250 * time.Millisecond
)

// NewSite returns a site without subscriptions.
func NewSite(local *live.Site) *Site {
	s := &Site{Site: local, encoders: map[string]*rowEncoder{}}
	s.barriers.check = func() error { return passBarrier(s.WaitForQuorum) }
	s.quorums.check, s.readiness.check = func() error { return passBarrier(s.ConfirmQuorum) }, s.watchReadiness
	return s
}

// Site holds the state that the subscriptions of one replica share.
type Site struct {
	*live.Site

	// The sessions that send heartbeats use barriers if their feed depends on timers, and otherwise quorums. The others
	// use readiness.
	barriers, quorums, readiness confirmations

	mutex    sync.Mutex
	encoders map[string]*rowEncoder
}

func passBarrier(barrier func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), heartbeatTimeout)
	defer cancel()
	return barrier(ctx)
}

// watchReadiness returns nil after cursorInterval. Only a replica that seems unready meanwhile needs a barrier.
func (s *Site) watchReadiness() error {
	for range cursorInterval / readinessInterval {
		time.Sleep(readinessInterval)
		if s.Replica.GetTwin() != s.Twin || !s.Replica.MayReadLocally() {
			if err := passBarrier(s.WaitForQuorum); err != nil {
				return err
			}
		}
	}
	return nil
}

// confirmations runs one check at a time for all of a site's subscriptions.
type confirmations struct {
	check func() error
	mutex sync.Mutex
	// newest can have finished.
	newest *confirmation
}

type confirmation struct {
	startAt time.Duration
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

// getNext returns the pending check, and schedules one if there is none.
// Checks therefore run only while a subscription waits for them.
func (c *confirmations) getNext() *confirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startAt := clock.Now()
	if previous := c.newest; previous != nil {
		select {
		case <-previous.done:
			// The checks of all sites coincide, so their barriers share one message to each peer.
			startAt = max(startAt, previous.startAt.Truncate(heartbeatInterval)+heartbeatInterval)
		default:
			return previous
		}
	}
	next := &confirmation{startAt: startAt, done: make(chan struct{})}
	c.newest = next
	time.AfterFunc(startAt-clock.Now(), func() {
		next.err = c.check()
		close(next.done)
	})
	return next
}
