package shore

import (
	"math"
	"slices"
)

// updateNewestRevision runs every directoryInterval, so that a refused request takes no lock of the cluster.
func (n *Node) updateNewestRevision() {
	newest := max(n.getCatalogState().GetHead().Number, n.Cluster.GetNewestGeneration())
	if n.Cluster.IsCutOff() {
		newest = math.MaxUint64
	}
	n.newestRevision.Store(newest)
}

// mayBeOutdated is api.Options.MayBeOutdated. No revision makes a revoked token valid.
func (n *Node) mayBeOutdated(tokenHash string) bool {
	number := n.follower.GetState().Number
	return number > 0 && number < n.newestRevision.Load() && !slices.Contains(n.credential.ListRevoked(), tokenHash)
}
