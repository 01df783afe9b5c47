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

// deletionTime covers the delay after which a moved replica is deleted.
const deletionTime = 11 * time.Second

func (s *simulation) moveSite(nodeIndexes ...int) {
	s.changeTopology(s.hosts[0], func(topology *config.Topology) {
		topology.Sites[0] = clustertest.NewSite(site, nodeIndexes...)
	})
}

// twin-1 returns with a disk that names twins 2 and 3 as the other voters. Only twin-4 has the last saved entries.
func TestP3RolledBackReplicaTakesNoFormerVoterForAWitness(t *testing.T) {
	for name, afterMove := range map[string]func(*simulation){
		"replicas deleted": func(*simulation) {},
		"nodes removed": func(s *simulation) {
			s.changeTopology(s.hosts[0], func(topology *config.Topology) {
				topology.Nodes = slices.Delete(topology.Nodes, 1, 3)
			})
			s.crash(s.hosts[1:3]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1, 6, clustertest.NewSite(site, 0, 1, 2))
			s.start(s.hosts...)
			s.waitForConvergence()
			s.run(time.Second)
			first, fourth, fifth := s.hosts[0], s.hosts[3], s.hosts[4]
			oldDisk := first.driver.CopyDisk()
			s.moveSite(0, 3, 4)
			s.waitForConvergence()
			s.run(deletionTime)
			afterMove(s)
			s.setIsolated(fifth, true)
			s.commit(first)
			s.crash(first, fourth)
			first.fs = oldDisk
			s.start(first)
			s.run(2 * time.Second)
			s.setIsolated(fifth, false)
			s.run(5 * time.Second)
			s.requireUnavailable(first, "until "+fourth.name+" answers")
			s.start(fourth)
			s.checker.checkConvergence()
		})
	}
}

func TestP3OnlyVoterOfAnOldDiskTakesNoSpareNodeForAWitness(t *testing.T) {
	s := newSimulation(t, 1, 5, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.hasWorkload = false
	s.run(time.Second)
	survivor := s.findLeader(site)
	others := slices.DeleteFunc(slices.Clone(s.hosts[:3]), func(h *host) bool { return h == survivor })
	s.crash(s.hosts[:3]...)
	expect.NoError(t, ChangeDisk(survivor.fs, func(disk *storage.Disk) error {
		return core.ForceRecovery(disk.FindLog(site), s.getWallMs(survivor), 1)
	}))
	oldDisk := survivor.fs.CrashClone(vfs.CrashCloneCfg{})
	s.checker = newChecker(s)
	s.start(s.hosts...)
	s.checker.checkConvergence()
	s.crash(s.hosts[:3]...)
	survivor.fs = oldDisk
	s.start(survivor)
	s.run(5 * time.Second)
	expect.Equal(t, "role", s.getStatus(survivor, site).Role, core.RoleRecovering)
	s.start(others...)
	s.checker.checkConvergence()
}

// TestRandomRollbacksAcrossMoves starts a replica on a disk from before moves and deletions, while one of the
// other replicas lags and the third is down.
func TestRandomRollbacksAcrossMoves(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+4)/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 6, clustertest.NewSite(site, 0, 1, 2))
			f := &faultInjector{simulation: s, oldDisks: map[*host][]*vfs.MemFS{}}
			f.start(f.hosts...)
			f.waitForConvergence()
			indexes := []int{0, 1, 2}
			for range 3 {
				keptIndex := choose(s, indexes)
				clear(f.oldDisks)
				for range 1 + f.random.IntN(2) {
					kept := f.hosts[keptIndex]
					f.oldDisks[kept] = append(f.oldDisks[kept], kept.driver.CopyDisk())
					others := slices.DeleteFunc(f.random.Perm(len(f.hosts)), func(i int) bool { return i == keptIndex })
					indexes = []int{keptIndex, others[0], others[1]}
					f.moveSite(indexes...)
					f.waitForConvergence()
					f.run(choose(s, []time.Duration{time.Second, deletionTime, deletionTime}))
				}
				rolledBack, lagging, dying := f.hosts[indexes[0]], f.hosts[indexes[1]], f.hosts[indexes[2]]
				f.setIsolated(lagging, true)
				f.commit(rolledBack)
				f.crash(dying)
				f.rollBack(rolledBack)
				f.run(time.Duration(f.random.IntN(2000)) * time.Millisecond)
				f.setIsolated(lagging, false)
				f.run(3 * time.Second)
				f.heal()
				f.checker.checkConvergence()
			}
		})
	}
}

func TestTwoVotersRestartInTurnBeforeTheReplacementOfTheThirdRuns(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	s.kill(s.hosts[2])
	s.crash(s.hosts[3])
	s.run(time.Second)
	s.changeTopology(s.hosts[0], func(topology *config.Topology) {
		topology.Nodes, topology.Sites[0] = slices.Delete(topology.Nodes, 2, 3), clustertest.NewSite(site, 0, 1, 3)
	})
	for index := range 6 {
		s.run(3 * time.Second)
		h := s.hosts[index/2%2]
		s.kill(h)
		s.start(h)
		s.commit(h)
	}
}

// twin-2 is still placed, but has missed the move, after which twin-3 was retired.
func TestP3RolledBackReplicaTakesNoStaleVoterForTheWitnessOfARetiredOne(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	first, second, fourth := s.hosts[0], s.hosts[1], s.hosts[3]
	oldDisk := first.driver.CopyDisk()
	s.crash(second)
	s.moveSite(0, 1, 3)
	s.run(5 * time.Second)
	s.crash(s.hosts[2])
	s.changeTopology(first, func(topology *config.Topology) { topology.Nodes = slices.Delete(topology.Nodes, 2, 3) })
	s.commit(first)
	s.crash(first)
	first.fs = oldDisk
	s.start(second)
	s.blockPath(fourth, first)
	s.blockPath(fourth, second)
	s.start(first)
	s.run(5 * time.Second)
	s.requireUnavailable(first, "until twin-4 answers")
	clear(s.blocked)
	s.checker.checkConvergence()
}

// twin-2 has missed both moves, and returns with the membership of twin-1's old disk.
func TestP3RolledBackReplicaTakesNoMovedVoterForTheWitnessOfARemovedOne(t *testing.T) {
	s := newSimulation(t, 1, 5, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	first, second := s.hosts[0], s.hosts[1]
	oldDisk := first.driver.CopyDisk()
	s.crash(second)
	s.moveSite(0, 2, 3)
	s.waitForConvergence()
	s.changeTopology(first, func(topology *config.Topology) {
		topology.Nodes, topology.Sites[0] = slices.Delete(topology.Nodes, 2, 3), clustertest.NewSite(site, 0, 3, 4)
	})
	s.waitForConvergence()
	s.crash(s.hosts...)
	first.fs = oldDisk
	s.start(first, second)
	s.run(5 * time.Second)
	s.requireUnavailable(first, "until twin-4 and twin-5 answers")
	s.start(s.hosts[3:]...)
	s.checker.checkConvergence()
}

func TestRestartBesideAWipedVoterWaitsForNoUnrelatedTwin(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	first, wiped := s.hosts[0], s.hosts[2]
	s.crash(wiped, s.hosts[3])
	wiped.fs, wiped.jobLatencies = vfs.NewCrashableMem(), map[core.JobKind]time.Duration{core.JobTransfer: time.Minute}
	s.start(wiped)
	s.run(3 * time.Second)
	s.kill(first)
	s.start(first)
	s.commit(first)
}

// twin-2 is placed, but has been down since before the move, so it is no witness that twin-3 has lost its disk.
func TestP3RolledBackReplicaTakesNoStaleVoterForTheWitnessOfAMovedOne(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	first, second, fourth := s.hosts[0], s.hosts[1], s.hosts[3]
	oldDisk := first.driver.CopyDisk()
	s.crash(second)
	s.moveSite(0, 1, 3)
	s.run(2 * deletionTime)
	expect.Equal(t, "sites of the former voter", len(s.hosts[2].driver.GetSites()), 0)
	s.commit(first)
	s.crash(first, fourth)
	first.fs = oldDisk
	s.start(first, second)
	s.run(5 * time.Second)
	s.requireUnavailable(first, "until twin-4 answers")
	s.start(fourth)
	s.checker.checkConvergence()
}

// twin-3 is placed again, and is empty because of a move that twin-2 has missed.
func TestP3RolledBackReplicaTakesNoMovedVoterForAWipedOne(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	first, second, third, fourth := s.hosts[0], s.hosts[1], s.hosts[2], s.hosts[3]
	oldDisk := first.driver.CopyDisk()
	s.crash(second)
	s.moveSite(0, 1, 3)
	s.run(2 * deletionTime)
	s.crash(third)
	s.moveSite(0, 1, 2)
	s.commit(first)
	s.crash(first, fourth)
	first.fs = oldDisk
	s.start(first, second, third)
	s.run(5 * time.Second)
	s.requireUnavailable(first, "until twin-4 answers")
	s.start(fourth)
	s.checker.checkConvergence()
}
