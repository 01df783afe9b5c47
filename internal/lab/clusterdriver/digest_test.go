package clusterdriver

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// corruptState makes h apply one command differently from its peers. The checker no longer sees h's entries.
func (s *simulation) corruptState(h *host) {
	machine := getMachine(h, site)
	machine.OnApply, machine.CommandSalt = nil, 1
	count := machine.GetState().CommandCount
	s.runUntil("a command was applied", 5*time.Second, func() bool { return machine.GetState().CommandCount > count })
	machine.CommandSalt = 0
}

// requireOnlyCopyOn waits until corrupt, and no other replica, has copied the site.
func (s *simulation) requireOnlyCopyOn(corrupt *host) {
	s.test.Helper()
	s.runUntil("the replica had its peers' state", 10*time.Second, func() bool {
		state := getMachine(corrupt, site).GetState()
		return state == s.checker.getRecord(site).states[state.Index]
	})
	s.checker.checkConvergence()
	for _, h := range s.hosts {
		expect.Equal(s.test, h.name+" has copied the site", s.getStatus(h, site).RejoinCount > 0, h == corrupt)
	}
}

func TestReplicaThatBothPeersContradictCopiesTheSite(t *testing.T) {
	for seed := range uint64(8) {
		s, leader, follower, _ := startSite(t, seed)
		corrupt := []*host{leader, follower}[seed%2]
		s.corruptState(corrupt)
		s.requireOnlyCopyOn(corrupt)
	}
}

func TestOnePeerDoesNotOutvoteAReplica(t *testing.T) {
	s, leader, follower, third := startSite(t, 1)
	s.kill(third)
	s.corruptState(follower)
	s.run(10 * time.Second)
	s.commit(leader)
	s.start(third)
	s.requireOnlyCopyOn(follower)
}
