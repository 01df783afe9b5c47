package shore

import (
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
)

// getExpectedRevision returns the revision of the backup that the site of group was restored from, unless no twin can
// supply that one. A lower revision must not replace its alarm rules while the catalog's twin has yet to start.
func (n *Node) getExpectedRevision(group *cluster.Group) uint64 {
	if number := getMachine(group).Twin.GetRestoredRevision(); number > n.installed.lostNumber.Load() {
		return number
	}
	return 0
}

// lacksRestoredRevision reports whether a site's backup has a revision, and so revocations, that the node's directory
// has missed, and that it has yet to get from the restored catalog.
func (n *Node) lacksRestoredRevision() bool {
	own := n.follower.GetRevision()
	if installed := n.installed.settings.Load(); installed != nil && n.isProvisional() {
		if own = installed.GetRevision(); n.installed.conflict.Load() != nil {
			return false
		}
	}
	return own != nil && slices.ContainsFunc(n.Cluster.Groups(), func(group *cluster.Group) bool {
		if getMachine(group).Twin.GetConfig().IsCommitted() {
			return false
		}
		expected := n.getExpectedRevision(group)
		return expected > own.Number || n.isProvisional() && expected != own.Number && !own.IsDescendedFrom(expected)
	})
}

// findLostRevision asks the twins about the highest result of getExpectedRevision, while a site waits for that.
func (n *Node) findLostRevision(ctx context.Context) {
	var expectedNumber uint64
	for _, group := range n.Cluster.Groups() {
		if !getMachine(group).Twin.GetConfig().IsCommitted() {
			expectedNumber = max(expectedNumber, n.getExpectedRevision(group))
		}
	}
	if n.isProvisional() || expectedNumber <= n.inForce.Load().Topology.Generation {
		return
	}
	twins := n.Cluster.GetTopology().Nodes
	answers := n.askWitnesses(ctx, twins)
	if len(answers) < len(twins) &&
		!slices.ContainsFunc(answers, func(answer witnessAnswer) bool { return answer.IsCatalogCurrent }) {
		return
	}
	if number := catalog.FindNewest(listWitnesses(answers)); number > n.follower.GetRevision().GetNumber() {
		// The backup can be of a deployment with another authority.
		if _, err := n.fetchConflict(ctx, number, answers); !errors.Is(err, errUnverifiedRevision) {
			return
		}
	}
	n.installed.lostNumber.Store(expectedNumber)
}
