package audit

import (
	"sync"
	"sync/atomic"
	"time"
)

// signOuts indexes the SignOut events of one copy of the log. Readers take no lock.
type signOuts struct {
	// sessions holds the ID of each session that has one. scopeEnds holds each Scope's latest Through.
	sessions, scopeEnds sync.Map
	count               atomic.Uint64
}

// addSignOut must not run concurrently with itself.
func (s *signOuts) addSignOut(event *Event) {
	if event.Scope == "" {
		s.sessions.Store(event.Session, nil)
	} else if event.Through.After(s.GetScopeEnd(event.Scope)) {
		s.scopeEnds.Store(event.Scope, event.Through)
	}
	s.count.Add(1)
}

// IsSignedOut reports whether this copy has a SignOut event for session.
func (s *signOuts) IsSignedOut(session string) bool {
	_, found := s.sessions.Load(session)
	return found
}

// GetScopeEnd returns the latest Through of the SignOut events with scope, or the zero time.
func (s *signOuts) GetScopeEnd(scope string) time.Time {
	stored, _ := s.scopeEnds.Load(scope)
	end, _ := stored.(time.Time)
	return end
}

// GetSignOutCount rises with each SignOut event that this copy gets.
func (s *signOuts) GetSignOutCount() uint64 { return s.count.Load() }
