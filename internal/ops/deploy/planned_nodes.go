package deploy

import "twinsync.example/twinsync/internal/ops/config"

// listPlannedNodes returns config.Twin.Planned.
func listPlannedNodes(plan *Plan) map[string]config.PlannedNodes {
	bySite := map[string]config.PlannedNodes{}
	for _, site := range plan.Sites {
		var nodes config.PlannedNodes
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
	return bySite
}
