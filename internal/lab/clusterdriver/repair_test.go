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

func TestPanicInApplyStopsOnlyThatReplica(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite("south", 0, 1, 2), clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.checker.checkConvergence()
	injectPanic := func(h *host) {
		getMachine(h, site).OnApply = func(core.Entry, clustertest.State) { panic("bad entry") }
		s.run(3 * time.Second)
		s.requireUnavailable(h, "panicked: bad entry")
	}
	leader := s.findLeader(site)
	injectPanic(leader)
	state := getMachine(leader, site).GetState()
	s.commit(s.findLeader(site))
	expect.Equal(t, "state of the stopped replica", getMachine(leader, site).GetState(), state)
	expect.Equal(t, "readiness of the other site", s.getStatus(leader, "south").Ready, true)

	// A peer's restart needs the stopped replica's report.
	other := s.findLeader(site)
	s.kill(other)
	s.start(other)
	s.commit(other)
	s.kill(leader)
	s.start(leader)
	s.checker.checkConvergence()
}

func TestSnapshotCrossesASlowPathOnce(t *testing.T) {
	const commandCount, commandSize = 16, 512 << 10
	s, leader, wiped, _ := startSite(t, 1)
	for index := range commandCount {
		leader.driver.Propose(s.getLocalTime(leader), site, fmt.Appendf(nil, "%*d", commandSize, index))
		s.run(50 * time.Millisecond)
	}
	s.kill(wiped)
	wiped.fs, s.bulkBytesPerSecond = vfs.NewCrashableMem(), 500_000
	clear(s.receivedBytes)
	s.start(wiped)
	s.checker.checkConvergence()
	if received, limit := s.receivedBytes[wiped.name], commandCount*commandSize*11/10; received > limit {
		t.Errorf("the replica was sent %d bytes, expected at most %d", received, limit)
	}
}

func TestSiteStartsAlthoughOneNodeHasSetItsDatabaseAside(t *testing.T) {
	s, leader, damaged, _ := startSite(t, 1)
	s.kill(damaged)
	s.changeTopology(leader, func(topology *config.Topology) {
		topology.Sites = append(topology.Sites, clustertest.NewSite("south", 0, 1, 2))
	})
	damaged.topology = s.topology
	expect.Must(storage.Quarantine(damaged.fs, Directory))
	s.start(damaged)
	s.checker.checkConvergence()
}

func TestOneDamagedAndTwoEmptyDisksCreateNoSite(t *testing.T) {
	s, _, _, _ := startSite(t, 1)
	s.crash(s.hosts...)
	s.hosts[0].fs, s.hosts[1].fs = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	expect.Must(storage.Quarantine(s.hosts[2].fs, Directory))
	s.start(s.hosts...)
	s.run(5 * time.Second)
	s.requireUnavailable(s.hosts[0], "restore a backup")
}

func TestForeignNodeDoesNotMoveClusterTime(t *testing.T) {
	other, _, _, _ := startSite(t, 1)
	s, _, _, _ := startSite(t, 2)
	h := s.hosts[2]
	s.crash(h)
	h.fs, s.checker.ignoredHost = other.hosts[2].driver.CopyDisk(), h
	expect.NoError(t, ChangeDisk(h.fs, func(disk *storage.Disk) error {
		disk.Clock.FloorMs += (24 * time.Hour).Milliseconds()
		return nil
	}))
	s.start(h)
	s.run(5 * time.Second)
	if timeMs, _ := s.hosts[0].driver.NowMs(s.getLocalTime(s.hosts[0])); timeMs > s.getWallMs(h)+maxTimeErrorMs {
		s.fail("cluster time is %d ms ahead", timeMs-s.getWallMs(h))
	}
}

func TestDrainedVotersAreListedUntilTheyAreReplaced(t *testing.T) {
	s := newSimulation(t, 1, 7, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	requireListed := func(nodeIndexes ...int) {
		for _, h := range s.hosts {
			names := slices.Sorted(slices.Values(h.driver.GetServingTopology().Sites[0].Replicas))
			expect.Equal(t, "replicas listed by "+h.name, names, clustertest.NewSite(site, nodeIndexes...).Replicas)
		}
	}
	for _, h := range s.hosts[3:] {
		h.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: 2 * time.Second}
	}
	s.changeTopology(s.hosts[0], func(topology *config.Topology) {
		topology.Sites[0] = clustertest.NewSite(site, 3, 4, 5)
	})
	s.run(3 * time.Second)
	requireListed(0, 1, 2, 3, 4, 5)
	s.waitForConvergence()
	s.run(time.Second)
	requireListed(3, 4, 5)
}
