package clusterdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startRepair kills twin-3, and moves its replica to twin-4 once the other two have excluded it.
func startRepair(t *testing.T, seed uint64) *simulation {
	s := newSimulation(t, seed, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	s.kill(s.hosts[2])
	s.run(2 * time.Second)
	s.moveSite(0, 1, 3)
	return s
}

func TestVotersRestartInTurnDuringTheCopyOfARepair(t *testing.T) {
	s := startRepair(t, 1)
	target := s.hosts[3]
	target.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: 20 * time.Second}
	s.run(2 * time.Second)
	for _, h := range s.hosts[:2] {
		s.kill(h)
		s.start(h)
		if !s.servesWithin(h, 2*time.Second) {
			s.fail("%s has not served within 2 s of its restart", h.name)
		}
		s.run(2 * time.Second)
	}
	target.jobLatencies = nil
	s.checker.checkConvergence()
}

// The dead twin never returns, so a restart at any point of the repair must not need its answer.
func TestRepairEndsDespiteARollbackAtAnyTime(t *testing.T) {
	// In the first seed, the learner has become a voter, and has the longest log.
	seeds := []uint64{286}
	for seed := range *seedCount {
		seeds = append(seeds, *firstSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startRepair(t, seed)
			h := s.hosts[seed%2]
			disks := []*vfs.MemFS{h.driver.CopyDisk()}
			s.run(time.Duration(s.random.IntN(900)) * time.Millisecond)
			s.kill(h)
			h.fs = choose(s, append(disks, h.fs))
			s.start(h)
			s.checker.checkConvergence()
		})
	}
}

// Neither new process has seen the third twin's connection close, and the second stop leaves no promise in force.
func TestExclusionOutlastsTwoQuickCleanRestarts(t *testing.T) {
	for seed := range uint64(8) {
		s, _, _, _ := startSite(t, seed)
		s.stopCleanly(s.hosts[2])
		s.run(3 * time.Second)
		for _, h := range s.hosts[:2] {
			s.shutDown(h)
			s.start(h)
			s.runUntil("both twins were ready", 10*time.Second, func() bool {
				return s.getStatus(s.hosts[0], site).Ready && s.getStatus(s.hosts[1], site).Ready
			})
		}
		s.run(3 * time.Second)
		s.kill(s.hosts[0])
		s.start(s.hosts[0])
		if !s.servesWithin(s.hosts[0], 3*time.Second) {
			s.fail("the site has not served within 3 s of the third restart")
		}
	}
}

func TestTargetThatTheLeaderDoesNotReachSaysThatItAwaitsItsCopy(t *testing.T) {
	s := startRepair(t, 1)
	leader, target := s.findLeader(site), s.hosts[3]
	follower := s.hosts[1-slices.Index(s.hosts, leader)]
	listAwaiting := func() []string {
		return follower.driver.GetFleetView(s.getLocalTime(follower)).Sites[0].AwaitingCopy
	}
	s.blockPath(leader, target)
	s.run(5 * time.Second)
	expect.Equal(t, "twins that await a copy", listAwaiting(), []string{target.name})
	// The leader's reports and entries now arrive, but its chunks do not.
	clear(s.blocked)
	s.bulkBytesPerSecond = 1
	s.run(10 * time.Second)
	expect.Equal(t, "twins that await a copy without TCP", listAwaiting(), []string{target.name})
	target.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: 20 * time.Second}
	s.bulkBytesPerSecond = 0
	s.runUntil("a chunk arrived", time.Minute, func() bool { return len(listAwaiting()) == 0 })
	s.run(5 * time.Second)
	expect.Equal(t, "twins that await a copy during the transfer", len(listAwaiting()), 0)
}
