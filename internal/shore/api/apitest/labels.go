package apitest

import (
	"maps"
	"path"
	"slices"

	"twinsync.example/twinsync/internal/schema/label"
)

// SetLabels gives every node the labels of the devices in byPath, whose keys are SITE/DEVICE.
func (c *Cluster) SetLabels(byPath map[string]label.Set) {
	index := label.Index{}
	for _, key := range slices.Sorted(maps.Keys(byPath)) {
		site := path.Dir(key)
		if index[site] == nil {
			index[site] = &label.Site{}
		}
		index[site].Devices = append(index[site].Devices, label.Device{Name: path.Base(key), Labels: byPath[key]})
	}
	for _, node := range c.Nodes {
		node.Server.SetLabels(index)
	}
}
