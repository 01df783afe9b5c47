package deploy

import (
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Each twin restores the sites whose first replica it is in its own revision.
func TestReplacementOfATwinKeepsTheOtherFirstReplicas(t *testing.T) {
	for nodeCount := 3; nodeCount <= 5; nodeCount++ {
		for replaced := range nodeCount {
			siteNames, nodes := listNames("site", 3*nodeCount), listNames("node", nodeCount)
			before := PlaceReplicas(siteNames, listNodes(nodes), nil)
			kept := slices.Delete(slices.Clone(nodes), replaced, replaced+1)
			for index, site := range PlaceReplicas(siteNames, listNodes(append(kept, "new")), before) {
				expected := strings.Replace(before[index].Replicas[0], nodes[replaced], "new", 1)
				expect.Equal(t, "first replica of "+site.Name, site.Replicas[0], expected)
			}
		}
	}
}

func TestDeletionOfTwoDrainingTwinsNeedsConsent(t *testing.T) {
	for removedCount, expectedCount := range map[int]int{1: 0, 2: 1} {
		nodes := listNodes(listNames("node", 5))
		nodes[0].IsDraining, nodes[1].IsDraining = true, true
		r := &renderer{
			previous: state{Topology: config.Topology{Nodes: nodes}},
			next:     state{Topology: config.Topology{Nodes: nodes[removedCount:]}},
		}
		expect.Equal(t, "effects", len(r.listUnknownQuorumLosses()), expectedCount)
	}
}
