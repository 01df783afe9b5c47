package deploy

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
)

// addLabels completes settings.Planned with the plan's labels, and with the descriptions of its channel lists.
func addLabels(plan *Plan, settings *config.Twin) error {
	for _, site := range plan.Sites {
		nodes := settings.Planned[site.Name]
		nodes.Labels = site.Labels
		for _, group := range site.Devices {
			key, err := addDescriptions(&group, settings)
			if err != nil {
				return err
			}
			if key != "" || len(group.Labels) > 0 {
				nodes.LabelGroups = append(nodes.LabelGroups,
					config.LabelGroup{Devices: group.Names, Labels: group.Labels, Descriptions: key})
			}
		}
		for _, name := range slices.Sorted(maps.Keys(site.DeviceLabels)) {
			if !slices.Contains(nodes.Devices, name) {
				return fmt.Errorf("site %q: device_labels lists %q, which is not among its devices", site.Name, name)
			}
			nodes.LabelGroups = append(nodes.LabelGroups,
				config.LabelGroup{Devices: []string{name}, Labels: site.DeviceLabels[name]})
		}
		settings.Planned[site.Name] = nodes
	}
	return nil
}

// addDescriptions returns the key of the group's descriptions in settings.Descriptions, or "" if it has none.
func addDescriptions(group *DeviceGroup, settings *config.Twin) (string, error) {
	rows, err := table.ReadChannelRows(group.Channels, group.ChannelsEncoding)
	descriptions := map[string]string{}
	for _, row := range rows {
		if row.Description != "" {
			descriptions[row.Name] = row.Description
		}
	}
	if len(descriptions) == 0 {
		return "", err
	}
	// fmt orders a map by key.
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", descriptions))
	key := hex.EncodeToString(digest[:8])
	if settings.Descriptions == nil {
		settings.Descriptions = map[string]map[string]string{}
	}
	settings.Descriptions[key] = descriptions
	return key, err
}
