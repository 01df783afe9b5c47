package shore

import (
	"context"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/twin"
)

// removalInterval is the time until a removal that was lost, or that a restore undid, is proposed again.
const removalInterval = 500 * time.Millisecond

// removedDevices holds the names of each site's removed devices and the retention, as of one topology generation.
type removedDevices struct {
	topology  config.Topology
	bySite    map[string][]string
	retention time.Duration
}

func (n *Node) setRemovedDevices(settings config.Twin) {
	n.removed.Store(&removedDevices{
		topology: settings.Topology, bySite: settings.RemovedDevices, retention: settings.Retention,
	})
}

// proposeRemovals brings the removed devices of the node's configuration into each site's log.
func (n *Node) proposeRemovals(ctx context.Context) {
	for ticks := time.Tick(removalInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		removed := n.removed.Load()
		for site, group := range n.directory.Load().groups {
			// A peer can have brought a newer topology than this node's configuration has.
			if _, isPlanned := removed.topology.FindSite(site); !isPlanned {
				continue
			}
			removal := twin.Removal{
				Generation: removed.topology.Generation, Devices: removed.bySite[site],
				RetentionMs: removed.retention.Milliseconds(),
			}
			// After a rollback any generation is accepted, so an outdated configuration would undo a later one.
			inForce := getMachine(group).Twin.GetRemovalGeneration()
			if group.Status().Ready && inForce < removal.Generation &&
				(inForce > 0 || removal.Generation >= n.Cluster.GetTopology().Generation) {
				group.Propose(removal.Append([]byte{kindRemoval}))
			}
		}
	}
}
