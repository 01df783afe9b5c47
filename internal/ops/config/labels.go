package config

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/label"
)

// LabelGroup holds what some devices of one site have in common. A later group overrides the labels of an earlier one.
type LabelGroup struct {
	Devices []string  `yaml:"devices,flow"`
	Labels  label.Set `yaml:"labels,omitempty,flow"`
	// Descriptions is a key of Twin.Descriptions.
	Descriptions string `yaml:"descriptions,omitempty"`
}

func (c *Twin) buildSiteLabels(nodes *PlannedNodes) *label.Site {
	byName := make(map[string]label.Device, len(nodes.Devices))
	for _, name := range nodes.Devices {
		byName[name] = label.Device{Name: name, Labels: nodes.Labels}
	}
	for _, group := range nodes.LabelGroups {
		for _, name := range group.Devices {
			device := byName[name]
			device.Labels = device.Labels.Merge(group.Labels)
			if group.Descriptions != "" {
				device.Descriptions = c.Descriptions[group.Descriptions]
			}
			byName[name] = device
		}
	}
	site := &label.Site{Labels: nodes.Labels}
	for _, name := range nodes.Devices {
		site.Devices = append(site.Devices, byName[name])
	}
	slices.SortFunc(site.Devices, func(a, b label.Device) int { return strings.Compare(a.Name, b.Name) })
	return site
}

// BuildLabelIndex returns the labels of the planned sites. A site that equals the one in previous has its address.
func (c *Twin) BuildLabelIndex(previous label.Index) label.Index {
	index := label.Index{}
	for name, nodes := range c.Planned {
		if index[name] = c.buildSiteLabels(&nodes); reflect.DeepEqual(index[name], previous[name]) {
			index[name] = previous[name]
		}
	}
	return index
}

func (c *Twin) validateLabels() error {
	var problems []error
	for name, nodes := range c.Planned {
		err := nodes.Labels.Validate()
		for _, device := range c.buildSiteLabels(&nodes).Devices {
			if deviceErr := device.Labels.Validate(); err == nil && deviceErr != nil {
				err = fmt.Errorf("device %q: %w", device.Name, deviceErr)
			}
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("site %q: %w", name, err))
		}
	}
	return errors.Join(problems...)
}
