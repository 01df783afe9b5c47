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

func TestDeadMachineIsReplacedAfterRestartOfTheOthers(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	s.crash(s.hosts...)
	s.start(s.hosts[0], s.hosts[1], s.hosts[3])
	s.run(2 * time.Second)
	s.requireUnavailable(s.hosts[0], "until twin-3 answers")
	s.changeTopology(s.hosts[3], func(topology *config.Topology) {
		topology.Nodes, topology.Sites[0] = slices.Delete(topology.Nodes, 2, 3), clustertest.NewSite(site, 0, 1, 3)
	})
	s.checker.checkConvergence()
}

func TestSiteMovesToNewNodesAndOldReplicasAreDeleted(t *testing.T) {
	s := newSimulation(t, 1, 6, clustertest.NewSite(site, 0, 1, 2))
	newTopology := s.topology
	s.topology.Nodes = s.topology.Nodes[:3]
	for _, h := range s.hosts[:3] {
		h.topology = s.topology
	}
	s.start(s.hosts[:3]...)
	s.waitForConvergence()
	s.run(time.Second)
	newTopology.Generation = 2
	newTopology.Sites = []config.Site{clustertest.NewSite(site, 3, 4, 5), clustertest.NewSite("south", 0, 3, 4)}
	s.topology = newTopology
	for _, h := range s.hosts[3:] {
		h.topology = newTopology
	}
	s.start(s.hosts...)
	for range 100 {
		if duration := s.commit(s.findLeader(site)); duration > 250*time.Millisecond {
			s.fail("a commit took %v during the move", duration)
		}
		s.runUntil("there was a leader", 50*time.Millisecond, func() bool { return s.findLeader(site) != nil })
	}
	s.checker.checkConvergence()
	s.run(15 * time.Second)
	s.crash(s.hosts[:3]...)
	s.start(s.hosts[:3]...)
	for index, expected := range [][]string{{"south"}, {}, {}} {
		if sites := s.hosts[index].driver.GetSites(); !slices.Equal(sites, expected) {
			s.fail("%s holds the sites %q, expected %q", s.hosts[index].name, sites, expected)
		}
	}
}

func newFleet(test *testing.T, siteCount int) *simulation {
	var sites []config.Site
	for index := range siteCount {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site-", index), index%3, (index+1)%3, (index+2)%3))
	}
	s := newSimulation(test, 1, 3, sites...)
	s.start(s.hosts...)
	s.waitForConvergence()
	return s
}

func TestLeadersReturnToTheirPreferredNodes(t *testing.T) {
	s := newFleet(t, 6)
	s.kill(s.hosts[0])
	s.run(time.Second)
	s.start(s.hosts[0])
	s.run(15 * time.Second)
	for _, site := range s.topology.Sites {
		if leader := s.findLeader(site.Name); leader == nil || leader.name != site.Replicas[0] {
			s.fail("site %s is not led by %s", site.Name, site.Replicas[0])
		}
	}
}

func TestSitesShareMessages(t *testing.T) {
	countMessages := func(siteCount int) int {
		s := newFleet(t, siteCount)
		s.hasWorkload, s.sentCount = false, 0
		s.run(5 * time.Second)
		return s.sentCount
	}
	if few, many := countMessages(3), countMessages(30); many > 2*few {
		t.Errorf("30 idle sites send %d messages and 3 send %d", many, few)
	}
}

func TestEmptiedNodeKnowsTheNewestGenerationOnceItIsReadyAfterARecovery(t *testing.T) {
	s, survivor, emptied, third := startSite(t, 1)
	outdated := s.topology
	s.changeTopology(survivor, func(*config.Topology) {})
	s.run(time.Second)
	s.hasWorkload = false
	s.crash(s.hosts...)
	expect.NoError(t, ChangeDisk(survivor.fs, func(disk *storage.Disk) error {
		return core.ForceRecovery(disk.FindLog(site), startTimeMs, 1)
	}))
	for _, h := range []*host{emptied, third} {
		h.topology, h.fs = outdated, vfs.NewCrashableMem()
	}
	// The survivor's first messages, which have the topology, find no connection.
	s.blocked[[2]*host{survivor, emptied}], s.blocked[[2]*host{survivor, third}] = true, true
	s.start(s.hosts...)
	s.run(150 * time.Millisecond)
	clear(s.blocked)
	s.runUntil("the replica was ready", 10*time.Second, func() bool { return s.getStatus(emptied, site).Ready })
	expect.Equal(t, "adopted generation", emptied.driver.GetTopology().Generation, outdated.Generation)
	expect.Equal(t, "newest generation", emptied.driver.GetNewestGeneration(), s.topology.Generation)
}
