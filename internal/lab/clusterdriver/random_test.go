package clusterdriver

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 40, "the number of seeds of TestRandomFaults")
)

const tenYearsMs = 10 * 365 * 24 * 3600 * 1000

// faultInjector combines any number of crashes, pauses and network faults with one lost disk and
// one wrong clock at a time.
type faultInjector struct {
	*simulation
	oldDisks map[*host][]*vfs.MemFS
	// hasLostDisk holds from a wipe or rollback until every site has three ready voters again.
	hasLostDisk bool
	// movesNoReplica leaves that to a controller.
	movesNoReplica bool
}

func (f *faultInjector) chooseHost() *host {
	if leader := f.findLeader(f.topology.Sites[0].Name); leader != nil && f.random.IntN(3) == 0 {
		return leader
	}
	return f.hosts[f.random.IntN(len(f.hosts))]
}

func (f *faultInjector) inject() {
	h := f.chooseHost()
	kind := f.random.IntN(21)
	f.log("fault %d on %s", kind, h.name)
	switch kind {
	case 0:
		f.crash(h)
	case 1:
		f.kill(h)
	case 2:
		f.crash(f.hosts...)
		f.start(f.hosts...)
	case 3:
		f.crash(h)
		f.start(h)
	case 4:
		h.paused = h.driver != nil
	case 5:
		f.setIsolated(h, true)
	case 6:
		f.blocked[[2]*host{h, f.chooseHost()}] = true
	case 7:
		f.lossRate = f.random.Float64() * 0.3
	case 8:
		h.diskLatency = time.Duration(f.random.IntN(1500)) * time.Millisecond
	case 9:
		for _, other := range f.hosts {
			other.wallOffsetMs = 0
		}
		h.wallOffsetMs = []int64{-tenYearsMs, -3000, -700, 700, 3000, tenYearsMs}[f.random.IntN(6)]
	case 10, 11, 12:
		f.loseDisk(h, kind == 10)
	case 13:
		f.moveReplica(h)
	case 16:
		if h.isRunning() {
			h.driver.BeginShutdown()
			f.run(time.Duration(f.random.IntN(60)) * time.Millisecond)
			f.kill(h)
		}
	case 14, 15:
		f.start(h)
		h.paused = false
	default:
		f.heal()
	}
}

func (f *faultInjector) loseDisk(h *host, wipe bool) {
	if f.hasLostDisk {
		return
	}
	f.log("lose the disk of %s, wipe = %v", h.name, wipe)
	f.crash(h)
	f.hasLostDisk, h.fs = true, vfs.NewCrashableMem()
	if disks := f.oldDisks[h]; !wipe && len(disks) > 0 {
		h.fs = disks[max(len(disks)-1-f.random.IntN(12), 0)].CrashClone(vfs.CrashCloneCfg{})
	}
	f.start(h)
}

func (f *faultInjector) moveReplica(h *host) {
	index := f.random.IntN(len(f.topology.Sites))
	if replicas := slices.Clone(f.topology.Sites[index].Replicas); h.driver != nil &&
		!slices.Contains(replicas, h.name) && !f.movesNoReplica {
		replicas[f.random.IntN(len(replicas))] = h.name
		f.changeTopology(h, func(topology *config.Topology) { topology.Sites[index].Replicas = replicas })
	}
}

func (f *faultInjector) heal() {
	clear(f.blocked)
	f.lossRate = 0
	for _, h := range f.hosts {
		h.paused, h.diskLatency = false, 0
	}
	f.start(f.hosts...)
}

// runRandomFaults returns a summary that depends on the whole run.
func runRandomFaults(test *testing.T, seed uint64) string {
	return runRandomFaultsWith(test, seed, nil)
}

// runRandomFaultsWith takes a simulation.editOptions.
func runRandomFaultsWith(test *testing.T, seed uint64, editOptions func(*core.Options)) string {
	nodeCount, sites := 3, []config.Site{clustertest.NewSite("north", 0, 1, 2)}
	if seed%3 == 0 {
		nodeCount, sites = 5, append(sites, clustertest.NewSite("south", 3, 2, 1))
	}
	f := &faultInjector{simulation: newSimulation(test, seed, nodeCount, sites...), oldDisks: map[*host][]*vfs.MemFS{}}
	f.editOptions = editOptions
	f.start(f.hosts...)
	for range 50 {
		f.run(time.Duration(f.random.ExpFloat64()*300) * time.Millisecond)
		for _, h := range f.hosts {
			if h.driver != nil {
				f.oldDisks[h] = append(f.oldDisks[h], h.driver.CopyDisk())
			}
		}
		f.hasLostDisk = f.hasLostDisk && !f.isSettled()
		f.inject()
	}
	f.heal()
	f.checker.checkConvergence()
	return fmt.Sprint(f.now, f.sentCount, f.checker.barrierCount, f.checker.getRecord("north").latest)
}

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(3) {
		if first, second := runRandomFaults(t, seed), runRandomFaults(t, seed); first != second {
			t.Errorf("seed %d gave %q and then %q", seed, first, second)
		}
	}
}
