package topology

import (
	"slices"
	"time"
)

// ControllerOptions configure the controller that moves replicas.
type ControllerOptions struct {
	// MaxMoves limits the replicas that are being copied at once.
	MaxMoves int `yaml:"max_moves"`
	// ReplaceAfter is the silence after which a twin's replicas move to other twins.
	ReplaceAfter time.Duration `yaml:"replace_after"`
}

// IsEnabled reports whether the controller places the replicas.
func (o ControllerOptions) IsEnabled() bool { return o.MaxMoves > 0 }

// Placement is where the controller has put the sites. The catalog commits it.
type Placement struct {
	// Version rises with each change. Nodes follow the highest that they have seen.
	Version uint64
	Sites   []Site
}

// HasSpareNode reports whether a replica has anywhere to move.
func (t *Topology) HasSpareNode() bool { return len(t.Nodes) > ReplicaCount }

// Resolve returns t with the replicas of t.Placement for each site that it has. The plan's replicas replace a node that
// has left the plan. It never changes t.Nodes, because only an operator declares a disk lost.
func (t Topology) Resolve() Topology {
	if !t.Controller.IsEnabled() || len(t.Placement.Sites) == 0 {
		return t
	}
	placed, zones := map[string][]string{}, NewZoneLimit(t.Nodes)
	for _, site := range t.Placement.Sites {
		placed[site.Name] = site.Replicas
	}
	t.Sites, t.RemovedSites = slices.Clone(t.Sites), slices.Clone(t.RemovedSites)
	for _, sites := range [][]Site{t.Sites, t.RemovedSites} {
		for index, planned := range sites {
			site := Site{Name: planned.Name, Replicas: t.replaceRemovedNodes(placed[planned.Name], planned, zones)}
			if t.validateSite(site) == nil {
				sites[index] = site
			}
		}
	}
	return t
}

func (t *Topology) replaceRemovedNodes(replicas []string, planned Site, zones ZoneLimit) []string {
	for index, name := range replicas {
		if _, isListed := t.FindNode(name); isListed {
			continue
		}
		replicas = slices.Clone(replicas)
		// The first candidate that the zones allow wins, or else the first.
		hasAllowed := false
		for _, candidate := range slices.Backward(planned.Replicas) {
			others := slices.Delete(slices.Clone(replicas), index, index+1)
			isAllowed := zones.AllowsReplica(others, candidate)
			if isAllowed || !hasAllowed && !slices.Contains(others, candidate) {
				replicas[index], hasAllowed = candidate, isAllowed
			}
		}
	}
	return replicas
}
