package core

import (
	"maps"
	"slices"
	"time"
)

// Gateway is a gateway that exchanges datagrams with a node.
type Gateway struct {
	Name       string
	HasDevices bool
	// IsVerified is false while the connection is too new for its loss to be known. Such a path is not broken, but no
	// stop may rely on it.
	IsVerified bool
}

// BrokenPath names a gateway or a twin that reaches some node, but not Twin.
type BrokenPath struct{ Source, Twin string }

// Redundancy says what a site lacks, by the reports of all nodes.
type Redundancy struct {
	// MissingTwins holds the site's twins that are down, or whose replica is no ready voter or lacks sealed files.
	MissingTwins []string
	// BrokenPaths leaves out the twins that do not report, and the gateways that reach none.
	BrokenPaths []BrokenPath
	// HasSinglePath means that a gateway with devices reaches some twin but has fewer than two verified paths, or that
	// two twins do not reach each other.
	HasSinglePath bool
	// isIncomplete means that a running twin's report is unknown.
	isIncomplete bool
}

// ToleratesStop reports whether the site keeps its quorum and its gateways if any one twin stops or loses its disk.
func (r Redundancy) ToleratesStop() bool {
	return len(r.MissingTwins) == 0 && !r.HasSinglePath && !r.isIncomplete
}

// SetGateways replaces the gateways that reach this node, by site. The caller does not modify bySite afterwards.
func (n *Node) SetGateways(bySite map[string][]Gateway) {
	for _, gateways := range []map[string][]Gateway{n.gateways, bySite} {
		for site := range gateways {
			if r := n.findReplica(site); r != nil && !slices.Equal(n.gateways[site], bySite[site]) {
				r.wake()
			}
		}
	}
	n.gateways = bySite
}

// GetRedundancy describes site, which need not have a replica on this node.
func (n *Node) GetRedundancy(now time.Duration, site string) (result Redundancy) {
	n.now = now
	reports := map[string]report{}
	var reportingTwins, runningTwins []string
	for _, twin := range n.placements[site].replicas {
		report, isRecent := n.findNodeReport(twin, site)
		if isRecent {
			reports[twin], reportingTwins = report, append(reportingTwins, twin)
		}
		isHeardByPeer := slices.ContainsFunc(n.peers, func(p *peer) bool { return n.isHeardBy(twin, p.name) })
		if isRecent || isHeardByPeer {
			runningTwins = append(runningTwins, twin)
		}
		// One that only a peer hears is named by its broken path.
		if (!report.has(flagReadyVoter) || report.has(flagLacksFiles)) && (isRecent || !isHeardByPeer) {
			result.MissingTwins = append(result.MissingTwins, twin)
		}
	}
	result.addGatewayPaths(reportingTwins, reports)
	for _, source := range runningTwins {
		for _, twin := range reportingTwins {
			if source != twin && !n.isHeardBy(source, twin) {
				result.BrokenPaths = append(result.BrokenPaths, BrokenPath{source, twin})
				result.HasSinglePath = true
			}
		}
	}
	// A node outside the site can lack a twin's report although no path within the site is broken.
	result.isIncomplete = len(reportingTwins) < len(runningTwins)
	return result
}

func (r *Redundancy) addGatewayPaths(twins []string, reports map[string]report) {
	reachedTwins, hasDevices, verifiedCounts := map[string][]string{}, map[string]bool{}, map[string]int{}
	for _, twin := range twins {
		for _, gateway := range reports[twin].gateways {
			reachedTwins[gateway.Name] = append(reachedTwins[gateway.Name], twin)
			hasDevices[gateway.Name] = hasDevices[gateway.Name] || gateway.HasDevices
			if gateway.IsVerified {
				verifiedCounts[gateway.Name]++
			}
		}
	}
	for _, gateway := range slices.Sorted(maps.Keys(reachedTwins)) {
		r.HasSinglePath = r.HasSinglePath || hasDevices[gateway] && verifiedCounts[gateway] < 2
		for _, twin := range twins {
			if !slices.Contains(reachedTwins[gateway], twin) {
				r.BrokenPaths = append(r.BrokenPaths, BrokenPath{gateway, twin})
			}
		}
	}
}

// isHeardBy reports whether the node called receiver, which may be this one, is known to get the reports of source.
func (n *Node) isHeardBy(source, receiver string) bool {
	if receiver == n.options.Name {
		return n.isHeard(n.findPeer(source))
	}
	p := n.findPeer(receiver)
	return n.isHeard(p) && p.state.getDelay(source) != noAnswer
}

// findNodeReport returns the report on site of the node called name, which may be this one.
func (n *Node) findNodeReport(name, site string) (_ report, isRecent bool) {
	if name != n.options.Name {
		return n.findRecentReport(n.findPeer(name), site)
	}
	if r := n.findReplica(site); r != nil {
		return r.getReport(), true
	}
	return report{}, true
}
