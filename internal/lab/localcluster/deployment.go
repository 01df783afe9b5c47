package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

// The subdirectories of the data directory. Each node's own data is in a directory with its name,
// so wiping it keeps the node's credential and configuration.
const (
	credentialsDirectory = "credentials"
	configDirectory      = "config"
	logsDirectory        = "logs"
	// runDirectory holds what is valid for one run only.
	runDirectory = "run"
)

const (
	gatewayCount = 2
	// deviceSyncsPerSecond limits the syncs of all simulated devices together. Real devices have a
	// disk each; here their syncs would queue ahead of the replicas'. A killed process loses
	// nothing by it, because each row is written before the write returns.
	deviceSyncsPerSecond = 100
)

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.DataDirectory}, elements...)...)
}

// deployment writes the credentials and configuration files of a cluster's nodes.
type deployment struct {
	*Cluster
	authority *pki.Authority
	// linkEndpoints holds, for each link, each twin's address on the site's side of it.
	linkEndpoints    [][]config.Endpoint
	gatewayAddresses []string
	modelPaths       []string
	errs             []error
}

// deploy reserves the addresses and defines every node. Nothing runs yet.
func (c *Cluster) deploy() error {
	d := &deployment{Cluster: c}
	d.modelPaths = d.writeModels()
	prepareTwins := d.addTwins
	if c.options.Deployment != "" {
		prepareTwins = d.findTwins
	}
	twins, err := prepareTwins()
	if err != nil {
		return err
	}
	d.addLinks(twins)
	d.addGateways()
	d.addDeviceHosts()
	d.addNetwork()
	return errors.Join(c.ports.err, errors.Join(d.errs...), os.MkdirAll(c.getPath(logsDirectory), 0o700))
}

// loadAuthority keeps the authority of an earlier run in the same data directory.
func loadAuthority(path string) (*pki.Authority, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		authority, text, err := pki.NewAuthority()
		if err != nil {
			return nil, err
		}
		return authority, atomicfile.Write(path, text)
	}
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthority(text)
}

func (d *deployment) getCredentialDirectory(role pki.Role) string {
	return d.getPath(credentialsDirectory, string(role))
}

// issueCredential writes a new credential and returns its path. Every run issues them again, so
// they need no sync.
func (d *deployment) issueCredential(name pki.Name) string {
	path := filepath.Join(d.getCredentialDirectory(name.Role), name.Node+".pem")
	text, err := d.authority.Issue(name, "127.0.0.1", "localhost")
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err == nil {
		err = os.WriteFile(path, text, 0o600)
	}
	d.errs = append(d.errs, err)
	return path
}

func (c *Cluster) getConfigPath(name string) string { return c.getPath(configDirectory, name+".yaml") }

// addNode saves file as the node's configuration. Every node gets a data directory, even one that
// stores nothing, so that faults and scripts can treat all nodes alike.
func (d *deployment) addNode(name, role, subcommand string, file any) *node {
	added := &node{
		name:          name,
		role:          role,
		command:       []string{d.options.Executable, subcommand, "--config", d.getConfigPath(name)},
		dataDirectory: d.getPath(name),
		logPath:       d.getPath(logsDirectory, name+".log"),
		onChange:      d.handleChange,
		deviceNames:   []string{d.Workload.Devices[0].Name},
	}
	d.nodes = append(d.nodes, added)
	d.errs = append(d.errs, config.Save(d.getConfigPath(name), file), os.MkdirAll(added.dataDirectory, 0o700))
	return added
}

func (d *deployment) addTwins() (_ []config.Node, err error) {
	if d.authority, err = loadAuthority(d.getPath(credentialsDirectory, "authority.pem")); err != nil {
		return nil, err
	}
	// A later run in the same data directory has other addresses, so it needs a higher generation.
	topology := config.Topology{Generation: uint64(time.Now().UnixMilli()), Sites: []config.Site{{Name: d.Site}}}
	for _, described := range d.scenario.ListTwins() {
		twin := config.Node{
			Name: described.Name, Zone: described.Zone, APIAddress: d.ports.reserveAPI(),
			PeerAddress: d.ports.reserveRandom(), LinkAddress: d.ports.reserveRandom(),
		}
		topology.Nodes = append(topology.Nodes, twin)
		topology.Sites[0].Replicas = append(topology.Sites[0].Replicas, twin.Name)
		d.APIURLs = append(d.APIURLs, twin.GetAPIURL())
		twin.APIAddress = d.routeAddress(clients, pathEnd{workload.TwinNode, twin.Name}, twin.APIAddress)
		d.ReaderURLs = append(d.ReaderURLs, twin.GetAPIURL())
	}
	var token config.Token
	token, d.Token = config.NewToken("demo", config.RoleAdmin, nil)
	var planned config.PlannedNodes
	for index := range gatewayCount {
		planned.Gateways = append(planned.Gateways, getGatewayName(index))
	}
	for _, twin := range topology.Nodes {
		d.addNode(twin.Name, RoleTwin, "twin", config.Twin{
			Credential:    d.issueCredential(pki.Name{Role: pki.RoleTwin, Node: twin.Name}),
			DataDirectory: d.getPath(twin.Name),
			Topology:      d.routeTopology(twin.Name, topology),
			Tokens:        []config.Token{token},
			Planned:       map[string]config.PlannedNodes{d.Site: planned},
			InitialModels: d.modelPaths,
			DemoURL:       d.options.ControlURL,
		})
	}
	return topology.Nodes, nil
}

func (d *deployment) addDeviceHosts() {
	for _, hosted := range d.Workload.Devices {
		d.issueCredential(pki.Name{Role: pki.RoleDevice, Site: d.Site, Node: hosted.Name})
	}
	syncInterval := cmp.Or(d.options.DeviceSyncInterval,
		max(device.DefaultSyncInterval, time.Duration(len(d.Workload.Devices))*time.Second/deviceSyncsPerSecond))
	for index, deviceIndexes := range partitionDevices(d.Workload, d.options.DevicesPerProcess) {
		name := fmt.Sprintf("devices-%d", index+1)
		host := d.addNode(name, RoleDevice, devicehost.CommandName, devicehost.Config{
			Workload:            d.options.Workload,
			Devices:             deviceIndexes,
			Gateways:            d.routeGateways(name),
			PathCount:           d.getPathCount(),
			UsesAllCores:        d.usesLookAhead(),
			SyncInterval:        syncInterval,
			CredentialDirectory: d.getCredentialDirectory(pki.RoleDevice),
			DataDirectory:       d.getPath(name),
			RunDirectory:        d.getPath(runDirectory),
		})
		host.deviceIndexes, host.deviceNames = deviceIndexes, nil
		for _, deviceIndex := range deviceIndexes {
			host.deviceNames = append(host.deviceNames, d.Workload.Devices[deviceIndex].Name)
			d.errs = append(d.errs, d.cacheModel(deviceIndex, d.getPath(name)))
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
