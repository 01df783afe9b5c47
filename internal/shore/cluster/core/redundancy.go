package core

import (
	"slices"
	"time"
)

// Gateway is a gateway that exchanges datagrams with a node.
type Gateway struct {
	Name       string
	HasDevices bool
}

// BrokenPath names a gateway that reaches some of its site's twins, but not Twin.
type BrokenPath struct{ Gateway, Twin string }

// Redundancy says what a site lacks, by the reports of all nodes.
type Redundancy struct {
	// MissingTwins holds the site's twins whose replica is not known to be a ready voter.
	MissingTwins []string
	// BrokenPaths leaves out the twins that do not report, and the gateways that reach none.
	BrokenPaths []BrokenPath
	// HasSinglePath means that a gateway with devices reaches exactly one twin.
	HasSinglePath bool
}

// ToleratesStop reports whether the site keeps its quorum and its gateways if any one twin stops or loses its disk.
func (r Redundancy) ToleratesStop() bool { return len(r.MissingTwins) == 0 && !r.HasSinglePath }

// SetGateways replaces the gateways that reach this node, by site. The caller does not modify bySite afterwards.
func (n *Node) SetGateways(bySite map[string][]Gateway) { n.gateways = bySite }

// GetRedundancy describes site, which need not have a replica on this node.
func (n *Node) GetRedundancy(now time.Duration, site string) (result Redundancy) {
	n.now = now
	placement, _ := n.topology.FindStoredSite(site)
	var reportingTwins, gatewayNames []string
	reachedTwins, hasDevices := map[string][]string{}, map[string]bool{}
	for _, twin := range placement.Replicas {
		report, isRecent := n.findNodeReport(twin, site)
		if !report.has(flagReadyVoter) {
			result.MissingTwins = append(result.MissingTwins, twin)
		}
		if isRecent {
			reportingTwins = append(reportingTwins, twin)
		}
		for _, gateway := range report.gateways {
			gatewayNames = append(gatewayNames, gateway.Name)
			reachedTwins[gateway.Name] = append(reachedTwins[gateway.Name], twin)
			hasDevices[gateway.Name] = hasDevices[gateway.Name] || gateway.HasDevices
		}
	}
	slices.Sort(gatewayNames)
	for _, gateway := range slices.Compact(gatewayNames) {
		result.HasSinglePath = result.HasSinglePath || hasDevices[gateway] && len(reachedTwins[gateway]) == 1
		for _, twin := range reportingTwins {
			if !slices.Contains(reachedTwins[gateway], twin) {
				result.BrokenPaths = append(result.BrokenPaths, BrokenPath{gateway, twin})
			}
		}
	}
	return result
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
