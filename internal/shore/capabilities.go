package shore

import (
	"math/bits"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/cluster"
)

// getGatewayCapabilities returns the empty set for a site that the node does not host.
func (n *Node) getGatewayCapabilities(site string) capability.Set {
	if group, found := n.directory.Load().groups[site]; found {
		return getMachine(group).Twin.GetGatewayCapabilities()
	}
	return 0
}

func describeCapabilities(group *cluster.Group) (statuses []*apiv1.CapabilityStatus) {
	for _, state := range group.ListCapabilities() {
		lacking := getMachine(group).Twin.ListLackingNodes(state.Bit)
		statuses = append(statuses, &apiv1.CapabilityStatus{
			Index: uint32(bits.TrailingZeros64(uint64(state.Bit))), Name: capability.Supported.Format(state.Bit),
			Known: capability.Supported.GetSet().Has(state.Bit), Active: state.IsActive, Held: state.IsHeld,
			LackingTwins: state.LackingTwins, LackingGateways: lacking.Gateways, LackingDevices: lacking.Devices,
		})
	}
	return statuses
}
