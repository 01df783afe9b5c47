package clusterdriver

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEveryNodeKnowsWhetherASiteToleratesAStop(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	expectRedundancy := func(situation string, expected core.Redundancy, toleratesStop bool) {
		t.Helper()
		s.run(time.Second)
		for _, h := range []*host{s.hosts[0], s.hosts[3]} {
			actual := h.driver.GetRedundancy(s.getLocalTime(h), site)
			expect.Equal(t, situation+" on "+h.name, actual, expected)
			expect.Equal(t, situation+" tolerates a stop", actual.ToleratesStop(), toleratesStop)
		}
	}
	connect := func(index int, gateway core.Gateway) {
		gateway.Name = "g"
		s.hosts[index].driver.SetGateways(map[string][]core.Gateway{site: {gateway}})
	}
	toSecond, toThird := core.BrokenPath{Source: "g", Twin: "twin-2"}, core.BrokenPath{Source: "g", Twin: "twin-3"}
	expectRedundancy("a link outage", core.Redundancy{}, true)
	connect(0, core.Gateway{IsVerified: true})
	expectRedundancy("a standby with one path",
		core.Redundancy{BrokenPaths: []core.BrokenPath{toSecond, toThird}}, true)
	connect(0, core.Gateway{HasDevices: true})
	expectRedundancy("one new path",
		core.Redundancy{BrokenPaths: []core.BrokenPath{toSecond, toThird}, HasSinglePath: true}, false)
	connect(0, core.Gateway{HasDevices: true, IsVerified: true})
	expectRedundancy("one path",
		core.Redundancy{BrokenPaths: []core.BrokenPath{toSecond, toThird}, HasSinglePath: true}, false)
	connect(1, core.Gateway{HasDevices: true})
	expectRedundancy("a new second path",
		core.Redundancy{BrokenPaths: []core.BrokenPath{toThird}, HasSinglePath: true}, false)
	connect(1, core.Gateway{HasDevices: true, IsVerified: true})
	expectRedundancy("two paths", core.Redundancy{BrokenPaths: []core.BrokenPath{toThird}}, true)
	s.crash(s.hosts[2])
	expectRedundancy("a stopped twin", core.Redundancy{MissingTwins: []string{"twin-3"}}, false)
}

func TestLeaderMayNotStopWhileItsFollowersDoNotReachEachOther(t *testing.T) {
	s, leader, follower, third := startSite(t, 1)
	s.blocked[[2]*host{follower, third}] = true
	s.run(2 * time.Second)
	for _, h := range []*host{leader, third} {
		actual := h.driver.GetRedundancy(s.getLocalTime(h), site)
		expect.Equal(t, "missing twins on "+h.name, actual.MissingTwins, nil)
		expect.Equal(t, "broken paths on "+h.name, actual.BrokenPaths,
			[]core.BrokenPath{{Source: follower.name, Twin: third.name}})
		expect.Equal(t, "tolerates a stop on "+h.name, actual.ToleratesStop(), false)
	}
}
