package console

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// capabilityNote is a line about one capability. Sites with the same summary can differ in their nodes.
type capabilityNote struct {
	summary, nodes string
	// isRefusal means that the capability is active, and nodes lack it.
	isRefusal bool
}

func (n capabilityNote) String() string { return strings.TrimSuffix(n.summary+": "+n.nodes, ": ") }

// listCapabilityNotes describes the capabilities that are inactive, or that a node lacks. A replica with a newer
// release knows more, and among equals the one that has applied the most.
func (r siteReplicas) listCapabilityNotes() (notes []capabilityNote) {
	replicas := slices.SortedFunc(maps.Values(r), func(a, b *apiv1.SiteStatus) int {
		return cmp.Compare(a.Replica.GetAppliedIndex(), b.Replica.GetAppliedIndex())
	})
	byIndex := map[uint32]*apiv1.CapabilityStatus{}
	for _, status := range replicas {
		for _, stated := range status.Replica.GetCapabilities() {
			if stated.Known || !byIndex[stated.Index].GetKnown() {
				byIndex[stated.Index] = stated
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		stated := byIndex[index]
		note := capabilityNote{
			summary: "capability " + stated.Name, isRefusal: stated.Active,
			nodes: joinSiteNames(slices.Concat(stated.LackingTwins, stated.LackingGateways, stated.LackingDevices)),
		}
		switch {
		case stated.Active && note.nodes == "":
			continue
		case stated.Active:
			note.summary = "RELEASE TOO OLD for " + note.summary
		case note.nodes != "":
			note.summary += " waits for nodes that run an older release or do not report"
		case stated.Held:
			note.summary += " waits only for the removal of hold_capabilities from the plan"
		default:
			note.summary += " is being activated"
		}
		notes = append(notes, note)
	}
	return notes
}
