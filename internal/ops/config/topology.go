package config

import "twinsync.example/twinsync/internal/protocol/topology"

// The topology's types, as they appear in configuration files.
type (
	// Topology lists the shore nodes and the sites that they replicate.
	Topology = topology.Topology
	// Node holds the addresses at which others reach one shore node.
	Node = topology.Node
	// Site names the nodes that hold one site's replicas.
	Site = topology.Site
)

// ReplicaCount is the number of replicas of each site.
const ReplicaCount = topology.ReplicaCount

// IsLoopback reports whether only this machine can reach address.
func IsLoopback(address string) bool { return topology.IsLoopback(address) }

// ValidateAddress checks that the value of field has the form host:port.
func ValidateAddress(field, address string) error { return topology.ValidateAddress(field, address) }
