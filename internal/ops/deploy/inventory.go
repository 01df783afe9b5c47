package deploy

import (
	"fmt"
	"net/url"
	"path"
	"regexp"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
)

// inventoryName is the Ansible inventory that deploy/playbook.yml reads.
const inventoryName = "inventory.yaml"

type inventoryGroup struct {
	Hosts map[string]inventoryHost `yaml:"hosts"`
}

// inventoryHost is one node. Several can have the same Machine.
type inventoryHost struct {
	Machine string `yaml:"ansible_host"`
	// Directory is relative to the inventory.
	Directory string `yaml:"twinsync_directory"`
	Role      string `yaml:"twinsync_role"`
	// Instance names the node's unit and its installed directory, as deploy/install does.
	Instance string `yaml:"twinsync_instance"`
	// ReadyURL is valid on a twin's own machine.
	ReadyURL string `yaml:"twinsync_ready_url,omitempty"`
}

var invalidUnitCharacter = regexp.MustCompile(`[^A-Za-z0-9:@_.-]`)

// newInventory assumes that a device's name is that of its machine, since a plan has no host for it.
func newInventory(plan *Plan) map[string]inventoryGroup {
	groups := map[string]inventoryGroup{}
	addHost := func(role, site, name, machine, readyURL string) {
		if groups[role+"s"].Hosts == nil {
			groups[role+"s"] = inventoryGroup{map[string]inventoryHost{}}
		}
		instance := invalidUnitCharacter.ReplaceAllStringFunc(name,
			func(character string) string { return strings.Repeat("_", len(character)) })
		// Ansible reads brackets in a host's name as a range, and a colon as a port.
		groups[role+"s"].Hosts[path.Join(url.QueryEscape(site), url.QueryEscape(name))] = inventoryHost{
			Machine: machine, Directory: path.Join(site, name), Role: role, Instance: instance, ReadyURL: readyURL,
		}
	}
	for _, twin := range plan.Twins {
		apiURL := fmt.Sprint("https://localhost:", twin.Port)
		if node := twin.GetNode(); config.IsLoopback(node.APIAddress) {
			apiURL = node.GetAPIURL()
		}
		addHost("twin", "", twin.Name, twin.Host, apiURL+"/readyz")
	}
	for _, site := range plan.Sites {
		for _, gateway := range site.Gateways {
			addHost("gateway", site.Name, gateway.Name, gateway.Host, "")
		}
		for _, group := range site.Devices {
			for _, name := range group.Names {
				addHost("device", site.Name, name, name, "")
			}
		}
	}
	return groups
}
