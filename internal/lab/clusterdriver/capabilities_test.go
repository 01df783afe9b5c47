package clusterdriver

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var (
	olderRelease = capability.Registry{}
	newerRelease = capability.Registry{{Bit: 1, Name: "shore"}, {Bit: 2, Name: "devices", ConcernsDevices: true}}
)

func (s *simulation) switchRelease(release capability.Registry, hosts ...*host) {
	s.editOptions = func(options *core.Options) { options.Capabilities = release }
	for _, h := range hosts {
		s.kill(h)
		s.start(h)
		s.waitForConvergence()
	}
	s.run(3 * time.Second)
}

func TestCapabilityWaitsForEveryTwinAndForTheHold(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.switchRelease(olderRelease)
	s.start(s.hosts...)
	first, spare := s.hosts[0], s.hosts[3]
	expectState := func(expected core.CapabilityState) {
		t.Helper()
		expect.Equal(t, "state", first.driver.ListCapabilities(site)[0], expected)
	}
	s.switchRelease(newerRelease, s.hosts[:3]...)
	expectState(core.CapabilityState{Bit: 1, LackingTwins: []string{spare.name}})
	s.switchRelease(olderRelease, first)
	expectState(core.CapabilityState{Bit: 1, LackingTwins: []string{first.name, spare.name}})
	s.changeTopology(first, func(topology *config.Topology) { topology.HoldsCapabilities = true })
	s.switchRelease(newerRelease, first, spare)
	expectState(core.CapabilityState{Bit: 1, IsHeld: true})
	s.kill(spare)
	s.changeTopology(first, func(topology *config.Topology) { topology.HoldsCapabilities = false })
	s.run(3 * time.Second)
	expectState(core.CapabilityState{Bit: 1, LackingTwins: []string{spare.name}})
	s.switchRelease(newerRelease, spare)

	// A state machine without devices, such as the catalog's, must not end the twins' undo for the devices' sake.
	expected := []core.CapabilityState{{Bit: 1, IsActive: true}, {Bit: 2}}
	expect.Equal(t, "states", first.driver.ListCapabilities(site), expected)
	s.changeTopology(first, func(topology *config.Topology) {
		topology.Sites[0], topology.HoldsCapabilities = clustertest.NewSite(site, 0, 1, 3), true
	})
	s.checker.checkConvergence()
	expect.Equal(t, "state after a snapshot", spare.driver.ListCapabilities(site)[0], expected[0])

	s.crash(first)
	_, err := Open(Options{FS: first.fs, Options: core.Options{Name: first.name, Capabilities: olderRelease}}, 0, 0)
	expect.Equal(t, "the older release is refused", errors.Is(err, capability.ErrTooOld), true)
}
