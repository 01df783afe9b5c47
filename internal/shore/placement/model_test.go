package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

const (
	replaceAfter = 15 * time.Minute
	stepLength   = time.Minute
	gigabyte     = 1 << 30
)

// modelSite is a site whose leader does what the placement says.
type modelSite struct {
	SiteUsage
	voters []string
}

// model is a fleet in steps of a minute. It checks every move against the safety rules.
type model struct {
	t        testing.TB
	random   *rand.Rand
	uptime   time.Duration
	topology topology.Topology
	sites    []*modelSite
	hardware map[string]Usage
	// silentSince holds the twins that are down.
	silentSince map[string]time.Duration
	// unreachedTwins holds those that no gateway reaches.
	unreachedTwins []string
	tracker        PresenceTracker
	decision       Decision
	moveCount      int
}

// newModel has a twin of 8 cores and 1,000 GB for each of zones.
func newModel(t testing.TB, seed uint64, zones ...string) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), hardware: map[string]Usage{},
		silentSince: map[string]time.Duration{},
	}
	m.topology.Controller = topology.ControllerOptions{MaxMoves: 4, ReplaceAfter: replaceAfter}
	for index, zone := range zones {
		name := fmt.Sprint("t", index)
		m.topology.Nodes = append(m.topology.Nodes, topology.Node{Name: name, Zone: zone})
		m.hardware[name] = Usage{CoreCount: 8, DiskBytes: 1000 * gigabyte}
	}
	return m
}

func (m *model) addSites(count int, usage SiteUsage, replicas ...string) {
	for range count {
		site := topology.Site{Name: fmt.Sprint("s", len(m.sites)), Replicas: slices.Clone(replicas)}
		m.topology.Sites = append(m.topology.Sites, site)
		m.sites = append(m.sites, &modelSite{usage, slices.Clone(replicas)})
	}
}

func (m *model) isSilent(name string) bool {
	_, isSilent := m.silentSince[name]
	return isSilent
}

func (m *model) stop(names ...string) {
	for _, name := range names {
		if !m.isSilent(name) {
			m.silentSince[name] = m.uptime
		}
	}
}

// listReadyVoters returns none without a quorum.
func (m *model) listReadyVoters(site *modelSite) []string {
	if running := slices.DeleteFunc(slices.Clone(site.voters), m.isSilent); len(running) >= 2 {
		return running
	}
	return nil
}

func (m *model) getUsage(name string) Usage {
	usage := m.hardware[name]
	usage.FreeBytes, usage.Sites = usage.DiskBytes, map[string]SiteUsage{}
	for index, site := range m.sites {
		if slices.Contains(site.voters, name) {
			usage.Sites[m.topology.Sites[index].Name] = site.SiteUsage
			usage.FreeBytes -= min(site.Bytes, usage.FreeBytes)
		}
	}
	return usage
}

func (m *model) getInput() *Input {
	input := &Input{FleetView: core.FleetView{Uptime: m.uptime, Topology: m.topology}, Usages: map[string]Usage{}}
	for _, node := range m.topology.Nodes {
		if !m.isSilent(node.Name) {
			input.RunningTwins, input.Usages[node.Name] = append(input.RunningTwins, node.Name), m.getUsage(node.Name)
		}
	}
	for _, site := range m.sites {
		input.Sites = append(input.Sites, core.SiteView{
			Voters: site.voters, ReadyVoters: m.listReadyVoters(site), UnreachedTwins: m.unreachedTwins,
		})
	}
	input.Presences = m.tracker.Observe(&input.FleetView)
	return input
}

func (m *model) run(duration time.Duration) {
	m.t.Helper()
	for end := m.uptime + duration; m.uptime < end; m.uptime += stepLength {
		input := m.getInput()
		m.decision = Decide(input)
		if again := Decide(input); !reflect.DeepEqual(again, m.decision) {
			m.t.Fatalf("one input gave %+v and then %+v", m.decision, again)
		}
		m.checkMoves()
		m.topology.Sites, m.moveCount = m.decision.Sites, m.moveCount+len(m.decision.Moves)
		m.advanceCopies()
	}
}

// findLearner returns the index of a running replica that the site's quorum is copying to, or -1.
func (m *model) findLearner(site *modelSite, replicas []string) int {
	return slices.IndexFunc(replicas, func(name string) bool {
		return !slices.Contains(site.voters, name) && !m.isSilent(name) && m.listReadyVoters(site) != nil
	})
}

func (m *model) advanceCopies() {
	for index, site := range m.sites {
		replicas := m.topology.Sites[index].Replicas
		if learner := m.findLearner(site, replicas); learner >= 0 && m.random.IntN(2) == 0 {
			obsolete := slices.IndexFunc(site.voters, func(name string) bool {
				return !slices.Contains(replicas, name)
			})
			site.voters = append(slices.Delete(slices.Clone(site.voters), obsolete, obsolete+1), replicas[learner])
		}
	}
}

func (m *model) checkMoves() {
	m.t.Helper()
	copyCount, startedCount, silentHolders := 0, 0, map[string]bool{}
	for index, site := range m.decision.Sites {
		if m.findLearner(m.sites[index], site.Replicas) >= 0 {
			copyCount++
		}
		for _, name := range site.Replicas {
			if node, _ := m.topology.FindNode(name); m.isSilent(name) && !node.IsDraining {
				silentHolders[name] = true
			}
		}
	}
	for _, move := range m.decision.Moves {
		if move.Reason != ReasonCancelled {
			startedCount++
		}
		if problem := m.findProblem(move, silentHolders); problem != "" {
			m.t.Fatalf("at %v, %+v %s", m.uptime, move, problem)
		}
	}
	if startedCount > 0 && copyCount > m.topology.Controller.MaxMoves {
		m.t.Fatalf("at %v, %d sites are being copied after %+v", m.uptime, copyCount, m.decision.Moves)
	}
}

// findProblem takes the silent twins that still hold replicas after the moves.
func (m *model) findProblem(move Move, silentHolders map[string]bool) string {
	index := slices.IndexFunc(m.topology.Sites, func(site topology.Site) bool { return site.Name == move.Site })
	before, after := m.topology.Sites[index].Replicas, m.decision.Sites[index].Replicas
	kept := slices.DeleteFunc(slices.Clone(after), func(name string) bool { return name == move.To })
	ready := m.listReadyVoters(m.sites[index])
	from, _ := m.topology.FindNode(move.From)
	to, _ := m.topology.FindNode(move.To)
	target := m.decision.Twins[slices.IndexFunc(m.decision.Twins, func(t TwinLoad) bool { return t.Name == move.To })]
	otherSilentCount := len(silentHolders)
	if silentHolders[move.From] {
		otherSilentCount--
	}
	switch {
	case len(kept) != 2 || slices.ContainsFunc(kept, func(name string) bool { return !slices.Contains(before, name) }):
		return "changes more than one replica"
	case m.isSilent(move.To):
		return "has a silent target"
	case move.Reason == ReasonCancelled && !slices.Contains(ready, move.To):
		return "returns to a twin that is no ready voter"
	case move.Reason == ReasonCancelled:
	case slices.ContainsFunc(kept, func(name string) bool { return !slices.Contains(ready, name) }):
		return "lacks a quorum of ready voters"
	case to.IsDraining || !topology.NewZoneLimit(m.topology.Nodes).AllowsReplica(kept, move.To):
		return "has a target that drains, or whose zone has its share"
	case target.DiskFraction > maxDiskUse:
		return "fills its target's disk"
	case from.IsDraining:
	case otherSilentCount > 0:
		return "copies during an outage"
	case m.isSilent(move.From) && m.uptime-m.silentSince[move.From] < replaceAfter:
		return "replaces a twin too early"
	case m.isSilent(move.From) && target.LoadFraction > maxLoad:
		return "overloads a survivor"
	}
	return ""
}

func (m *model) listReplicaCounts() (counts []int) {
	for _, node := range m.topology.Nodes {
		counts = append(counts, len(m.getUsage(node.Name).Sites))
	}
	return counts
}
