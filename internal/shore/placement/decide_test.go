package placement

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var seedCount = flag.Uint64("seeds", 24, "the number of seeds of TestRandomFleets")

var smallSite = SiteUsage{Bytes: gigabyte, ReadingsPerSecond: 10_000}

func (m *model) expectObstacle(twin, text string) {
	m.t.Helper()
	if !slices.ContainsFunc(m.decision.Obstacles, func(obstacle Obstacle) bool {
		return obstacle.Twin == twin && strings.Contains(obstacle.Text, text)
	}) {
		m.t.Errorf("the obstacles are %+v, expected %q on %s", m.decision.Obstacles, text, twin)
	}
}

func TestLoadCountsMoreThanTheNumberOfReplicas(t *testing.T) {
	m := newModel(t, 1, "a", "b", "c", "a")
	m.addSites(1, SiteUsage{Bytes: gigabyte, ReadingsPerSecond: 480_000}, "t0", "t1", "t2")
	m.addSites(40, smallSite, "t0", "t1", "t2")
	m.run(2 * time.Hour)
	expect.Equal(t, "replicas", m.listReplicaCounts(), []int{40, 41, 41, 1})
	expect.Equal(t, "moves", m.moveCount, 1)
}

func TestLargerTwinTakesMoreLoad(t *testing.T) {
	m := newModel(t, 1, "a", "b", "c", "a")
	m.hardware["t3"] = Usage{CoreCount: 24, DiskBytes: 1000 * gigabyte}
	m.addSites(40, smallSite, "t0", "t1", "t2")
	m.run(2 * time.Hour)
	expect.Equal(t, "replicas", m.listReplicaCounts(), []int{11, 40, 40, 29})
}

func TestFullDiskIsRelievedAndNotRefilled(t *testing.T) {
	m := newModel(t, 1, "a", "b", "c", "a")
	m.hardware["t0"] = Usage{CoreCount: 64, DiskBytes: 100 * gigabyte}
	m.addSites(9, SiteUsage{Bytes: 10 * gigabyte}, "t0", "t1", "t2")
	m.run(2 * time.Hour)
	expect.Equal(t, "replicas", m.listReplicaCounts(), []int{8, 9, 9, 1})
	expect.Equal(t, "moves", m.moveCount, 1)
}

func TestEquallyFullDisksDoNotStopBalancing(t *testing.T) {
	m := newModel(t, 1, "a", "b", "c", "a")
	m.addSites(1, SiteUsage{Bytes: 800 * gigabyte}, "t0", "t1", "t2")
	m.addSites(1, SiteUsage{Bytes: 800 * gigabyte}, "t3", "t1", "t2")
	m.addSites(10, SiteUsage{ReadingsPerSecond: 10_000}, "t0", "t1", "t2")
	m.run(2 * time.Hour)
	expect.Equal(t, "replicas", m.listReplicaCounts(), []int{6, 12, 12, 6})
}

func TestTwinIsReplacedOnlyOnceItStaysLost(t *testing.T) {
	m := newModel(t, 1, "a", "b", "c", "a")
	m.addSites(10, smallSite, "t0", "t1", "t2")
	m.addSites(10, smallSite, "t3", "t1", "t2")
	for range 3 {
		m.stop("t0")
		m.run(replaceAfter - stepLength)
		clear(m.silentSince)
		m.run(stepLength)
	}
	expect.Equal(t, "moves after short silences", m.moveCount, 0)
	m.stop("t0")
	m.run(time.Hour)
	expect.Equal(t, "replicas", m.listReplicaCounts(), []int{0, 20, 20, 20})
}

func TestOutageOfAZoneMovesNothing(t *testing.T) {
	for text, zones := range map[string][]string{
		"can be an outage": {"a", "b", "c", "a", "d", "d"}, "no other twin runs in a zone": {"a", "b", "c", "b", "c"},
	} {
		m := newModel(t, 1, zones...)
		m.addSites(12, smallSite, "t0", "t1", "t2")
		m.run(5 * time.Hour)
		for _, node := range m.topology.Nodes {
			if node.Zone == "a" {
				m.stop(node.Name)
			}
		}
		m.moveCount = 0
		m.run(24 * time.Hour)
		expect.Equal(t, "moves", m.moveCount, 0)
		m.expectObstacle("t0", text)
	}
}

func TestSurvivorTakesNoMoreThanItsLimits(t *testing.T) {
	for text, usage := range map[string]SiteUsage{
		"60% of the cores of t3": {ReadingsPerSecond: 480_000}, "95% of the disk of t3": {Bytes: 100 * gigabyte},
	} {
		m := newModel(t, 1, "a", "b", "c", "a")
		m.addSites(6, usage, "t0", "t1", "t2")
		m.addSites(6, usage, "t3", "t1", "t2")
		m.stop("t0")
		m.run(time.Hour)
		expect.Equal(t, "replicas", m.listReplicaCounts(), []int{3, 12, 12, 9})
		m.expectObstacle("t0", text)
	}
}

func TestMoveToASilentTwinIsCancelled(t *testing.T) {
	m := newModel(t, 1, "", "", "", "")
	m.addSites(1, smallSite, "t0", "t1", "t2")
	m.topology.Sites[0].Replicas[1] = "t3"
	m.stop("t3")
	m.run(replaceAfter / 3)
	expect.Equal(t, "replicas", m.topology.Sites[0].Replicas, []string{"t0", "t1", "t2"})
}

func TestSiteKeepsReplicasThatItsGatewaysReach(t *testing.T) {
	m := newModel(t, 1, "", "", "", "", "", "")
	m.unreachedTwins = []string{"t3", "t4", "t5"}
	m.addSites(12, smallSite, "t0", "t1", "t2")
	countReached := func() int {
		counts := m.listReplicaCounts()
		return counts[0] + counts[1] + counts[2]
	}
	m.run(3 * time.Hour)
	expect.Equal(t, "reached replicas after balancing", countReached(), 2*12)
	for index := range 3 {
		m.topology.Nodes[index].IsDraining = true
	}
	m.run(3 * time.Hour)
	expect.Equal(t, "reached replicas after a drain", countReached(), 12)
	m.expectObstacle("t0", "a gateway does not reach")
}

func newRandomModel(t *testing.T, seed uint64) *model {
	layouts := [][]string{
		{"", "", "", ""}, {"", "", "", "", "", "", ""}, {"a", "b", "c", "a"}, {"a", "b", "c", "a", "b", "c"},
		{"a", "b", "c", "d", "e"}, {"a", "a", "b", "b", "b"},
	}
	m := newModel(t, seed, layouts[seed%uint64(len(layouts))]...)
	m.topology.Controller.MaxMoves = 1 + m.random.IntN(6)
	for _, node := range m.topology.Nodes {
		m.hardware[node.Name] = Usage{CoreCount: 4 << m.random.IntN(3), DiskBytes: (500 * gigabyte) << m.random.IntN(3)}
	}
	for range 1 + m.random.IntN(40) {
		var replicas []string
		for _, index := range m.random.Perm(len(m.topology.Nodes))[:topology.ReplicaCount] {
			replicas = append(replicas, m.topology.Nodes[index].Name)
		}
		size := m.random.ExpFloat64() * m.random.ExpFloat64()
		m.addSites(1, SiteUsage{Bytes: uint64(size * 15 * gigabyte), ReadingsPerSecond: size * 60_000}, replicas...)
	}
	return m
}

// After random faults, every rule has held, and a healthy fleet comes to rest where no rule asks for a move.
func TestRandomFleets(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newRandomModel(t, seed)
			for range 30 {
				switch node := &m.topology.Nodes[m.random.IntN(len(m.topology.Nodes))]; m.random.IntN(6) {
				case 0, 1:
					m.stop(node.Name)
				case 2:
					for index := range m.topology.Nodes {
						m.topology.Nodes[index].IsDraining = false
					}
					node.IsDraining = m.random.IntN(2) == 0
				case 3:
					delete(m.silentSince, node.Name)
				default:
					clear(m.silentSince)
				}
				m.run(time.Duration(m.random.ExpFloat64() * float64(replaceAfter)))
			}
			clear(m.silentSince)
			m.run(8 * time.Hour)
			m.moveCount = 0
			m.run(time.Hour)
			expect.Equal(t, "moves at rest", m.moveCount, 0)
			zones := topology.NewZoneLimit(m.topology.Nodes)
			for index, site := range m.sites {
				for position, name := range site.voters {
					node, _ := m.topology.FindNode(name)
					isExplained := slices.ContainsFunc(m.decision.Obstacles, func(obstacle Obstacle) bool {
						return slices.Contains(obstacle.Sites, m.topology.Sites[index].Name)
					})
					if (node.IsDraining || !zones.AllowsReplica(site.voters[:position], name)) && !isExplained {
						t.Errorf("site %d stays on %v", index, site.voters)
					}
				}
			}
		})
	}
}

func TestRateOutlastsAnOutageAndARestore(t *testing.T) {
	var meter RateMeter
	meter.Observe(500, 1000)
	expect.Equal(t, "rate", meter.Observe(30_500, 31_000), 1000)
	expect.Equal(t, "after a restore", meter.Observe(0, 61_000), 1000)
	expect.Equal(t, "after a silent day", meter.Observe(0, 61_000+rateHalfLife.Milliseconds()), 500)
}

// BenchmarkDecide measures a fleet at rest, which the catalog's leader examines every second.
func BenchmarkDecide(b *testing.B) {
	m := newModel(b, 1, "a", "b", "c", "a", "b", "c")
	m.addSites(500, smallSite, "t0", "t1", "t2")
	m.addSites(500, smallSite, "t3", "t4", "t5")
	m.run(replaceAfter)
	for input := m.getInput(); b.Loop(); {
		Decide(input)
	}
}

func TestDrainingTwinCountsTheReplicasThatItStillHolds(t *testing.T) {
	m := newModel(t, 1, "", "", "", "")
	m.topology.Controller, m.topology.Nodes[0].IsDraining = topology.ControllerOptions{}, true
	m.addSites(4, SiteUsage{}, "t1", "t2", "t3")
	input := m.getInput()
	// It votes for the first site, and has the files of the second. No twin that runs knows the third.
	input.Sites[0].Voters = []string{"t0", "t1", "t2"}
	input.Sites[1].Holders, input.Sites[2].Voters = []string{"t0"}, nil
	var counts []int
	for _, twin := range Decide(input).Twins {
		counts = append(counts, twin.LeavingCount)
	}
	expect.Equal(t, "leaving replicas", counts, []int{3, 0, 0, 0})
}

func TestStalledCopyTriesEachOtherTargetOnce(t *testing.T) {
	m := newModel(t, 1, "", "", "", "", "")
	m.addSites(1, smallSite, "t0", "t1", "t2")
	m.topology.Sites[0].Replicas[2] = "t3"
	m.stop("t2")
	var moves []Move
	for ; m.uptime < 5*stallTimeout; m.uptime += time.Second {
		input := &Input{FleetView: core.FleetView{Uptime: m.uptime, Topology: m.topology}, Usages: map[string]Usage{}}
		for _, name := range []string{"t0", "t1", "t3", "t4"} {
			input.RunningTwins, input.Usages[name] = append(input.RunningTwins, name), m.getUsage(name)
		}
		input.Sites = []core.SiteView{{
			Voters: []string{"t0", "t1", "t2"}, ReadyVoters: []string{"t0", "t1"},
			AwaitingCopy: m.topology.Sites[0].Replicas[2:],
		}}
		input.Presences = m.tracker.Observe(&input.FleetView)
		m.decision = Decide(input)
		m.topology.Sites, moves = m.decision.Sites, append(moves, m.decision.Moves...)
		if m.uptime < stallTimeout {
			expect.Equal(t, "copies before the timeout", m.decision.Copies, []Copy{{"s0", "t3"}})
		}
	}
	expect.Equal(t, "moves", moves, []Move{{"s0", "t3", "t4", ReasonStalled}})
	expect.Equal(t, "copies that take a turn", len(m.decision.Copies), 0)
	m.expectObstacle("t4", "the copy does not advance")
}
