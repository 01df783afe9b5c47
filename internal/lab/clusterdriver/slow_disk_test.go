package clusterdriver

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// At 10 IOPS a synced write takes most of a second, and at 20 IOPS half of that.
func TestLeaderWithASlowDiskHandsOverAndRefusesReadsAtOnce(t *testing.T) {
	for _, latency := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
		s, leader, second, _ := startSite(t, 1)
		leader.diskLatency = latency
		s.run(time.Second)
		term := s.getStatus(second, site).Term
		for range 100 {
			s.run(50 * time.Millisecond)
			var result error
			s.checker.read(leader, site, func(err error) { result = err })
			if s.getStatus(leader, site).IsLeader || !errors.Is(result, core.ErrDiskSlow) {
				s.fail("with writes of %v, the former leader has not refused a read at once", latency)
			}
		}
		leader.diskLatency = 0
		s.waitForConvergence()
		if s.getStatus(second, site).Term != term {
			s.fail("the leadership has changed more than once")
		}
	}
}

func TestSiteWhoseDisksAreAllSlowKeepsItsLeaderAndServes(t *testing.T) {
	s, leader, _, _ := startSite(t, 1)
	for _, h := range s.hosts {
		h.jobLatencies = map[core.JobKind]time.Duration{core.JobLogWrite: 300 * time.Millisecond}
	}
	s.run(5 * time.Second)
	for _, h := range s.hosts {
		isServed := false
		s.checker.read(h, site, func(err error) { isServed = err == nil })
		s.runUntil("a read was served", 2*time.Second, func() bool { return isServed })
	}
	if s.findLeader(site) != leader {
		s.fail("the leader has changed")
	}
}

func TestFastSurvivorWinsInOneTermBesideASlowDisk(t *testing.T) {
	for seed := range uint64(10) {
		s, leader, fast, slow := startSite(t, seed)
		if seed%2 == 1 {
			fast, slow = slow, fast
		}
		slow.jobLatencies = map[core.JobKind]time.Duration{core.JobLogWrite: 450 * time.Millisecond}
		s.commit(leader)
		s.run(2 * time.Second)
		term := s.getStatus(fast, site).Term
		s.kill(leader)
		s.commit(fast)
		s.run(3 * time.Second)
		if status := s.getStatus(fast, site); !status.IsLeader || status.Term != term+1 {
			s.fail("the fast survivor has term %d and IsLeader %v, expected term %d and true",
				status.Term, status.IsLeader, term+1)
		}
	}
}
