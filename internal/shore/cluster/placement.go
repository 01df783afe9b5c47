package cluster

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// GetFleetView is core.Node.GetFleetView.
func (n *Node) GetFleetView() core.FleetView {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.GetFleetView(clock.Now())
}

// SetPlacement is core.Node.SetPlacement.
func (n *Node) SetPlacement(placement topology.Placement) {
	n.run(func(time.Duration) {
		n.core.SetPlacement(placement)
		n.followTopology()
	})
}

// GetDiskBytes returns the size of the data directory's file system without its reserved blocks, and what is available.
func (n *Node) GetDiskBytes() (totalBytes, freeBytes uint64, _ error) {
	usage, err := n.options.FS.GetDiskUsage(n.options.DataDirectory)
	return usage.UsedBytes + usage.AvailBytes, usage.AvailBytes, err
}

// EstimateBytes is storage.Disk.EstimateSiteBytes. It must not run beside Node.Close.
func (g *Group) EstimateBytes() (uint64, error) { return g.node.disk.EstimateSiteBytes(g.site) }
