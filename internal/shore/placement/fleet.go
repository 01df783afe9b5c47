package placement

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

const (
	// A replica is estimated to take replicaCores, and a core for each readingsPerCore a second, reads included.
	replicaCores    = 0.002
	readingsPerCore = 1e6
	// settleDivisor gives, from ControllerOptions.ReplaceAfter, the time for which a twin must have run before replicas
	// are balanced, or have been silent before a move to it is cancelled.
	settleDivisor = 5
)

// twin is a node as the moves leave it.
type twin struct {
	topology.Node
	Presence
	// usage is nil unless the twin runs and has answered.
	usage            *Usage
	replicaCount     int
	cores, usedBytes float64
	// leavingCount counts the replicas that it can still hold, of sites that are placed elsewhere.
	leavingCount int
}

func (t *twin) getLoad(addedCores float64) float64 {
	return (t.cores + addedCores) / float64(max(t.usage.CoreCount, 1))
}

func (t *twin) getDiskUse(addedBytes float64) float64 {
	if t.usage.DiskBytes == 0 {
		return 0
	}
	return (t.usedBytes + addedBytes) / float64(t.usage.DiskBytes)
}

func (t *twin) hasStalled(s *site) bool { return slices.Contains(t.StalledSites, s.Name) }

// addReplicas takes 1 or -1.
func (t *twin) addReplicas(s *site, count int) {
	t.replicaCount += count
	t.cores, t.usedBytes = t.cores+float64(count)*s.cores, t.usedBytes+float64(count)*s.bytes
}

// site is a site as the moves leave it.
type site struct {
	topology.Site
	core.SiteView
	cores, bytes float64
	// isMoving means that it gets no further move now.
	isMoving bool
}

func (s *site) listOthers(replica string) []string {
	return slices.DeleteFunc(slices.Clone(s.Replicas), func(name string) bool { return name == replica })
}

// fleet is the working copy of an Input.
type fleet struct {
	options    topology.ControllerOptions
	settleTime time.Duration
	zones      topology.ZoneLimit
	twins      []*twin
	twinByName map[string]*twin
	// sites holds those that have been created.
	sites []*site
	Decision
}

func newFleet(input *Input) *fleet {
	options := input.Topology.Controller
	f := &fleet{
		options: options, settleTime: options.ReplaceAfter / settleDivisor,
		zones: topology.NewZoneLimit(input.Topology.Nodes), twinByName: map[string]*twin{},
	}
	for _, node := range input.Topology.Nodes {
		t := &twin{Node: node, Presence: input.Presences[node.Name]}
		if usage, found := input.Usages[node.Name]; found && t.IsRunning {
			// What remains is not replicas. Those that are placed here are added below, in their full size.
			t.usage, t.usedBytes = &usage, float64(usage.DiskBytes)-float64(usage.FreeBytes)
			for _, replica := range usage.Sites {
				t.usedBytes -= float64(replica.Bytes)
			}
		}
		f.twins, f.twinByName[node.Name] = append(f.twins, t), t
	}
	for index, placed := range input.Topology.ListStoredSites() {
		s := &site{Site: placed, SiteView: input.Sites[index], cores: replicaCores}
		s.Replicas = slices.Clone(s.Replicas)
		for _, usage := range input.Usages {
			replica := usage.Sites[s.Name]
			s.cores = max(s.cores, replicaCores+replica.ReadingsPerSecond/readingsPerCore)
			s.bytes = max(s.bytes, float64(replica.Bytes))
		}
		for _, name := range s.Replicas {
			f.twinByName[name].addReplicas(s, 1)
		}
		f.countLeavingReplicas(s)
		if len(s.Voters) > 0 {
			f.sites = append(f.sites, s)
			f.findCopies(s)
		}
	}
	return f
}

// countLeavingReplicas counts a site without a known membership for each draining twin, since any can hold it.
func (f *fleet) countLeavingReplicas(s *site) {
	for _, t := range f.twins {
		isHolder := slices.Contains(s.Voters, t.Name) || slices.Contains(s.Holders, t.Name) ||
			len(s.Voters) == 0 && t.IsDraining
		if isHolder && !slices.Contains(s.Replicas, t.Name) {
			t.leavingCount++
		}
	}
}

// findCopies leaves out what cannot advance, so that it takes no turn from other sites.
func (f *fleet) findCopies(s *site) {
	hasWholeCopy := slices.ContainsFunc(s.ReadyVoters, func(name string) bool {
		return !slices.Contains(s.LackingFiles, name)
	})
	for _, name := range s.Replicas {
		isCopying := !slices.Contains(s.Voters, name) || hasWholeCopy && slices.Contains(s.LackingFiles, name)
		if t := f.twinByName[name]; f.options.IsEnabled() && t.hasStalled(s) {
			s.isMoving = true
		} else if isCopying && t.IsRunning && len(s.ReadyVoters) > 0 {
			f.Copies, s.isMoving = append(f.Copies, Copy{s.Name, name}), true
		}
	}
}

func (f *fleet) startMove(s *site, from, to *twin, reason Reason) {
	// The target takes the source's position, and so its share of the leaders.
	s.Replicas[slices.Index(s.Replicas, from.Name)], s.isMoving = to.Name, true
	from.addReplicas(s, -1)
	to.addReplicas(s, 1)
	f.Moves = append(f.Moves, Move{s.Name, from.Name, to.Name, reason})
}

func (f *fleet) addObstacle(s *site, from *twin, text string) {
	index := slices.IndexFunc(f.Obstacles, func(o Obstacle) bool { return o.Twin == from.Name && o.Text == text })
	if index < 0 {
		index, f.Obstacles = len(f.Obstacles), append(f.Obstacles, Obstacle{Twin: from.Name, Text: text})
	}
	f.Obstacles[index].Sites = append(f.Obstacles[index].Sites, s.Name)
}

func (f *fleet) getDecision() Decision {
	for _, s := range f.sites {
		f.Sites = append(f.Sites, s.Site)
	}
	for _, t := range f.twins {
		load := TwinLoad{Node: t.Node, Presence: t.Presence, ReplicaCount: t.replicaCount, LeavingCount: t.leavingCount}
		if load.HasUsage = t.usage != nil; load.HasUsage {
			load.LoadFraction, load.DiskFraction = t.getLoad(0), t.getDiskUse(0)
		}
		f.Twins = append(f.Twins, load)
	}
	return f.Decision
}
