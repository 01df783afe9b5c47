package shore

import (
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster"
)

// reportGateways tells the peers which gateways reach this node.
func (n *Node) reportGateways() {
	bySite := map[string][]cluster.Gateway{}
	for _, gateway := range n.link.ListConnectedGateways() {
		bySite[gateway.Site] = append(bySite[gateway.Site],
			cluster.Gateway{Name: gateway.Node, HasDevices: gateway.HasDevices, IsVerified: gateway.IsVerified})
	}
	n.Cluster.SetGateways(bySite)
}

// toleratesStop reports whether every site of the deployment, also a removed one, and the catalog survive the stop of
// any one twin.
func (n *Node) toleratesStop() bool {
	return !n.awaitsRevision() && len(n.link.ListStalledGateways("")) == 0 &&
		!slices.ContainsFunc(new(n.Cluster.GetTopology().WithCatalog()).ListStoredSites(), func(site config.Site) bool {
			return !n.Cluster.GetRedundancy(site.Name).ToleratesStop()
		})
}
