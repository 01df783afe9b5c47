package config

import (
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/label"
)

// PlannedNodes names the nodes that the plan gives one site, so that shore can report those that never connect.
type PlannedNodes struct {
	Gateways []string `yaml:"gateways,omitempty,flow"`
	Devices  []string `yaml:"devices,omitempty,flow"`
	// Uncommissioned holds those of Devices that are not expected to send yet.
	Uncommissioned []string `yaml:"uncommissioned,omitempty,flow"`
	// Labels belong to the site, and to each of its devices unless one of LabelGroups overrides them.
	Labels      label.Set    `yaml:"labels,omitempty,flow"`
	LabelGroups []LabelGroup `yaml:"label_groups,omitempty"`
	// WatchedChannels lets shore report each rule that a device on another revision cannot serve.
	WatchedChannels []alarmrule.WatchedChannels `yaml:"watched_channels,omitempty"`
}
