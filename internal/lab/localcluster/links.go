package localcluster

import (
	"context"
	"errors"
	"math"
	"runtime"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

// LinkNames holds the name of each element of workload.Scenario.ListLinksAt.
var LinkNames = [...]string{"primary", "backup"}

const (
	// maxDevicesPerCore is how many devices one core carries, with all nodes, at one frame per row.
	maxDevicesPerCore = 200
	// maxFleetSessionCount keeps the sockets that redials leave in the links of 1,000 sites within the ephemeral ports.
	maxFleetSessionCount = 5
	// backupBudgetMB makes the backup link a metered one, whose budget no run exhausts.
	backupBudgetMB = 1e6
)

// addLinks adds one link emulator for each link of the scenario.
func (d *siteDeployment) addLinks(twins []config.Node) {
	initial := d.site.scenario
	initial.Events = nil
	for index, conditions := range initial.ListLinksAt(0) {
		file := linkemu.Config{
			ControlAddress: d.ports.reserveRandom(), Link: conditions, Seed: d.site.Options.Seed + uint64(index),
		}
		if d.site.canShareHosts(RoleLink) {
			file.MaxSessionCount = maxFleetSessionCount
		}
		var endpoints []config.Endpoint
		for _, twin := range twins {
			route := linkemu.Route{Listen: d.ports.reserveRandom(), Target: twin.LinkAddress}
			file.Routes = append(file.Routes, route)
			endpoints = append(endpoints, config.Endpoint{Name: twin.Name, Address: route.Listen})
		}
		d.linkEndpoints = append(d.linkEndpoints, endpoints)
		d.site.Links = append(d.site.Links, linkemu.Client{Address: file.ControlAddress})
		d.addSiteNode([...]string{"link", "link-backup"}[index], RoleLink, "link", file, d.getTrafficLoad())
	}
}

// getTrafficLoad returns the share of a shared host that the site's link takes, or both of its gateways.
func (d *siteDeployment) getTrafficLoad() float64 {
	return float64(len(d.site.Workload.Devices)) / maxHostedGatewayDevices
}

var gatewayNames = []string{"gateway-1", "gateway-2"}

func (d *siteDeployment) addGateways() {
	scenario := &d.site.scenario
	for _, name := range gatewayNames {
		file := config.Gateway{
			// The plan of Options.Deployment does not know the link emulator.
			Origin:     config.Origin{Standalone: true},
			Credential: d.issueSiteCredential(pki.RoleGateway, name),
			Listen:     d.ports.reserveRandom(),
			Replicas:   d.routeEndpoints(name, d.linkEndpoints[0]),
			BatchRows:  len(d.site.Workload.Devices) > maxDevicesPerCore*runtime.NumCPU(),
		}
		file.Links = []config.Link{
			{Name: LinkNames[0], RateKbps: getHighestKbps(scenario, 0), MinDelay: scenario.Link.GetMinDelay()},
		}
		if backup := scenario.BackupLink; backup != nil {
			addresses := map[string]string{}
			for _, endpoint := range d.routeEndpoints(name, d.linkEndpoints[1]) {
				addresses[endpoint.Name] = endpoint.Address
			}
			file.Links = append(file.Links, config.Link{
				Name: LinkNames[1], RateKbps: getHighestKbps(scenario, 1), TwinAddresses: addresses,
				MonthlyBudgetMB: backupBudgetMB, MinDelay: backup.GetMinDelay(),
			})
		}
		d.gatewayAddresses = append(d.gatewayAddresses, file.Listen)
		d.addSiteNode(name, RoleGateway, "gateway", file, d.getTrafficLoad()/2)
	}
}

// getHighestKbps returns a link's clear-sky rate, which is what an operator configures.
func getHighestKbps(scenario *workload.Scenario, linkIndex int) int {
	const beforeStart = -time.Second
	highest := scenario.ListLinksAt(beforeStart)[linkIndex].RateKbps
	for _, event := range scenario.Events {
		highest = max(highest, scenario.ListLinksAt(event.AtS.Duration())[linkIndex].RateKbps)
	}
	return int(math.Ceil(highest))
}

func (s *Site) setLinks(ctx context.Context, links []linkemu.Conditions) (err error) {
	for index, conditions := range links {
		err = errors.Join(err, s.Links[index].SetConditions(ctx, conditions))
	}
	return err
}

// raiseGatewayRates restarts the gateways whose primary link is configured for less than rateKbps, with that rate.
// It leaves those in a shared host as they are.
func (s *Site) raiseGatewayRates(rateKbps float64) error {
	return runOnNodes(selectNodes(s.nodes, RoleGateway), func(n *node) error {
		var file config.Gateway
		if err := config.Load(s.cluster.getConfigPath(n.name), &file); err != nil {
			return err
		}
		configured := &file.Links[0].RateKbps
		if float64(*configured) >= rateKbps {
			return nil
		}
		*configured = int(math.Ceil(rateKbps))
		if err := config.Save(s.cluster.getConfigPath(n.name), file); err != nil {
			return err
		}
		return n.terminate(true)
	})
}
