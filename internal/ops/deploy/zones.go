package deploy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/schema"
)

// checkZones fails if only some twins have a zone, or if two zones differ only in letter case.
func (p *Plan) checkZones() error {
	for _, twin := range p.Twins {
		if (twin.Zone == "") != (p.Twins[0].Zone == "") {
			return fmt.Errorf("only one of twins %q and %q has a zone; set it on all twins or none",
				p.Twins[0].Name, twin.Name)
		}
		if err := schema.ValidateName(twin.Zone); err != nil && twin.Zone != "" {
			return fmt.Errorf("twin %q: zone %w", twin.Name, err)
		}
		for _, other := range p.Twins {
			if other.Zone != twin.Zone && strings.EqualFold(other.Zone, twin.Zone) {
				return fmt.Errorf("zones %q and %q differ only in letter case", twin.Zone, other.Zone)
			}
		}
	}
	return nil
}

// listActiveNodes returns the twins that are not drained.
func (p *Plan) listActiveNodes() (nodes []config.Node) {
	for _, twin := range p.Twins {
		if !twin.Drain {
			nodes = append(nodes, twin.GetNode())
		}
	}
	return nodes
}

// listFatalZoneLosses describes each zone that holds a quorum of some site.
func listFatalZoneLosses(planned *config.Topology) (warnings []string) {
	zones, isZone := topology.NewZoneLimit(planned.Nodes), map[string]bool{}
	for _, node := range planned.Nodes {
		isZone[node.Zone] = true
	}
	for _, zone := range slices.Sorted(maps.Keys(isZone)) {
		var names []string
		for _, site := range planned.Sites {
			if zone != "" && zones.CountReplicas(site.Replicas, zone) > config.ReplicaCount/2 {
				names = append(names, site.Name)
			}
		}
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf("the loss of zone %s stops the sites that have their quorum "+
				"there: %s; with twins in %d zones, every site survives the loss of one", zone, summarizeNames(names),
				config.ReplicaCount))
		}
	}
	return warnings
}
