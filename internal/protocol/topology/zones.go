package topology

import "slices"

// ZoneLimit limits how many of a site's replicas one zone holds.
type ZoneLimit struct {
	zoneByNode      map[string]string
	maxReplicaCount int
}

// NewZoneLimit spreads a site over as many zones as the nodes that are not draining have.
func NewZoneLimit(nodes []Node) ZoneLimit {
	zoneByNode, zones := map[string]string{}, map[string]bool{}
	for _, node := range nodes {
		if zoneByNode[node.Name] = node.Zone; !node.IsDraining {
			zones[node.Zone] = true
		}
	}
	zoneCount := max(len(zones), 1)
	return ZoneLimit{zoneByNode, (ReplicaCount + zoneCount - 1) / zoneCount}
}

// CountReplicas returns how many of replicas are in zone.
func (l ZoneLimit) CountReplicas(replicas []string, zone string) (count int) {
	for _, node := range replicas {
		if nodeZone, isListed := l.zoneByNode[node]; isListed && nodeZone == zone {
			count++
		}
	}
	return count
}

// AllowsReplica reports whether a site on replicas can have another replica on node.
func (l ZoneLimit) AllowsReplica(replicas []string, node string) bool {
	zone, isListed := l.zoneByNode[node]
	return isListed && !slices.Contains(replicas, node) && l.CountReplicas(replicas, zone) < l.maxReplicaCount
}
