package deploy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func listNodes(names []string) (nodes []config.Node) {
	for _, name := range names {
		nodes = append(nodes, config.Node{Name: name})
	}
	return nodes
}

func TestPlaceReplicasSpreadsOverZonesAndBalancesWithinEach(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		siteNames := listNames("site", rapid.IntRange(1, 40).Draw(t, "sites"))
		nodes := listNodes(listNames("node", rapid.IntRange(3, 9).Draw(t, "nodes")))
		withoutZones, zoneByNode, zones := PlaceReplicas(siteNames, nodes, nil), map[string]string{}, map[string]bool{}
		for index := range nodes {
			zone := fmt.Sprint("zone", rapid.IntRange(1, 4).Draw(t, "zone"))
			nodes[index].Zone, zoneByNode[nodes[index].Name], zones[zone] = zone, zone, true
		}
		sites, counts := PlaceReplicas(siteNames, nodes, withoutZones), map[string]int{}
		for _, site := range sites {
			siteZones := map[string]bool{}
			for _, node := range site.Replicas {
				siteZones[zoneByNode[node]] = true
				counts[node]++
			}
			distinct := slices.Compact(slices.Sorted(slices.Values(site.Replicas)))
			if len(distinct) != config.ReplicaCount || len(siteZones) != min(len(zones), config.ReplicaCount) {
				t.Fatalf("replicas = %v, zones = %v", site.Replicas, zoneByNode)
			}
		}
		for _, a := range nodes {
			for _, b := range nodes {
				if a.Zone == b.Zone && counts[a.Name]-counts[b.Name] > 1 {
					t.Fatalf("counts = %v, zones = %v", counts, zoneByNode)
				}
			}
		}
		if again := PlaceReplicas(siteNames, nodes, sites); fmt.Sprint(again) != fmt.Sprint(sites) {
			t.Fatalf("an unchanged plan moves %v to %v", sites, again)
		}
	})
}

// listZoneEdits returns the pairs for prepareEdit that give the first twins zones.
func listZoneEdits(zones ...string) (pairs []string) {
	for index, zone := range zones {
		line := fmt.Sprint("name: twin-", index+1)
		pairs = append(pairs, line, line+"\n  zone: "+zone)
	}
	return pairs
}

func TestPrepareNamesTheZoneWhoseLossStopsASite(t *testing.T) {
	change, err := prepareEdit(t, nil, listZoneEdits("north", "south", "south")...)
	expect.NoError(t, err)
	expect.Equal(t, "warnings", change.Warnings, []string{"the loss of zone south stops the sites that have their " +
		"quorum there: fenmark; with twins in 3 zones, every site survives the loss of one"})
	change, err = prepareEdit(t, nil, listZoneEdits("north", "south", "west")...)
	expect.NoError(t, err)
	expect.Equal(t, "warning count", len(change.Warnings), 0)
	expect.Equal(t, "zone", change.state.Topology.Nodes[2].Zone, "west")
}

func TestPrepareRefusesAmbiguousZones(t *testing.T) {
	for expected, zones := range map[string][]string{
		"set it on all twins or none": {"north", "south"},
		"differ only in letter case":  {"north", "south", "North"},
		`twin "twin-2": zone`:         {"north", "a/b", "west"},
	} {
		if _, err := prepareEdit(t, nil, listZoneEdits(zones...)...); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("zones %q give the error %v; expected %q", zones, err, expected)
		}
	}
}
