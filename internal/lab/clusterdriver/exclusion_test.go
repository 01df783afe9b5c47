package clusterdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (s *simulation) blockPath(first, second *host) {
	s.blocked[[2]*host{first, second}], s.blocked[[2]*host{second, first}] = true, true
}

// The partner still vouches for the promiser, so the promiser must not commit with the twin that has returned.
func TestP3ExcludedTwinIsReadmittedOnlyByBothOthers(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s, _, _, _ := startSite(t, 1)
		promiser, partner, excluded := s.hosts[0], s.hosts[1], s.hosts[2]
		s.stopCleanly(excluded)
		s.run(2 * time.Second)
		if isRestarted {
			s.kill(promiser)
			s.start(promiser)
			s.commit(partner)
		}
		oldDisk := promiser.driver.CopyDisk()
		s.setIsolated(partner, true)
		s.start(excluded)
		s.run(3 * time.Second)
		s.requireUnavailable(promiser, "cannot readmit it until twin-2 answers")
		s.crash(promiser, excluded)
		clear(s.blocked)
		promiser.fs = oldDisk
		s.start(promiser)
		s.commit(partner)
		s.start(excluded)
		s.checker.checkConvergence()
	}
}

// Its answer lacks what the other two have committed, although the third twin is down.
func TestP3TwinThatWasCutOffVouchesForNoPeer(t *testing.T) {
	s, leader, second, third := startSite(t, 1)
	oldDisk := leader.driver.CopyDisk()
	s.setIsolated(second, true)
	s.run(time.Second)
	s.commit(leader)
	s.kill(third)
	s.crash(leader)
	clear(s.blocked)
	leader.fs = oldDisk
	s.requireUnverifiedDisk(leader)
	s.start(third)
	s.checker.checkConvergence()
}

func TestSiteSurvivesAnyDeathOnceTheReturnedTwinIsReady(t *testing.T) {
	for seed := range uint64(16) {
		s, _, _, _ := startSite(t, seed)
		returning, dying := s.hosts[2], s.hosts[seed%2]
		s.stopCleanly(returning)
		s.run(2 * time.Second)
		s.lossRate = 0.3
		s.start(returning)
		s.runUntil("the twin was ready", 10*time.Second, func() bool { return s.getStatus(returning, site).Ready })
		s.lossRate = 0
		s.kill(dying)
		s.commit(returning)
	}
}

func TestRemovalOfADeadPartnerEndsTheExclusion(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.kill(s.hosts[2])
	s.run(2 * time.Second)
	s.kill(s.hosts[1])
	s.changeTopology(s.hosts[0], func(topology *config.Topology) {
		topology.Nodes = slices.Delete(topology.Nodes, 1, 2)
		topology.Sites[0] = clustertest.NewSite(site, 0, 2, 3)
	})
	s.start(s.hosts[2])
	s.checker.checkConvergence()
}

func TestRecoveredReplicaSaysThatItNeedsASecondTwin(t *testing.T) {
	s, leader, _, _ := startSite(t, 1)
	s.crash(s.hosts...)
	expect.NoError(t, ChangeDisk(leader.fs, func(disk *storage.Disk) error {
		return core.ForceRecovery(disk.FindLog(site), s.getWallMs(leader), 1)
	}))
	s.start(leader)
	s.run(time.Second)
	s.requireUnavailable(leader, "once a second twin has started")
}

// rollBack starts h on one of its earlier disks. Unlike loseDisk's, that disk counts as lost only until h is ready, so
// that rollbacks can follow each other while a twin is down.
func (f *faultInjector) rollBack(h *host) {
	f.log("roll back %s", h.name)
	f.kill(h)
	h.fs = choose(f.simulation, f.oldDisks[h]).CrashClone(vfs.CrashCloneCfg{})
	f.start(h)
}

func choose[T any](s *simulation, options []T) T { return options[s.random.IntN(len(options))] }

// TestRandomFaultsDuringMaintenance keeps a twin down for most of the run, so that exclusions begin and end often.
func TestRandomFaultsDuringMaintenance(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, _, _, _ := startSite(t, seed)
			f := &faultInjector{simulation: s, oldDisks: map[*host][]*vfs.MemFS{}}
			var rolledBack *host
			for range 40 {
				for _, h := range f.hosts {
					if h.driver != nil {
						f.oldDisks[h] = append(f.oldDisks[h], h.driver.CopyDisk())
					}
				}
				if rolledBack != nil && f.getStatus(rolledBack, site).Ready {
					rolledBack = nil
				}
				h := choose(s, f.hosts)
				kind := f.random.IntN(10)
				f.log("fault %d on %s", kind, h.name)
				switch {
				case kind < 3:
					f.heal()
					f.run(time.Duration(f.random.IntN(1500)) * time.Millisecond)
					choose(s, []func(*host){f.kill, f.shutDown})(h)
					f.run(time.Duration(f.random.IntN(1500)) * time.Millisecond)
				case kind < 5 && (rolledBack == nil || rolledBack == h):
					rolledBack = h
					f.rollBack(h)
				case kind == 5 && h.driver != nil:
					choose(s, []func(*host){f.kill, f.shutDown})(h)
					f.start(h)
				case kind < 8:
					clear(f.blocked)
					f.blockPath(h, choose(s, f.hosts))
					f.setIsolated(choose(s, f.hosts), f.random.IntN(2) == 0)
					f.start(f.hosts...)
				default:
					f.lossRate = f.random.Float64() * 0.4
				}
				f.run(time.Duration(f.random.ExpFloat64()*500) * time.Millisecond)
			}
			f.heal()
			f.checker.checkConvergence()
		})
	}
}

func TestBusySiteKeepsItsReplayShortOnlyWhileATwinIsExcluded(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
	s.editOptions = func(options *core.Options) { options.SnapshotInterval = time.Hour }
	s.start(s.hosts...)
	s.waitForConvergence()
	h := s.hosts[0]
	countSnapshotsUnderLoad := func() uint64 {
		previous := s.getStatus(h, site).SnapshotCount
		for range 50 {
			h.driver.Propose(s.getLocalTime(h), site, fmt.Appendf(nil, "%20000d", s.now))
			s.run(100 * time.Millisecond)
		}
		return s.getStatus(h, site).SnapshotCount - previous
	}
	expect.Equal(t, "snapshot count with three twins", countSnapshotsUnderLoad(), 0)
	s.kill(s.hosts[2])
	expect.Equal(t, "snapshot count with two twins", countSnapshotsUnderLoad(), 7)
}

func TestSleepingSiteSurvivesACrashDuringMaintenance(t *testing.T) {
	for seed := range uint64(8) {
		s, _, _, _ := startSite(t, seed)
		s.hasWorkload = false
		s.run(2*time.Minute + time.Duration(s.random.IntN(5000))*time.Millisecond)
		s.shutDown(s.hosts[seed%3])
		s.run(time.Second)
		crashed, survivor := s.hosts[(seed+1+seed%2)%3], s.hosts[(seed+2-seed%2)%3]
		s.kill(crashed)
		s.start(crashed)
		if !s.servesWithin(survivor, 3*time.Second) {
			s.fail("%s has not served within 3 s of the restart", survivor.name)
		}
	}
}
