package config

// PlannedNodes names the nodes that the plan gives one site, so that shore can report those that never connect.
type PlannedNodes struct {
	Gateways []string `yaml:"gateways,omitempty,flow"`
	Devices  []string `yaml:"devices,omitempty,flow"`
	// Uncommissioned holds those of Devices that are not expected to send yet.
	Uncommissioned []string `yaml:"uncommissioned,omitempty,flow"`
}
