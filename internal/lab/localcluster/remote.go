package localcluster

import (
	"fmt"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
)

// findTwins takes the authority, the token and the addresses from Options.Deployment, and returns
// the twins that host the site. A gateway reaches a later host directly, without the link emulator.
func (d *deployment) findTwins() ([]config.Node, error) {
	directory := d.options.Deployment
	involvesTwins := func(event workload.Event) bool {
		return event.TargetsReplica() || event.SwapEnds().TargetsReplica()
	}
	if slices.ContainsFunc(d.scenario.Events, involvesTwins) || d.scenario.ZoneRoundTripMs > 0 {
		return nil, fmt.Errorf("the scenario has zones or a fault of a replica, but the twins of %s are not this "+
			"command's processes", directory)
	}
	authority, topology, err := deploy.Load(directory)
	if err != nil {
		return nil, err
	}
	site, found := topology.FindSite(d.Site)
	if !found {
		return nil, fmt.Errorf("the deployment in %s has no site %q", directory, d.Site)
	}
	var hosts []config.Node
	for _, twin := range topology.Nodes {
		isHost := slices.Contains(site.Replicas, twin.Name)
		if isHost {
			hosts = append(hosts, twin)
		}
		if isHost || d.options.ReadsAnyNode {
			d.APIURLs = append(d.APIURLs, twin.GetAPIURL())
		}
	}
	options, err := client.Discovery{
		URLs: d.APIURLs, TokenFile: filepath.Join(directory, "admin.token"), CAFile: filepath.Join(directory, "ca.pem"),
	}.FindOptions()
	d.authority, d.ReaderURLs = authority, d.APIURLs
	d.Token = options.Token
	d.TLSConfig = options.TLSConfig
	return hosts, err
}
