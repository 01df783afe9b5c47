package localcluster

import (
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/lab/workload"
)

// HostCommandName is the subcommand of demo that runs several nodes of one role. Its arguments are the role and
// the nodes' configuration files.
const HostCommandName = "host-nodes"

// maxUnsharedSiteCount is the size up to which a fleet has one process per node.
const maxUnsharedSiteCount = 8

// HarnessGCPercent lets a large fleet fit one machine. The harness's heaps are cheap to mark.
const HarnessGCPercent = 30

// hostGCPercents holds GOGC by role. Only the devices' heaps are large, and a gateway's many stacks are slow to scan.
var hostGCPercents = map[string]int{RoleDevice: HarnessGCPercent, RoleGateway: 300, RoleLink: 100}

// What one shared host carries. Each limit takes about a third of its threads.
const (
	sharedHostThreadCount   = 2
	maxHostedNodeCount      = 50
	maxHostedReadingsPerS   = 200_000
	maxHostedGatewayDevices = 2000
)

// sharedHost is a process that runs the nodes of several sites.
type sharedHost struct {
	*node
	// load is the share of the limits that its nodes take.
	load float64
}

// canShareHosts reports whether the site's nodes of role may be in one process with others. Those that an event
// targets have their own, so that every fault is a real signal.
func (s *Site) canShareHosts(role string) bool {
	kinds := map[string]workload.NodeKind{RoleGateway: workload.GatewayNode, RoleDevice: workload.DeviceNode}
	kind, canBeTarget := kinds[role]
	return len(s.cluster.Fleet.Sites) > maxUnsharedSiteCount &&
		!slices.ContainsFunc(s.scenario.Events, func(event workload.Event) bool {
			return canBeTarget && (event.GetTargetKind() == kind || event.SwapEnds().GetTargetKind() == kind)
		})
}

// addToSharedHost runs the node with the configuration at configPath, which takes the share load of a host.
func (d *deployment) addToSharedHost(role, configPath string, load float64) {
	load = max(load, 1.0/maxHostedNodeCount)
	host := d.openHosts[role]
	if host == nil || host.load+load > 1 {
		name := fmt.Sprintf("hosts/%s-%d", role, len(d.listNodes(role))+1)
		host = &sharedHost{node: d.addProcess(name, role, "demo", HostCommandName, role)}
		host.threadCount, d.openHosts[role] = sharedHostThreadCount, host
		// A shrunk stack grows again at its goroutine's next frame.
		host.environment = []string{fmt.Sprint("GOGC=", hostGCPercents[role]), "GODEBUG=gcshrinkstackoff=1"}
	}
	host.command, host.load = append(host.command, configPath), host.load+load
}
