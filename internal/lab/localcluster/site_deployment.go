package localcluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

// deviceSyncsPerSecond limits the syncs of all simulated devices together. Real devices have a
// disk each; here their syncs would queue ahead of the replicas'. A killed process loses
// nothing by it, because each row is written before the write returns.
const deviceSyncsPerSecond = 100

// savedSpoolBytes limits the saved rows that all simulated devices together keep, so that a long run fits one disk.
const savedSpoolBytes int64 = 5 << 30

// siteDeployment is the part of a deployment for one site.
type siteDeployment struct {
	*deployment
	site *Site
	// linkEndpoints holds, for each link, each twin's address on the site's side of it.
	linkEndpoints    [][]config.Endpoint
	gatewayAddresses []string
}

// addSite gives the site's gateways the twins that host it now. They reach a later host directly, without the link
// emulator.
func (d *deployment) addSite(site *Site) error {
	placed, found := d.topology.FindSite(site.Name)
	if !found {
		return fmt.Errorf("the deployment in %s has no site %q", d.options.Deployment, site.Name)
	}
	site.Twins = d.selectTwins(placed.Replicas)
	if d.options.ReadsAnyNode {
		site.Twins = d.Twins
	}
	s := &siteDeployment{deployment: d, site: site}
	s.addLinks(slices.DeleteFunc(slices.Clone(d.topology.Nodes), func(twin config.Node) bool {
		return !slices.Contains(placed.Replicas, twin.Name)
	}))
	s.addGateways()
	s.addDeviceHosts()
	return nil
}

// addSiteNode is addNode for one of the site's nodes. It returns nil if the node is in a shared host, of which it
// takes the share load.
func (d *siteDeployment) addSiteNode(name, role, subcommand string, file any, load float64) *node {
	name = d.site.qualifyName(name)
	if d.site.canShareHosts(role) {
		d.addToSharedHost(role, d.saveConfig(name, file), load)
		return nil
	}
	added := d.addNode(name, role, subcommand, file)
	d.site.nodes = append(d.site.nodes, added)
	return added
}

func (d *siteDeployment) getCredentialDirectory(role pki.Role) string {
	return d.getPath(credentialsDirectory, d.site.qualifyName(string(role)))
}

func (d *siteDeployment) issueSiteCredential(role pki.Role, nodeName string) string {
	return d.issueCredential(d.getCredentialDirectory(role), pki.Name{Role: role, Site: d.site.Name, Node: nodeName})
}

func (d *siteDeployment) addDeviceHosts() {
	w := d.site.Workload
	syncInterval := cmp.Or(d.options.DeviceSyncInterval,
		max(device.DefaultSyncInterval, time.Duration(d.deviceCount)*time.Second/deviceSyncsPerSecond))
	partitions := partitionDevices(w, cmp.Or(d.options.DevicesPerProcess, defaultDevicesPerProcess))
	for index, deviceIndexes := range partitions {
		name := fmt.Sprintf("devices-%d", index+1)
		directory := d.getPath(d.site.qualifyName(name))
		var deviceNames []string
		readingRate := 0.0
		for _, deviceIndex := range deviceIndexes {
			hosted := &w.Devices[deviceIndex]
			deviceNames, readingRate = append(deviceNames, hosted.Name), readingRate+hosted.GetReadingRate()
			d.issueSiteCredential(pki.RoleDevice, hosted.Name)
			d.errs = append(d.errs, d.site.cacheModel(deviceIndex, directory))
		}
		load := max(readingRate/maxHostedReadingsPerS,
			float64(len(deviceIndexes))/float64(cmp.Or(d.options.DevicesPerProcess, defaultDevicesPerSharedHost)))
		host := d.addSiteNode(name, RoleDevice, devicehost.CommandName, devicehost.Config{
			Workload:            d.site.Options,
			Devices:             deviceIndexes,
			Gateways:            d.routeGateways(name),
			PathCount:           d.getPathCount(),
			UsesAllCores:        d.usesLookAhead(),
			SyncInterval:        syncInterval,
			SavedSpoolBytes:     savedSpoolBytes / int64(d.deviceCount),
			CredentialDirectory: d.getCredentialDirectory(pki.RoleDevice),
			DataDirectory:       directory,
			RunDirectory:        d.getPath(runDirectory),
			LedgerDirectory:     d.site.getLedgerDirectory(),
		}, load)
		if host != nil {
			host.deviceIndexes, host.deviceNames = deviceIndexes, deviceNames
		}
	}
}

// partitionDevices assigns devices to processes. Devices share a process only if the same events
// target them, so that every device fault is a real signal to whole processes.
func partitionDevices(w *workload.Workload, devicesPerProcess int) [][]int {
	signatures := make([]string, len(w.Devices))
	for eventIndex, event := range w.Scenario.Events {
		for _, end := range []*workload.Event{&event, event.SwapEnds()} {
			for _, deviceIndex := range end.SelectDevices(w.Devices) {
				signatures[deviceIndex] += fmt.Sprint(eventIndex, " ")
			}
		}
	}
	var processes [][]int
	open := map[string]int{}
	for deviceIndex, signature := range signatures {
		index, exists := open[signature]
		if !exists || len(processes[index]) == devicesPerProcess {
			index, open[signature] = len(processes), len(processes)
			processes = append(processes, nil)
		}
		processes[index] = append(processes[index], deviceIndex)
	}
	return processes
}
