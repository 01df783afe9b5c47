package clusterdriver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRemovedSiteIsSuspendedRepairedAndMoved(t *testing.T) {
	other := clustertest.NewSite("south", 0, 1, 2)
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2), other)
	s.start(s.hosts...)
	s.checker.checkConvergence()
	placeRemovedSite := func(nodeIndexes ...int) {
		s.changeTopology(s.hosts[1], func(topology *config.Topology) {
			topology.Sites = []config.Site{other}
			topology.RemovedSites = []config.Site{clustertest.NewSite(site, nodeIndexes...)}
		})
		s.run(3 * time.Second)
	}
	placeRemovedSite(0, 1, 2)
	suspended := s.checker.getRecord(site).latest
	for _, h := range s.hosts[:3] {
		s.kill(h)
		h.fs, h.topology = vfs.NewCrashableMem(), s.topology
		s.start(h)
		s.runUntil(h.name+" had copied both sites", 10*time.Second, func() bool {
			return s.getStatus(h, site).Ready && s.isSettled()
		})
	}
	placeRemovedSite(3, 1, 2)
	s.runUntil("it had moved", time.Minute, func() bool { return s.hosts[0].driver.GetStateMachine(site) == nil })
	expect.Equal(t, "state of the removed site", getMachine(s.hosts[3], site).GetState(), suspended)

	s.changeTopology(s.hosts[1], func(topology *config.Topology) {
		topology.Sites, topology.RemovedSites = topology.ListStoredSites(), nil
	})
	s.run(3 * time.Second)
	s.checker.checkConvergence()
}

func TestStoreOfAMovedReplicaFailsReads(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	var moved store.Store
	s.start(s.hosts[1:]...)
	s.editOptions = func(options *core.Options) {
		options.NewStateMachine = func(site string, store store.Store) core.StateMachine {
			moved = store
			return s.checker.newMachine(s.hosts[0], site, store)
		}
	}
	s.start(s.hosts[0])
	s.checker.checkConvergence()
	expect.NoError(t, expect.Must(moved.DB.NewIter(nil)).Close())
	s.changeTopology(s.hosts[1], func(topology *config.Topology) {
		topology.Sites[0] = clustertest.NewSite(site, 3, 1, 2)
	})
	s.runUntil("it had moved", time.Minute, func() bool { return s.hosts[0].driver.GetStateMachine(site) == nil })
	if iterator, err := moved.DB.NewIter(nil); err == nil {
		expect.NoError(t, iterator.Close())
		t.Error("the deleted store reads as an empty one")
	}
}
