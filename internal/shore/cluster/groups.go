package cluster

import "twinsync.example/twinsync/internal/protocol/topology"

// groupSet is an immutable index of a node's replicas, as of a placement version.
type groupSet struct {
	version uint64
	bySite  map[string]*Group
	// all and sites are sorted by site. sites omits the catalog.
	all, sites []*Group
}

// followTopology updates the connections and the groups. The caller holds the mutex.
func (n *Node) followTopology() {
	previous := n.groups.Load()
	if previous.version == n.core.GetPlacementVersion() {
		return
	}
	for _, node := range n.core.GetTopology().Nodes {
		if node.Name != n.options.Name {
			n.transport.SetPeer(node.Name, node.PeerAddress)
		}
	}
	next := &groupSet{version: n.core.GetPlacementVersion(), bySite: map[string]*Group{}}
	for _, site := range n.core.GetSites() {
		group, machine := previous.bySite[site], n.core.GetStateMachine(site)
		if group == nil || group.machine != machine {
			group = &Group{
				SummaryReader: n.core.GetSummaryReader(site), node: n, site: site, machine: machine,
				gate: n.core.GetOutputGate(site),
			}
		}
		next.bySite[site], next.all = group, append(next.all, group)
		if site != topology.CatalogName {
			next.sites = append(next.sites, group)
		}
	}
	n.groups.Store(next)
}

// GetPlacementVersion returns a number that changes with Groups and, within 100 ms, with GetServingTopology.
func (n *Node) GetPlacementVersion() uint64 { return n.groups.Load().version }

// Group returns this node's replica of site, or nil if it has none.
func (n *Node) Group(site string) *Group { return n.groups.Load().bySite[site] }

// Groups returns this node's replicas of sites, sorted by site. The caller must not modify them.
func (n *Node) Groups() []*Group { return n.groups.Load().sites }

// listGroups is Groups with the catalog.
func (n *Node) listGroups() []*Group { return n.groups.Load().all }
