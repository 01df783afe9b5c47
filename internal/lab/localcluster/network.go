package localcluster

import (
	"slices"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/netemu"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
)

// pathEnd is one end of a network path.
type pathEnd struct {
	kind workload.NodeKind
	name string
}

var clients = pathEnd{workload.ClientNode, workload.TargetClients}

const networkThreadCount = 4

// network controls the network emulator, which runs only if the scenario changes a path.
type network struct {
	routes   []netemu.Route
	emulator *node

	mutex sync.Mutex
	paths faults.Paths
	// applied holds both directions of each pair of nodes that has a route, as the emulator has them.
	applied []netemu.Path
}

// routeAddress returns the address at which from reaches the given address of to. That is a new route of the
// network emulator if scenario delays the path, or impairs paths between such nodes.
func (d *deployment) routeAddress(scenario *workload.Scenario, from, to pathEnd, address string) string {
	route := netemu.Route{From: from.name, To: to.name, Target: address}
	isImpaired := scenario.ImpairsPaths(from.kind, to.kind)
	if !isImpaired {
		delayMs := d.network.paths.GetConditions(scenario, from.name, to.name).DelayMs
		route.FixedDelay = time.Duration(delayMs * float64(time.Millisecond))
	}
	if from == to || !isImpaired && route.FixedDelay == 0 {
		return address
	}
	route.Listen = d.ports.reserveRandom()
	d.network.routes = append(d.network.routes, route)
	for _, path := range []netemu.Path{{From: from.name, To: to.name}, {From: to.name, To: from.name}} {
		path.Conditions = d.network.paths.GetConditions(scenario, path.From, path.To)
		if !slices.Contains(d.network.applied, path) {
			d.network.applied = append(d.network.applied, path)
		}
	}
	return route.Listen
}

// routeTopology returns the topology with the addresses at which the named twin reaches the others. Twins pass on only
// a higher generation, so each keeps its own.
func (d *deployment) routeTopology(twinName string) config.Topology {
	topology := d.topology
	topology.Nodes = slices.Clone(topology.Nodes)
	for index := range topology.Nodes {
		other := &topology.Nodes[index]
		from, to := pathEnd{workload.TwinNode, twinName}, pathEnd{workload.TwinNode, other.Name}
		other.PeerAddress = d.routeAddress(&d.Fleet.Scenario, from, to, other.PeerAddress)
		other.APIAddress = d.routeAddress(&d.Fleet.Scenario, from, to, other.APIAddress)
	}
	return topology
}

// routeEndpoints returns the addresses at which the named gateway reaches one link.
func (d *siteDeployment) routeEndpoints(gatewayName string, endpoints []config.Endpoint) []config.Endpoint {
	endpoints = slices.Clone(endpoints)
	for index, endpoint := range endpoints {
		endpoints[index].Address = d.routeAddress(&d.site.scenario,
			pathEnd{workload.GatewayNode, d.site.qualifyName(gatewayName)},
			pathEnd{workload.TwinNode, endpoint.Name}, endpoint.Address)
	}
	return endpoints
}

// routeGateways returns the addresses at which the named device host reaches the gateways.
func (d *siteDeployment) routeGateways(hostName string) (addresses []string) {
	for index, address := range d.gatewayAddresses {
		addresses = append(addresses, d.routeAddress(&d.site.scenario,
			pathEnd{workload.DeviceNode, d.site.qualifyName(hostName)},
			pathEnd{workload.GatewayNode, d.site.qualifyName(gatewayNames[index])}, address))
	}
	return addresses
}

// addNetwork follows the last call of routeAddress.
func (d *deployment) addNetwork() {
	if len(d.network.routes) > 0 {
		d.network.emulator = d.addNode("network", RoleNetwork, netemu.CommandName,
			netemu.Config{Routes: d.network.routes, Paths: d.network.applied, Seed: d.options.Workload.Seed})
		d.network.emulator.threadCount = networkThreadCount
	}
}

// ChangePaths implements faults.Site.
func (c *Cluster) ChangePaths(change func(*faults.Paths)) error {
	n := &c.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.paths)
	for index := range n.applied {
		path := &n.applied[index]
		conditions := n.paths.GetConditions(&c.Fleet.Scenario, path.From, path.To)
		if conditions != path.Conditions {
			path.Conditions = conditions
			n.emulator.sendFault(supervise.Fault{Action: supervise.SetPath, Path: *path})
		}
	}
	return nil
}
