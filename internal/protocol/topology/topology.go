// Package topology describes the shore nodes and which of them replicate each site. Nodes read it
// from their configuration, store it, and pass it to each other.
package topology

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// ReplicaCount is the number of replicas of each site.
const ReplicaCount = 3

// Topology lists the shore nodes and the sites that they replicate.
type Topology struct {
	// Generation rises with each change. Nodes follow the highest generation that they have seen.
	Generation uint64 `yaml:"generation"`
	Nodes      []Node `yaml:"nodes"`
	Sites      []Site `yaml:"sites"`
	// RemovedSites have left the plan. Their data stays replicated, but is not served and does not expire.
	RemovedSites []Site `yaml:"removed_sites,omitempty"`
	// HoldsCapabilities keeps every site from activating one, so that an upgrade can still be undone.
	HoldsCapabilities bool `yaml:"hold_capabilities,omitempty"`
	// Controller is zero if Sites alone places the replicas.
	Controller ControllerOptions `yaml:"controller,omitempty"`
	// Placement is no part of the plan, and has its own version. Resolve applies it.
	Placement Placement `yaml:"-"`
}

// Node holds the addresses at which others reach one shore node.
type Node struct {
	Name        string `yaml:"name"`
	PeerAddress string `yaml:"peer_address"`
	LinkAddress string `yaml:"link_address"`
	APIAddress  string `yaml:"api_address"`
	// Zone names the nodes that can fail together. It is empty if the plan has no zones.
	Zone string `yaml:"zone,omitempty"`
	// IsDraining makes the controller move the node's replicas away.
	IsDraining bool `yaml:"drain,omitempty"`
}

// IsLoopback reports whether only this machine can reach address. Everywhere else the API uses TLS.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// ValidateAddress checks that the value of field has the form host:port.
func ValidateAddress(field, address string) error {
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return fmt.Errorf("%s is %q; expected host:port", field, address)
	}
	return nil
}

// GetAPIURL returns the base URL of the node's API.
func (n Node) GetAPIURL() string {
	if IsLoopback(n.APIAddress) {
		return "http://" + n.APIAddress
	}
	return "https://" + n.APIAddress
}

// Site names the nodes that hold one site's replicas.
type Site struct {
	Name     string   `yaml:"name"`
	Replicas []string `yaml:"replicas,flow"`
}

// FindNode returns the node called name.
func (t *Topology) FindNode(name string) (Node, bool) {
	for _, node := range t.Nodes {
		if node.Name == name {
			return node, true
		}
	}
	return Node{}, false
}

// FindSite returns the planned site called name.
func (t *Topology) FindSite(name string) (Site, bool) { return findSite(t.Sites, name) }

// FindStoredSite returns the planned or removed site called name.
func (t *Topology) FindStoredSite(name string) (Site, bool) {
	if site, found := t.FindSite(name); found {
		return site, true
	}
	return findSite(t.RemovedSites, name)
}

// ListStoredSites returns the planned sites and then the removed ones.
func (t *Topology) ListStoredSites() []Site { return slices.Concat(t.Sites, t.RemovedSites) }

func findSite(sites []Site, name string) (Site, bool) {
	for _, site := range sites {
		if site.Name == name {
			return site, true
		}
	}
	return Site{}, false
}

// Validate checks names, addresses and that each site has three replicas on distinct nodes.
func (t *Topology) Validate() error {
	for index, node := range t.Nodes {
		err := errors.Join(schema.ValidateName(node.Name), ValidateAddress("peer_address", node.PeerAddress),
			ValidateAddress("link_address", node.LinkAddress), ValidateAddress("api_address", node.APIAddress))
		if slices.ContainsFunc(t.Nodes[:index], func(other Node) bool { return other.Name == node.Name }) {
			err = errors.New("is listed twice")
		}
		if err != nil {
			return fmt.Errorf("topology node %q: %w", node.Name, err)
		}
	}
	isListed := map[string]bool{}
	for _, site := range t.ListStoredSites() {
		err := t.validateSite(site)
		if isListed[site.Name] {
			err = errors.New("is listed twice")
		}
		isListed[site.Name] = true
		if err != nil {
			return fmt.Errorf("topology site %q: %w", site.Name, err)
		}
	}
	return nil
}

func (t *Topology) validateSite(site Site) error {
	distinct := slices.Compact(slices.Sorted(slices.Values(site.Replicas)))
	if len(site.Replicas) != ReplicaCount || len(distinct) != ReplicaCount {
		return fmt.Errorf("replicas is %q; expected %d distinct nodes", site.Replicas, ReplicaCount)
	}
	for _, name := range site.Replicas {
		if _, found := t.FindNode(name); !found {
			return fmt.Errorf("replica %q is not in nodes", name)
		}
	}
	if site.Name == CatalogName {
		return nil
	}
	return schema.ValidateName(site.Name)
}
