package clusterdriver

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTargetsOfAMoveDoNotCreateTheSiteOnceItsSourcesAreDeleted(t *testing.T) {
	s := newSimulation(t, 1, 6, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	sources, targets := s.hosts[:3], s.hosts[3:]
	for _, h := range targets {
		h.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: time.Minute}
	}
	s.moveSite(3, 4, 5)
	s.run(2 * time.Second)
	view := targets[0].driver.GetFleetView(s.getLocalTime(targets[0]))
	expect.Equal(t, "holders", view.Sites[0].Holders, []string{"twin-1", "twin-2", "twin-3"})
	s.changeTopology(targets[0], func(topology *config.Topology) {
		topology.Nodes = slices.Delete(topology.Nodes, 0, 3)
	})
	s.run(2 * time.Second)
	s.requireUnavailable(targets[0], "")
	s.crash(sources...)
	s.crash(targets...)
	s.start(targets...)
	s.run(5 * time.Second)
	s.requireUnavailable(targets[0], "restore a backup")
}

// An interrupted restore of release 0.5.0 leaves that.
func TestSiteIsNotCreatedOverAStoreWithoutALog(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
	expect.NoError(t, ChangeDisk(s.hosts[0].fs, func(disk *storage.Disk) error {
		store := disk.GetStore(site)
		return store.DB.Set(store.NewKey(0xf0), nil, pebble.Sync)
	}))
	s.start(s.hosts...)
	s.run(5 * time.Second)
	s.requireUnavailable(s.hosts[0], "restore a backup")
}
