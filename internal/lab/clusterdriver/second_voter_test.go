package clusterdriver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// recoverFirstTwin stops all twins, forces a recovery on the first and empties the others. It returns a copy of the
// recovered disk.
func recoverFirstTwin(t *testing.T, nodeCount int) (s *simulation, recoveredDisk *vfs.MemFS) {
	s = newSimulation(t, 1, nodeCount, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	s.hasWorkload = false
	s.crash(s.hosts...)
	survivor := s.hosts[0]
	expect.NoError(t, ChangeDisk(survivor.fs, func(disk *storage.Disk) error {
		expect.NoError(t, core.ForceRecovery(disk.FindLog(site), s.getWallMs(survivor), 1))
		return core.ChooseSecondVoters(disk, survivor.name, survivor.topology)
	}))
	for _, h := range s.hosts[1:] {
		h.fs = vfs.NewCrashableMem()
	}
	s.checker = newChecker(s)
	return s, survivor.fs.CrashClone(vfs.CrashCloneCfg{})
}

// saveWith starts the first twin and partner, lets them save a command, and stops them.
func (s *simulation) saveWith(partner *host) {
	s.start(s.hosts[0], partner)
	s.runUntil("two twins served", time.Minute, func() bool { return s.getStatus(partner, site).Ready })
	s.commit(s.hosts[0])
	s.crash(s.hosts[0], partner)
}

func TestOnlyVoterOfAnOldDiskWaitsForTheTwinThatHasJoinedIt(t *testing.T) {
	s, oldDisk := recoverFirstTwin(t, 3)
	survivor, second, third := s.hosts[0], s.hosts[1], s.hosts[2]
	s.saveWith(second)
	survivor.fs = oldDisk
	s.start(survivor, third)
	s.run(time.Minute)
	s.requireUnavailable(survivor, "start twin-2")
	s.start(second)
	s.checker.checkConvergence()
}

func TestOnlyVoterSavesNothingWithATwinThatAnOldDiskWouldNotAsk(t *testing.T) {
	s, _ := recoverFirstTwin(t, 3)
	survivor, second, third := s.hosts[0], s.hosts[1], s.hosts[2]
	second.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: time.Minute}
	s.start(s.hosts...)
	s.run(5 * time.Second)
	s.kill(second)
	s.run(5 * time.Second)
	expect.Equal(t, "role of "+third.name, s.getStatus(third, site).Role, core.RoleLearner)
	expect.Equal(t, "is ready", s.getStatus(survivor, site).Ready, false)
	second.jobLatencies = nil
	s.start(second)
	s.checker.checkConvergence()
}

func TestOldDiskAsksTheSameTwinUnderALaterTopology(t *testing.T) {
	s, oldDisk := recoverFirstTwin(t, 4)
	survivor, spare := s.hosts[0], s.hosts[3]
	s.saveWith(s.hosts[1])
	survivor.topology.Generation++
	survivor.topology.Sites = []config.Site{clustertest.NewSite(site, 0, 3, 1)}
	survivor.fs = oldDisk
	s.start(survivor, spare)
	s.run(10 * time.Second)
	s.requireUnavailable(survivor, "start twin-2")
}

func TestReplacingTheChosenTwinLetsTheRecoveredSiteServe(t *testing.T) {
	s, _ := recoverFirstTwin(t, 4)
	s.start(s.hosts[0], s.hosts[2])
	s.changeTopology(s.hosts[0], func(topology *config.Topology) {
		topology.Nodes = append(topology.Nodes[:1], topology.Nodes[2:]...)
		topology.Sites[0] = clustertest.NewSite(site, 0, 2, 3)
	})
	s.run(5 * time.Second)
	s.requireUnavailable(s.hosts[0], "start twin-3 and twin-4")
	s.start(s.hosts[3])
	s.checker.checkConvergence()
}
