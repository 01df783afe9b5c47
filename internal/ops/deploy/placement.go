package deploy

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
)

// PlaceReplicas gives each site three of nodes, so that replica counts differ by at most one.
// It keeps as much of previous as that allows, because a move copies a site's history.
// A site's first replica is its preferred leader. It requires at least three nodes.
func PlaceReplicas(siteNames, nodes []string, previous []config.Site) []config.Site {
	replicaCounts := map[string]int{}
	sites := make([]config.Site, len(siteNames))
	for index, name := range siteNames {
		sites[index].Name = name
		old, _ := (&config.Topology{Sites: previous}).FindSite(name)
		for _, node := range old.Replicas {
			if slices.Contains(nodes, node) {
				sites[index].Replicas = append(sites[index].Replicas, node)
				replicaCounts[node]++
			}
		}
	}
	for index := range sites {
		for site := &sites[index]; len(site.Replicas) < config.ReplicaCount; {
			candidates := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
				return slices.Contains(site.Replicas, node)
			})
			node := slices.MinFunc(candidates, compareCounts(replicaCounts))
			site.Replicas = append(site.Replicas, node)
			replicaCounts[node]++
		}
	}
	balanceReplicas(sites, nodes, replicaCounts)
	balanceLeaders(sites)
	return sites
}

func compareCounts(counts map[string]int) func(a, b string) int {
	return func(a, b string) int { return cmp.Compare(counts[a], counts[b]) }
}

// balanceReplicas moves replicas from the most to the least loaded node. Such a replica always
// exists, since the former holds more sites than the latter. Moves are spread over the sites.
func balanceReplicas(sites []config.Site, nodes []string, counts map[string]int) {
	for index := 0; ; index = (index + 1) % len(sites) {
		source, target := slices.MaxFunc(nodes, compareCounts(counts)), slices.MinFunc(nodes, compareCounts(counts))
		if counts[source]-counts[target] <= 1 {
			return
		}
		replicas := sites[index].Replicas
		if position := slices.Index(replicas, source); position >= 0 && !slices.Contains(replicas, target) {
			replicas[position] = target
			counts[source]--
			counts[target]++
		}
	}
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
func placeSites(plannedNames, nodes []string, previous *config.Topology) (planned, removed []config.Site) {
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
