package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// heartbeatTimeout ends the subscriptions of a replica that still applies entries, but late.
	heartbeatTimeout = 700 * time.Millisecond
)

// site is a replica on this node, with the state that its subscriptions share.
type site struct {
	name      string
	replica   Replica
	twin      *twin.Site
	lagLimits schema.LagLimits
	admission *admission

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

func (s *Server) findSite(name string) (*site, bool) {
	replica, found := s.backend.GetReplica(name)
	if !found {
		s.sites.Delete(name)
		return nil, false
	}
	cached, _ := s.sites.Load(name)
	local, _ := cached.(*site)
	if state := replica.GetTwin(); local == nil || local.twin != state {
		local = &site{name: name, replica: replica, twin: state, lagLimits: s.lagLimits, admission: &s.admission, encoders: map[string]*rowEncoder{}}
		s.sites.Store(name, local)
	}
	return local, true
}

// listLocalSites returns the sites that have a replica on this node.
func (s *Server) listLocalSites() []*site {
	var sites []*site
	for _, placement := range s.backend.ListSites() {
		if local, found := s.findSite(placement.Site); found {
			sites = append(sites, local)
		}
	}
	return sites
}

// waitForQuorum returns once the twin holds everything that was saved before the call.
func (s *site) waitForQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if err := s.replica.Barrier(ctx); err != nil {
		return newError(connect.CodeUnavailable, "site %q: %w", s.name, err)
	}
	if s.replica.GetTwin() != s.twin {
		return newError(connect.CodeUnavailable, "site %q: the replica was reopened", s.name)
	}
	return nil
}

// getNowMs returns an upper bound of cluster time. Call it after reading the values to be aged.
func (s *site) getNowMs() (int64, error) {
	nowMs, isKnown := s.replica.NowMs()
	if !isKnown {
		return 0, newError(connect.CodeUnavailable, "site %q: the replica does not know cluster time", s.name)
	}
	return nowMs, nil
}

// getNextConfirmation returns the pending quorum check, and schedules one if there is none.
// Checks therefore run only while a subscription waits for them.
func (s *site) getNextConfirmation() *confirmation {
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
		next.err = s.waitForQuorum(ctx)
		close(next.done)
	})
	return next
}
