package localcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/deploy"
)

func involvesTwins(event workload.Event) bool {
	return event.TargetsReplica() || event.SwapEnds().TargetsReplica()
}

// markExternalEvent records an event that the operator of Options.Deployment must cause, so that it starts a phase.
func (c *Cluster) markExternalEvent(ctx context.Context, event workload.Event) {
	if c.SleepUntil(ctx, event.AtS.Duration()) {
		c.newFaultSite(ctx, &event).RecordEvent(&event, nil)
	}
}

// findTwins takes the authority, the token and the addresses from Options.Deployment.
func (d *deployment) findTwins() (err error) {
	directory, scenario := d.options.Deployment, &d.Fleet.Scenario
	if d.Fleet.IsSingleSite && (slices.ContainsFunc(scenario.Events, involvesTwins) || scenario.ZoneRoundTripMs > 0) {
		return fmt.Errorf("the scenario has zones or a fault of a replica, but the twins of %s are not this "+
			"command's processes", directory)
	}
	if d.authority, d.topology, err = deploy.Load(directory); err != nil {
		return err
	}
	var urls []string
	for _, twin := range d.topology.Nodes {
		urls = append(urls, twin.GetAPIURL())
	}
	options, err := client.Discovery{
		URLs: urls, TokenFile: filepath.Join(directory, "admin.token"), CAFile: filepath.Join(directory, "ca.pem"),
	}.FindOptions()
	d.Token, d.TLSConfig = options.Token, options.TLSConfig
	d.createHTTPClient()
	for index, twin := range d.topology.Nodes {
		d.addTwin(d.HTTP, twin.Name, urls[index], urls[index])
	}
	return err
}
