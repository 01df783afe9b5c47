package clusterdriver

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/placement"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const controllerInterval = 100 * time.Millisecond

// controlledFleet runs the controller on each node, with the catalog's Raft group, while the checker watches the sites.
type controlledFleet struct {
	*faultInjector
	trackers  map[*Driver]*placement.PresenceTracker
	placement topology.Placement
	// sitesByVersion holds each placement that a node has had.
	sitesByVersion map[uint64]string
}

// startControlledFleet puts siteCount sites on the first three of nodeCount nodes.
func startControlledFleet(t *testing.T, seed uint64, nodeCount, siteCount int) *controlledFleet {
	var sites []config.Site
	for index := range siteCount {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site-", index), 0, 1, 2))
	}
	s := newSimulation(t, seed, nodeCount, sites...)
	s.topology.Controller = topology.ControllerOptions{MaxMoves: 2, ReplaceAfter: 2 * time.Second}
	for _, h := range s.hosts {
		h.topology = s.topology
	}
	s.editOptions = func(options *core.Options) {
		newSiteMachine := options.NewStateMachine
		options.HasCatalog, options.NewStateMachine = true, func(site string, store store.Store) core.StateMachine {
			if site == topology.CatalogName {
				return catalog.NewMachine()
			}
			return newSiteMachine(site, store)
		}
	}
	s.start(s.hosts...)
	return &controlledFleet{
		faultInjector: &faultInjector{simulation: s, oldDisks: map[*host][]*vfs.MemFS{}},
		trackers:      map[*Driver]*placement.PresenceTracker{}, sitesByVersion: map[uint64]string{},
	}
}

func (f *controlledFleet) runControllers(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.run(controllerInterval)
		for _, h := range f.hosts {
			if h.isRunning() {
				f.runController(h)
			}
		}
	}
}

// runController is what a shore node does, with equal machines and sites.
func (f *controlledFleet) runController(h *host) {
	if machine, _ := h.driver.GetStateMachine(topology.CatalogName).(*catalog.Machine); machine != nil {
		h.driver.SetPlacement(machine.GetState().Placement)
	}
	input := &placement.Input{FleetView: h.driver.GetFleetView(f.getLocalTime(h)), Usages: map[string]placement.Usage{}}
	f.trackers[h.driver] = cmp.Or(f.trackers[h.driver], new(placement.PresenceTracker))
	input.Presences = f.trackers[h.driver].Observe(&input.FleetView)
	f.checkTopology(h, &input.Topology)
	if !f.getStatus(h, topology.CatalogName).IsLeader || !placement.CanChange(&input.Topology) {
		return
	}
	for _, name := range input.RunningTwins {
		input.Usages[name] = placement.Usage{CoreCount: 8}
	}
	if command := placement.NewCommand(&input.FleetView, new(placement.Decide(input))); command != nil {
		h.driver.Propose(f.getLocalTime(h), topology.CatalogName, command)
	}
}

// checkTopology also makes the newest placement the one that isSettled expects.
func (f *controlledFleet) checkTopology(h *host, resolved *topology.Topology) {
	version, sites := resolved.Placement.Version, fmt.Sprint(resolved.Placement.Sites)
	if known, found := f.sitesByVersion[version]; found && known != sites {
		f.fail("%s has %s as placement %d, and another node had %s", h.name, sites, version, known)
	} else if len(resolved.Nodes) != len(f.hosts) {
		f.fail("%s has the nodes %v", h.name, resolved.Nodes)
	}
	if f.sitesByVersion[version] = sites; version > f.placement.Version {
		f.placement, f.topology.Sites = resolved.Placement, resolved.Sites
		f.log("placement %s", sites)
	}
}

func (f *controlledFleet) listReplicaCounts() (counts []int) {
	for _, h := range f.hosts {
		counts = append(counts, len(slices.DeleteFunc(slices.Clone(f.topology.Sites), func(site config.Site) bool {
			return !slices.Contains(site.Replicas, h.name)
		})))
	}
	return counts
}

func TestControllerBalancesAndReplacesALostNode(t *testing.T) {
	f := startControlledFleet(t, 1, 4, 4)
	f.runControllers(6 * time.Second)
	expect.Equal(t, "replicas", f.listReplicaCounts(), []int{3, 3, 3, 3})
	lost := f.findLeader(topology.CatalogName)
	f.crash(lost)
	f.runControllers(8 * time.Second)
	expect.Equal(t, "replicas of the lost node", f.listReplicaCounts()[slices.Index(f.hosts, lost)], 0)
	f.checker.checkConvergence()
	f.start(lost)
	f.runControllers(8 * time.Second)
	expect.Equal(t, "replicas after its return", f.listReplicaCounts(), []int{3, 3, 3, 3})
	f.checker.checkConvergence()
}

// Both other voters crash at once, so each needs the third's answer. Only the operator may waive that.
func TestControllerWaivesNoAnswerOfALostNode(t *testing.T) {
	f := startControlledFleet(t, 1, 4, 1)
	f.runControllers(3 * time.Second)
	f.crash(f.hosts[:3]...)
	f.start(f.hosts[:2]...)
	f.runControllers(10 * time.Second)
	expect.Equal(t, "replicas", f.listReplicaCounts(), []int{1, 1, 1, 0})
	reason := f.getStatus(f.hosts[0], "site-0").Reason
	expect.Equal(t, reason, strings.Contains(reason, "until "+f.hosts[2].name+" answers"), true)
}

func TestControllerUnderRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+4)/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := startControlledFleet(t, seed, 4+int(seed%2), 3)
			f.movesNoReplica = true
			for range 30 {
				f.runControllers(time.Duration(f.random.ExpFloat64() * float64(time.Second)))
				for _, h := range f.hosts {
					if h.driver != nil {
						f.oldDisks[h] = append(f.oldDisks[h], h.driver.CopyDisk())
					}
				}
				f.hasLostDisk = f.hasLostDisk && (!f.isSettled() || !f.isCatalogSettled())
				f.inject()
			}
			f.heal()
			for version := uint64(0); version != f.placement.Version || version == 0; {
				version = f.placement.Version
				f.runControllers(5 * time.Second)
				if f.now > 5*time.Minute {
					f.fail("the controller does not come to rest")
				}
			}
			f.checker.checkConvergence()
		})
	}
}

func (f *controlledFleet) isCatalogSettled() bool {
	return !slices.ContainsFunc(f.topology.Sites[0].Replicas, func(name string) bool {
		return !f.getStatus(f.findHost(name), topology.CatalogName).Ready
	})
}
