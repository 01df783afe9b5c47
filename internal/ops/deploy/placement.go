package deploy

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/topology"
)

// PlaceReplicas gives each site three of nodes, in as many zones as possible, and then makes the replica counts as
// equal as the zones allow. It keeps as much of previous as that allows, because a move copies a site's history.
// A site's first replica is its preferred leader. It requires at least three nodes.
func PlaceReplicas(siteNames []string, nodes []config.Node, previous []config.Site) []config.Site {
	zones, replicaCounts := topology.NewZoneLimit(nodes), map[string]int{}
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	sites := make([]config.Site, len(siteNames))
	for index, name := range siteNames {
		sites[index].Name = name
		old, _ := (&config.Topology{Sites: previous}).FindSite(name)
		for _, node := range old.Replicas {
			if zones.AllowsReplica(sites[index].Replicas, node) {
				sites[index].Replicas = append(sites[index].Replicas, node)
				replicaCounts[node]++
			}
		}
	}
	for index := range sites {
		for site := &sites[index]; len(site.Replicas) < config.ReplicaCount; {
			candidates := slices.DeleteFunc(slices.Clone(names), func(node string) bool {
				return !zones.AllowsReplica(site.Replicas, node)
			})
			node := slices.MinFunc(candidates, compareCounts(replicaCounts))
			site.Replicas = append(site.Replicas, node)
			replicaCounts[node]++
		}
		keepFirstReplica(&sites[index], previous)
	}
	for index, isMoved := 0, true; isMoved; {
		index, isMoved = moveReplica(sites, index, names, zones, replicaCounts)
	}
	balanceLeaders(sites)
	return sites
}

// keepFirstReplica puts a new replica first if the first one has left. After the replacement of a twin, `restore` then
// loads each site once, although the other twins still have the former revision.
func keepFirstReplica(site *config.Site, previous []config.Site) {
	old, found := (&config.Topology{Sites: previous}).FindSite(site.Name)
	if last := len(site.Replicas) - 1; found && !slices.Contains(site.Replicas, old.Replicas[0]) {
		site.Replicas = slices.Concat(site.Replicas[last:], site.Replicas[:last])
	}
}

func compareCounts(counts map[string]int) func(a, b string) int {
	return func(a, b string) int { return cmp.Compare(counts[a], counts[b]) }
}

// moveReplica moves one replica from the most loaded node that can give one to the least loaded node that can take it,
// if their counts differ by more than one. It searches sites from startIndex on, so that moves are spread over them.
func moveReplica(
	sites []config.Site, startIndex int, nodes []string, zones topology.ZoneLimit, counts map[string]int,
) (nextIndex int, isMoved bool) {
	sources := slices.SortedStableFunc(slices.Values(nodes), func(a, b string) int { return counts[b] - counts[a] })
	for _, target := range slices.SortedStableFunc(slices.Values(nodes), compareCounts(counts)) {
		for _, source := range sources {
			for offset := 0; offset < len(sites) && counts[source]-counts[target] > 1; offset++ {
				index := (startIndex + offset) % len(sites)
				replicas := sites[index].Replicas
				position := slices.Index(replicas, source)
				if position >= 0 &&
					zones.AllowsReplica(slices.Delete(slices.Clone(replicas), position, position+1), target) {
					replicas[position] = target
					counts[source]--
					counts[target]++
					return index + 1, true
				}
			}
		}
	}
	return 0, false
}

// balanceLeaders reorders replicas until no leader leads two sites more than one of its followers.
func balanceLeaders(sites []config.Site) {
	counts := map[string]int{}
	for _, site := range sites {
		counts[site.Replicas[0]]++
	}
	for changed := true; changed; {
		changed = false
		for _, site := range sites {
			leader, candidate := site.Replicas[0], slices.MinFunc(site.Replicas, compareCounts(counts))
			if counts[leader]-counts[candidate] > 1 {
				site.Replicas[slices.Index(site.Replicas, candidate)], site.Replicas[0] = leader, candidate
				counts[leader]--
				counts[candidate]++
				changed = true
			}
		}
	}
}

// placeSites places the planned sites, and the other sites of previous, whose data is kept.
func placeSites(
	plannedNames []string, nodes []config.Node, previous *config.Topology,
) (planned, removed []config.Site) {
	names, stored := slices.Clone(plannedNames), previous.ListStoredSites()
	for _, site := range stored {
		if !slices.Contains(names, site.Name) {
			names = append(names, site.Name)
		}
	}
	sites := PlaceReplicas(names, nodes, stored)
	return slices.Clip(sites[:len(plannedNames)]), append(removed, sites[len(plannedNames):]...)
}

// listFormerReplicas returns the next FormerReplicas for sites, among nodes. Apply cannot tell when a move has ended.
func (s *state) listFormerReplicas(sites []config.Site, nodes []string) map[string][]string {
	result := map[string][]string{}
	for _, site := range sites {
		previous, _ := s.Topology.FindStoredSite(site.Name)
		for _, node := range slices.Concat(s.FormerReplicas[site.Name], previous.Replicas) {
			if slices.Contains(nodes, node) && !slices.Contains(site.Replicas, node) {
				result[site.Name] = append(result[site.Name], node)
			}
		}
	}
	return result
}
