package clusterdriver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOldNodeWithoutReplicasDoesNotMoveClusterTime(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	h := s.hosts[3]
	s.crash(h)
	expect.NoError(t, ChangeDisk(h.fs, func(disk *storage.Disk) error {
		disk.Clock.FloorMs = startTimeMs + (24 * time.Hour).Milliseconds()
		return nil
	}))
	s.hasWorkload = false
	s.start(h)
	s.run(5 * time.Second)
	if timeMs, _ := s.hosts[0].driver.NowMs(s.getLocalTime(s.hosts[0])); timeMs > s.getWallMs(h)+maxTimeErrorMs {
		t.Errorf("cluster time is %d ms ahead", timeMs-s.getWallMs(h))
	}
}

func TestFirstSiteStartsAlthoughOneNodeHasSetItsDatabaseAside(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts[2])
	s.run(time.Second)
	s.crash(s.hosts[2])
	expect.Must(storage.Quarantine(s.hosts[2].fs, Directory))
	s.start(s.hosts...)
	s.run(20 * time.Second)
	if !s.isSettled() {
		t.Errorf("the site has not started: %s", s.getStatus(s.hosts[0], site).Reason)
	}
}

// The two disks that start are those of a first start after the recovery; see journal/decisions/restart-witnesses.md.
func TestOnlyVoterOfAnOldDiskWaitsForTheTwinThatHasJoinedIt(t *testing.T) {
	s, survivor, second, third := startSite(t, 1)
	s.hasWorkload = false
	s.crash(second, third)
	s.crash(survivor)
	expect.NoError(t, ChangeDisk(survivor.fs, func(disk *storage.Disk) error {
		return core.ForceRecovery(disk.FindLog(site), s.getWallMs(survivor), 1)
	}))
	oldDisk := survivor.fs.CrashClone(vfs.CrashCloneCfg{})
	second.fs, third.fs, s.checker = vfs.NewCrashableMem(), vfs.NewCrashableMem(), newChecker(s)
	s.start(survivor, second)
	s.runUntil("two twins served", time.Minute, func() bool { return s.getStatus(second, site).Ready })
	s.commit(survivor)
	s.crash(survivor, second)
	survivor.fs, s.checker = oldDisk, newChecker(s)
	s.start(survivor, third)
	s.run(time.Minute)
	expect.Failure(t, s.getStatus(survivor, site).Ready, "the site serves without what %s has saved", second.name)
}
