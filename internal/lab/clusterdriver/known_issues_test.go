package clusterdriver

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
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
