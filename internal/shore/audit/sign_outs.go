package audit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// SessionPolicy is what one version of the settings demands of a session.
type SessionPolicy struct {
	Provider     string        `json:"provider"`
	Lifetime     time.Duration `json:"lifetime_ns"`
	Groups       []string      `json:"groups,omitempty"`
	BlockedUsers []string      `json:"blocked_users,omitempty"`
}

// signOuts indexes the events of one copy of the log that end sessions. Readers take no lock.
type signOuts struct {
	// sessions holds the ID of each session that has a SignOut event.
	sessions sync.Map
	policies atomic.Pointer[[]Event]
	count    atomic.Uint64
}

// addSignOut must not run concurrently with itself.
func (s *signOuts) addSignOut(event *Event) {
	if event.Policy == nil {
		s.sessions.Store(event.Session, nil)
	} else {
		s.policies.Store(new(append(slices.Clip(s.ListPolicies()), *event)))
	}
	s.count.Add(1)
}

// IsSignedOut reports whether this copy has a SignOut event for session.
func (s *signOuts) IsSignedOut(session string) bool {
	_, found := s.sessions.Load(session)
	return found
}

// ListPolicies returns the events with a Policy. The caller must not modify them.
func (s *signOuts) ListPolicies() []Event {
	if events := s.policies.Load(); events != nil {
		return *events
	}
	return nil
}

// GetSignOutCount rises with each SignOut event and each policy that this copy gets.
func (s *signOuts) GetSignOutCount() uint64 { return s.count.Load() }
