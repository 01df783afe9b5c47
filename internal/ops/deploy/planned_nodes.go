package deploy

import (
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// listPlannedNodes returns config.Twin.Planned.
func listPlannedNodes(plan *Plan) (map[string]config.PlannedNodes, error) {
	bySite := map[string]config.PlannedNodes{}
	for _, site := range plan.Sites {
		watched, err := listWatchedChannels(&site)
		if err != nil {
			return nil, err
		}
		nodes := config.PlannedNodes{WatchedChannels: watched}
		for _, gateway := range site.Gateways {
			nodes.Gateways = append(nodes.Gateways, gateway.Name)
		}
		for _, group := range site.Devices {
			nodes.Devices = append(nodes.Devices, group.Names...)
			if group.Commissioned != nil && !*group.Commissioned {
				nodes.Uncommissioned = append(nodes.Uncommissioned, group.Names...)
			}
		}
		bySite[site.Name] = nodes
	}
	return bySite, nil
}

// listWatchedChannels merges the groups of site that have the same watched channels.
func listWatchedChannels(site *Site) (result []alarmrule.WatchedChannels, _ error) {
	rules, err := alarmrule.CompileList(site.Alarms)
	if err != nil {
		return nil, err
	}
	for _, group := range site.Devices {
		list, err := group.readSchema()
		if err != nil {
			return nil, err
		}
		var channels []string
		for _, channel := range list.Channels {
			if channel.IsComputed() && !group.isRuleChannel(&channel) {
				channels = append(channels, channel.Name)
			}
		}
		for _, rule := range rules {
			streams := rule.Set.Pattern
			if !slices.ContainsFunc(group.Names, streams.Device.Match) {
				continue
			}
			if _, found := list.FindChannel(string(streams.Channel)); found {
				channels = append(channels, string(streams.Channel))
			} else if slices.ContainsFunc(rules, func(other *alarmrule.Compiled) bool {
				return other.ChannelExpression != "" && streams.Channel.Match(other.Name)
			}) {
				// One ordinary match tells the twins that the wildcard is not meant for expression rules.
				if index := slices.IndexFunc(list.Channels, func(channel schema.Channel) bool {
					return streams.Channel.Match(channel.Name) && !group.isRuleChannel(&channel)
				}); index >= 0 {
					channels = append(channels, list.Channels[index].Name)
				}
			}
		}
		if channels = slices.Compact(slices.Sorted(slices.Values(channels))); len(channels) == 0 {
			continue
		}
		index := slices.IndexFunc(result, func(other alarmrule.WatchedChannels) bool {
			return slices.Equal(other.Channels, channels)
		})
		if index < 0 {
			index, result = len(result), append(result, alarmrule.WatchedChannels{Channels: channels})
		}
		result[index].Devices = append(result[index].Devices, group.Names...)
		slices.Sort(result[index].Devices)
	}
	return result, nil
}
