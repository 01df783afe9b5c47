package clusterdriver

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// corruptState makes h apply one command differently from its peers. The checker no longer sees h's entries. It
// returns the index of that command's entry, or of a later one in the same apply job.
func (s *simulation) corruptState(h *host) (index uint64) {
	machine := getMachine(h, site)
	machine.OnApply, machine.CommandSalt = nil, 1
	count := machine.GetState().CommandCount
	s.runUntil("a command was applied", 5*time.Second, func() bool { return machine.GetState().CommandCount > count })
	machine.CommandSalt = 0
	return machine.GetState().Index
}

// hasReleased reports whether h may acknowledge the entry at index, or answer a read of its present state.
func hasReleased(h *host, index uint64) bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return getMachine(h, site).GetReleasedIndex() >= index || h.driver.GetOutputGate(site).BeginRead()(ctx) == nil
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

// startDispute leaves two running replicas whose states differ from the entry at index on.
func startDispute(t *testing.T, isLeaderCorrupt bool) (s *simulation, corrupt, intact, stopped *host, index uint64) {
	s, intact, corrupt, stopped = startSite(t, 1)
	if isLeaderCorrupt {
		intact, corrupt = corrupt, intact
	}
	s.kill(stopped)
	s.run(time.Second)
	index = s.corruptState(corrupt)
	s.run(3 * time.Second)
	return s, corrupt, intact, stopped, index
}

func TestTwoReplicasThatDifferReleaseNothingUntilTheThirdDecides(t *testing.T) {
	for _, isLeaderCorrupt := range []bool{false, true} {
		s, corrupt, intact, stopped, index := startDispute(t, isLeaderCorrupt)
		s.run(10 * time.Second)
		for h, other := range map[*host]*host{corrupt: intact, intact: corrupt} {
			status := s.getStatus(h, site)
			if status.Ready || !strings.Contains(status.Reason, "its state differs from that of "+other.name) {
				t.Errorf("%s has ready=%v and the reason %q", h.name, status.Ready, status.Reason)
			}
			expect.Equal(t, h.name+" has released the entry", hasReleased(h, index), false)
			expect.Equal(t, h.name+" has a snapshot after the entry", status.SnapshotIndex >= index, false)
		}
		s.start(stopped)
		s.requireOnlyCopyOn(corrupt)
	}
}

// A copy of either state would outvote the other one.
func TestDisputedStateIsNotCopiedToAnEmptyReplica(t *testing.T) {
	s, corrupt, intact, stopped, index := startDispute(t, true)
	stopped.fs = vfs.NewCrashableMem()
	s.start(stopped)
	s.run(20 * time.Second)
	expect.Equal(t, "has a copy", s.getStatus(stopped, site).HasAgreedState, false)
	expect.Equal(t, "has released the entry", hasReleased(corrupt, index) || hasReleased(intact, index), false)
	s.kill(corrupt)
	s.start(corrupt)
	s.checker.checkConvergence()
}

func TestReplayAfterARestartReproducesTheDigests(t *testing.T) {
	s, leader, follower, third := startSite(t, 1)
	for _, h := range []*host{leader, follower, third} {
		s.run(3 * time.Second)
		s.crash(h)
		s.start(h)
		s.checker.checkConvergence()
		expect.Equal(t, "copy count of "+h.name, s.getStatus(h, site).RejoinCount, 0)
	}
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
	for seed := range uint64(4) {
		s, leader, follower, third := startSite(t, seed)
		corrupt := []*host{leader, follower}[seed%2]
		third.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: 50 * time.Millisecond}
		verifyEarlierRead := corrupt.driver.GetOutputGate(site).BeginRead()
		index := s.corruptState(corrupt)
		s.runUntil("the replica began its copy", 10*time.Second, func() bool {
			if hasReleased(corrupt, index) {
				s.fail("%s has released entry %d", corrupt.name, index)
			}
			return s.getStatus(corrupt, site).RejoinCount > 0
		})
		s.requireOnlyCopyOn(corrupt)
		s.runUntil("the copy was verified", time.Second, func() bool { return hasReleased(corrupt, math.MaxUint64) })
		if err := verifyEarlierRead(t.Context()); !errors.Is(err, core.ErrUnavailable) {
			t.Errorf("a read of the discarded state has the result %v, expected %v", err, core.ErrUnavailable)
		}
	}
}
