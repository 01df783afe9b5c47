package clusterdriver

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stopCleanly returns a copy of the disk that h leaves.
func (s *simulation) stopCleanly(h *host) *vfs.MemFS {
	h.fs, h.driver = expect.Must(h.driver.Stop()), nil
	s.kill(h)
	return h.fs.CrashClone(vfs.CrashCloneCfg{})
}

func (s *simulation) requireUnverifiedDisk(h *host) {
	s.test.Helper()
	s.start(h)
	s.run(2 * time.Second)
	s.requireUnavailable(h, "cannot verify its disk")
}

func TestCleanRestartsNeedOnlyOnePeer(t *testing.T) {
	for seed := range uint64(4) {
		s, leader, second, third := startSite(t, seed)
		s.kill(leader)
		for _, h := range []*host{second, second, third, second} {
			s.run(2 * time.Second)
			s.stopCleanly(h)
			s.run(time.Second)
			s.start(h)
			s.runUntil("the replica was ready", 5*time.Second, func() bool { return s.getStatus(h, site).Ready })
			s.commit(h)
		}
		s.start(leader)
		s.checker.checkConvergence()
	}
}

func TestDiskOfAnEarlierCleanStopIsNotTrusted(t *testing.T) {
	for deadIndex := range 2 {
		s, _, _, _ := startSite(t, 1)
		h := s.hosts[2]
		oldDisk := s.stopCleanly(h)
		s.start(h)
		s.waitForConvergence()
		s.setIsolated(s.hosts[1-deadIndex], true)
		s.commit(h)
		s.stopCleanly(h)
		s.kill(s.hosts[deadIndex])
		s.setIsolated(s.hosts[1-deadIndex], false)
		h.fs = oldDisk
		s.requireUnverifiedDisk(h)
	}
}

// Otherwise the replica could commit with one peer, and then return with the same disk to the other.
func TestOnlyOnePeerConfirmsACleanStop(t *testing.T) {
	readyCount := 0
	for isolatedIndex := range 2 {
		s, _, _, _ := startSite(t, 1)
		s.stopCleanly(s.hosts[2])
		s.setIsolated(s.hosts[isolatedIndex], true)
		s.start(s.hosts[2])
		s.run(3 * time.Second)
		if s.getStatus(s.hosts[2], site).Ready {
			readyCount++
		}
	}
	expect.Equal(t, "count of peers that suffice", readyCount, 1)
}

func TestWitnessThatHasRestartedOrLeftTheSiteConfirmsNoCleanStop(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
		s.start(s.hosts...)
		s.waitForConvergence()
		h, witness, third := s.hosts[0], s.hosts[1], s.hosts[2]
		s.setIsolated(third, true)
		s.run(time.Second)
		s.stopCleanly(h)
		s.setIsolated(third, false)
		if isMoved {
			s.changeTopology(third, func(topology *config.Topology) {
				topology.Sites[0] = clustertest.NewSite(site, 0, 2, 3)
			})
		} else {
			s.kill(witness)
			s.start(witness)
		}
		s.run(3 * time.Second)
		s.crash(s.hosts[2:]...)
		s.requireUnverifiedDisk(h)
	}
}

func TestRandomFaultsWithCleanStops(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 3+int(seed%2), clustertest.NewSite(site, 0, 1, 2))
			f := &faultInjector{simulation: s, oldDisks: map[*host][]*vfs.MemFS{}}
			f.start(f.hosts...)
			for range 50 {
				f.run(time.Duration(f.random.ExpFloat64()*400) * time.Millisecond)
				f.hasLostDisk = f.hasLostDisk && !f.isSettled()
				if h := f.chooseHost(); h.isRunning() && f.random.IntN(3) == 0 {
					f.oldDisks[h] = []*vfs.MemFS{f.stopCleanly(h)}
					f.start(h)
				} else {
					f.inject()
				}
			}
			f.heal()
			f.checker.checkConvergence()
		})
	}
}

func TestCrashWhileAnotherReplicaIsDownStopsTheSite(t *testing.T) {
	s, leader, second, _ := startSite(t, 1)
	s.stopCleanly(second)
	s.start(second)
	s.waitForConvergence()
	s.kill(leader)
	s.kill(second)
	s.requireUnverifiedDisk(second)
}

func TestCleanRestartsInTurnNeedNoPause(t *testing.T) {
	for seed := range uint64(8) {
		s, leader, second, third := startSite(t, seed)
		s.kill(leader)
		s.run(2 * time.Second)
		for _, h := range []*host{second, third, second, third, second, third} {
			s.stopCleanly(h)
			s.run(time.Second)
			s.start(h)
			s.runUntil("the replica was ready", 5*time.Second, func() bool { return s.getStatus(h, site).Ready })
		}
		s.start(leader)
		s.checker.checkConvergence()
	}
}
