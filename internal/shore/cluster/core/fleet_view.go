package core

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
)

// FleetView is what a node knows of all twins and sites, by its peers' reports.
type FleetView struct {
	// Uptime omits pauses of this process.
	Uptime time.Duration
	// Topology is Node.GetTopology, without the catalog.
	Topology topology.Topology
	// IsOutdated means that a peer has a newer plan or placement.
	IsOutdated bool
	// RunningTwins holds this node, and each that it or one of its peers hears.
	RunningTwins []string
	// Sites is ordered like Topology.ListStoredSites.
	Sites []SiteView
}

// SiteView names twins.
type SiteView struct {
	// Voters is from the newest membership. It is empty until the site has been created.
	Voters []string
	// ReadyVoters holds the voters that have verified their disks and are up to date.
	ReadyVoters []string
	// Holders holds the running twins with data of the site. A former voter keeps it until its successor has all files.
	Holders []string
	// AwaitingCopy holds the twins whose replica has no data, and is not receiving any.
	AwaitingCopy []string
	// LackingFiles holds the twins whose replica lacks sealed files.
	LackingFiles []string
	// UnreachedTwins holds the running ones that some gateway with devices does not reach, although it reaches another.
	UnreachedTwins []string
}

// GetFleetView takes time in proportion to the sites and the nodes.
func (n *Node) GetFleetView(now time.Duration) FleetView {
	n.now = now
	view := FleetView{Uptime: n.uptime, Topology: n.topology.WithoutCatalog()}
	view.IsOutdated = slices.ContainsFunc(n.peers, func(p *peer) bool {
		return n.isHeard(p) && !p.isForeign && n.hasNewerTopology(p)
	})
	for _, node := range n.topology.Nodes {
		if node.Name == n.options.Name || n.isHeard(n.findPeer(node.Name)) ||
			slices.ContainsFunc(n.peers, func(p *peer) bool { return n.isHeardBy(node.Name, p.name) }) {
			view.RunningTwins = append(view.RunningTwins, node.Name)
		}
	}
	for _, site := range view.Topology.ListStoredSites() {
		view.Sites = append(view.Sites, n.getSiteView(site.Name))
	}
	return view
}

func (n *Node) getSiteView(site string) (view SiteView) {
	voters := n.findNewestMembership(site).GetAllVoters()
	for _, voter := range voters {
		if name := n.getNodeName(voter); !slices.Contains(view.Voters, name) {
			view.Voters = append(view.Voters, name)
		}
	}
	var gateways []string
	for _, node := range n.topology.Nodes {
		report, _ := n.findNodeReport(node.Name, site)
		for _, gateway := range report.gateways {
			if gateway.HasDevices && !slices.Contains(gateways, gateway.Name) {
				gateways = append(gateways, gateway.Name)
			}
		}
		if report.has(flagReadyVoter) && slices.Contains(voters, report.memberID) {
			view.ReadyVoters = append(view.ReadyVoters, node.Name)
		}
		if report.last.Index > 0 {
			view.Holders = append(view.Holders, node.Name)
		}
		if report.has(flagAwaitsCopy) {
			view.AwaitingCopy = append(view.AwaitingCopy, node.Name)
		}
		if report.has(flagLacksFiles) {
			view.LackingFiles = append(view.LackingFiles, node.Name)
		}
	}
	if len(gateways) == 0 {
		return view
	}
	for _, path := range n.GetRedundancy(n.now, site).BrokenPaths {
		if slices.Contains(gateways, path.Source) {
			view.UnreachedTwins = append(view.UnreachedTwins, path.Twin)
		}
	}
	return view
}
