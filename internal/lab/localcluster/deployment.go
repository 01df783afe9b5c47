package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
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

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(append([]string{c.DataDirectory}, elements...)...)
}

// deployment writes the credentials and configuration files of a cluster's nodes.
type deployment struct {
	*Cluster
	authority *pki.Authority
	topology  config.Topology
	// deviceCount is that of all sites.
	deviceCount int
	modelPaths  []string
	// openHosts holds, by role, the shared host that takes the next node.
	openHosts map[string]*sharedHost
	errs      []error
}

// deploy reserves the addresses and defines every node. Nothing runs yet.
func (c *Cluster) deploy() error {
	d := &deployment{Cluster: c, openHosts: map[string]*sharedHost{}}
	d.deviceCount, _ = c.Fleet.CountDevices()
	d.modelPaths = d.writeModels()
	prepareTwins := d.addTwins
	if c.options.Deployment != "" {
		prepareTwins = d.findTwins
	}
	if err := prepareTwins(); err != nil {
		return err
	}
	for _, site := range c.Sites {
		if err := d.addSite(site); err != nil {
			return err
		}
	}
	d.addNetwork()
	return errors.Join(c.ports.err, errors.Join(d.errs...))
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

// issueCredential writes a new credential to directory and returns its path. Every run issues them again, so
// they need no sync.
func (d *deployment) issueCredential(directory string, name pki.Name) string {
	path := filepath.Join(directory, name.Node+".pem")
	text, err := d.authority.Issue(name, "127.0.0.1", "localhost")
	if err = errors.Join(err, os.MkdirAll(directory, 0o700)); err == nil {
		err = os.WriteFile(path, text, 0o600)
	}
	d.errs = append(d.errs, err)
	return path
}

func (c *Cluster) getConfigPath(name string) string { return c.getPath(configDirectory, name+".yaml") }

// saveConfig writes the configuration of the named node, and returns its path.
func (d *deployment) saveConfig(name string, file any) string {
	d.errs = append(d.errs, config.Save(d.getConfigPath(name), file))
	return d.getConfigPath(name)
}

// addProcess defines a process with the given arguments. Every one gets a data directory, even one that
// stores nothing, so that faults and scripts can treat all nodes alike.
func (d *deployment) addProcess(name, role string, arguments ...string) *node {
	added := &node{
		name:          name,
		role:          role,
		command:       append([]string{d.options.Executable}, arguments...),
		dataDirectory: d.getPath(name),
		logPath:       d.getPath(logsDirectory, name+".log"),
		onChange:      d.handleChange,
		deviceNames:   []string{d.Sites[0].Workload.Devices[0].Name},
	}
	d.nodes = append(d.nodes, added)
	d.errs = append(d.errs, os.MkdirAll(added.dataDirectory, 0o700), os.MkdirAll(filepath.Dir(added.logPath), 0o700))
	return added
}

// addNode defines a process that runs subcommand with file as its configuration.
func (d *deployment) addNode(name, role, subcommand string, file any) *node {
	return d.addProcess(name, role, subcommand, "--config", d.saveConfig(name, file))
}

func (d *deployment) addTwins() (err error) {
	if d.authority, err = loadAuthority(d.getPath(credentialsDirectory, "authority.pem")); err != nil {
		return err
	}
	var token config.Token
	token, d.Token = config.NewToken("demo", config.RoleAdmin, nil)
	d.createHTTPClient()
	// A later run in the same data directory has other addresses, so it needs a higher generation.
	d.topology.Generation = uint64(time.Now().UnixMilli())
	twins := d.Fleet.Scenario.ListTwins()
	for _, described := range twins {
		twin := config.Node{
			Name: described.Name, Zone: described.Zone, APIAddress: d.ports.reserveAPI(),
			PeerAddress: d.ports.reserveRandom(), LinkAddress: d.ports.reserveRandom(),
		}
		d.topology.Nodes = append(d.topology.Nodes, twin)
		end := pathEnd{workload.TwinNode, twin.Name}
		routed := config.Node{APIAddress: d.routeAddress(&d.Fleet.Scenario, clients, end, twin.APIAddress)}
		d.addTwin(d.HTTP, twin.Name, twin.GetAPIURL(), routed.GetAPIURL())
	}
	var siteNames []string
	planned := map[string]config.PlannedNodes{}
	for _, site := range d.Sites {
		siteNames = append(siteNames, site.Name)
		planned[site.Name] = config.PlannedNodes{Gateways: gatewayNames}
	}
	d.topology.Sites = deploy.PlaceReplicas(siteNames, d.topology.Nodes, nil)
	for _, twin := range twins {
		d.addNode(twin.Name, RoleTwin, "twin", config.Twin{
			Credential: d.issueCredential(d.getPath(credentialsDirectory, string(pki.RoleTwin)),
				pki.Name{Role: pki.RoleTwin, Node: twin.Name}),
			DataDirectory: d.getPath(twin.Name),
			Topology:      d.routeTopology(twin.Name),
			Tokens:        []config.Token{token},
			Planned:       planned,
			InitialModels: d.modelPaths,
			DemoURL:       d.options.ControlURL,
		}).threadCount = twin.CoreCount
	}
	return nil
}
