package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const shoreBit, gatewayBit, deviceBit capability.Set = 1, 2, 4

func newCapabilityFixture(t *testing.T) *fixture {
	return newFixture(t, Options{Capabilities: capability.Registry{
		{Bit: shoreBit}, {Bit: gatewayBit, ConcernsGateways: true}, {Bit: deviceBit, ConcernsDevices: true},
	}})
}

func TestEachConcernedNodeHoldsACapabilityBack(t *testing.T) {
	const all = shoreBit | gatewayBit | deviceBit
	f := newCapabilityFixture(t)
	expect.Equal(t, "without a configuration", f.site.SelectSupported(all), shoreBit)
	f.commitConfig(SiteConfig{Revision: 1, Gateways: []string{"g1", "g2"}, Devices: []PlannedDevice{
		{Name: "a"}, {Name: "absent", IsCommissioned: true}, {Name: "uncommissioned"},
	}})
	device := f.addDevice("a")
	f.applyInput(Input{Gateways: []protocol.GatewayStatus{{Name: "g1"}, {Name: "unplanned"}}})
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "gateways", f.site.ListLackingNodes(gatewayBit), LackingNodes{Gateways: []string{"g1", "g2"}})
	expect.Equal(t, "devices", f.site.ListLackingNodes(deviceBit), LackingNodes{Devices: []string{"a", "absent"}})
	expect.Equal(t, "with older nodes", f.site.SelectSupported(all), shoreBit)

	f.applyInput(Input{Gateways: []protocol.GatewayStatus{
		{Name: "g1", Capabilities: all}, {Name: "g2", Capabilities: all},
	}})
	f.commitConfig(SiteConfig{Revision: 2, Gateways: []string{"g1", "g2"}})
	expect.Equal(t, "with an older device", f.site.SelectSupported(all), shoreBit|gatewayBit)
	device.register.Capabilities = all
	f.register(device)
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "with newer nodes", f.site.SelectSupported(all), all)
}

func TestActivationRefusesADeviceThatHasJustGoneBack(t *testing.T) {
	f := newCapabilityFixture(t)
	f.addDevice("a")
	expect.Equal(t, "replies to other capabilities", len(f.applyInput(Input{Capabilities: shoreBit}).Replies), 0)
	replies := f.applyInput(Input{Capabilities: shoreBit | deviceBit}).Replies
	expect.Equal(t, "status", parseDirective(t, replies[0]).Status, protocol.Refused)
}

func TestOfferedCapabilityReachesOnlyTheDevicesThatListIt(t *testing.T) {
	const offered = capability.CompactMarks
	f := newFixture(t, Options{})
	f.addDevice("older")
	newer := f.addDevice("newer")
	newer.register.Capabilities = offered
	f.register(newer)
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "supported beside an older device", f.site.SelectSupported(offered), offered)
	replies := f.applyInput(Input{Capabilities: offered}).Replies
	expect.Equal(t, "replies", len(replies), 1)
	expect.Equal(t, "device", replies[0].Device, "newer")
	expect.Equal(t, "capabilities", parseDirective(t, replies[0]).Capabilities, offered)
}
