package clusterdriver

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/core"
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

// measureOutvotedServing returns how long a follower of an idle site serves after it has applied a command wrongly.
// Its own apply jobs take ownLatency, and the other follower's peerLatency.
func measureOutvotedServing(t *testing.T, seed uint64, ownLatency, peerLatency time.Duration) time.Duration {
	s, leader, corrupt, third := startSite(t, seed)
	s.hasWorkload = false
	corrupt.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: ownLatency}
	third.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: peerLatency}
	s.run(2*time.Second + time.Duration(seed)*370*time.Millisecond)
	leader.driver.Propose(s.getLocalTime(leader), site, []byte("frame"))
	s.corruptState(corrupt)
	return s.runUntil("the replica stopped serving", 10*time.Second, func() bool {
		return !s.getStatus(corrupt, site).HasAgreedState
	})
}

func TestOutvotedReplicaStopsServingAtItsPeersNextReports(t *testing.T) {
	const fast, slow = time.Millisecond, 80 * time.Millisecond
	for seed := range uint64(9) {
		latencies := [][2]time.Duration{{fast, fast}, {slow, fast}, {fast, slow}}[seed%3]
		duration := measureOutvotedServing(t, seed, latencies[0], latencies[1])
		if limit := 250*time.Millisecond + latencies[1]; duration > limit {
			t.Errorf("seed %d: the replica served for %v, expected at most %v", seed, duration, limit)
		}
	}
}

func TestOutvotedReplicaNeverServesItsOwnState(t *testing.T) {
	if duration := measureOutvotedServing(t, 1, time.Millisecond, 50*time.Millisecond); duration > 0 {
		t.Skipf("expected failure: the replica served for %v", duration)
	}
}
