package driver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/cluster/clustertest"
	"twinsync.example/twinsync/internal/cluster/core"
	"twinsync.example/twinsync/internal/config"
)

const site = "north"

// startSite returns three settled replicas, with the leader first.
func startSite(test *testing.T, seed uint64) (s *simulation, leader, second, third *host) {
	s = newSimulation(test, seed, 3, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.settle()
	s.run(time.Second + time.Duration(s.random.IntN(100))*time.Millisecond)
	index := slices.Index(s.hosts, s.findLeader(site))
	return s, s.hosts[index], s.hosts[(index+1)%3], s.hosts[(index+2)%3]
}

// commit returns how long a command proposed on h takes until a replica applies it.
func (s *simulation) commit(h *host) time.Duration {
	s.test.Helper()
	command := fmt.Sprint("command at ", s.now)
	h.driver.Propose(s.getLocalTime(h), site, []byte(command))
	return s.runUntil(command+" was applied", 10*time.Second, func() bool { return slices.Contains(s.checker.getRecord(site).commands, command) })
}

// requireUnavailable checks that a read on h fails within half a second, and that h says why.
func (s *simulation) requireUnavailable(h *host, reason string) {
	s.test.Helper()
	var result error
	s.checker.read(h, site, func(err error) { result = err })
	s.runUntil("the read failed", 500*time.Millisecond, func() bool { return errors.Is(result, core.ErrUnavailable) })
	if status := s.getStatus(h, site); status.Ready || !strings.Contains(status.Reason, reason) {
		s.fail("%s gives the reason %q, expected %q", h.name, status.Reason, reason)
	}
}

func requireCommitTimes(test *testing.T, durations []time.Duration, limit time.Duration) {
	test.Helper()
	slices.Sort(durations)
	test.Logf("simulated time to the next commit: median %v, maximum %v", durations[len(durations)/2], slices.Max(durations))
	if slices.Max(durations) > limit {
		test.Errorf("the maximum exceeds %v", limit)
	}
}

func TestFailoverTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		fault func(*simulation, *host)
		limit time.Duration
	}{
		"kill":  {(*simulation).kill, 100 * time.Millisecond},
		"pause": {func(_ *simulation, h *host) { h.paused = true }, 250 * time.Millisecond},
		"shutdown": {func(s *simulation, h *host) {
			h.driver.BeginShutdown()
			s.runUntil("the leader was drained", 100*time.Millisecond, h.driver.IsDrained)
			s.crash(h)
		}, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var durations []time.Duration
			for seed := range *seedCount {
				s, leader, second, _ := startSite(t, seed)
				testCase.fault(s, leader)
				durations = append(durations, s.commit(second))
				s.crash(s.hosts...)
			}
			requireCommitTimes(t, durations, testCase.limit)
		})
	}
}

// The case that makes one answer insufficient: the paused former leader vouches for an old log.
func TestP3RolledBackReplicaWaitsForBothPeers(t *testing.T) {
	s, former, second, third := startSite(t, 1)
	oldDisk := third.driver.CopyDisk()
	former.paused = true
	s.commit(second)
	s.crash(second, third)
	third.fs, former.paused = oldDisk, false
	s.start(third)
	s.run(5 * time.Second)
	s.requireUnavailable(third, "until "+second.name+" answers")
	s.requireUnavailable(former, "no contact with "+second.name)
	s.start(second)
	s.checker.checkConvergence()
}

// The replica has forgotten its vote. It must not complete the former leader's quorum.
func TestP3RolledBackReplicaAdoptsTheHighestTerm(t *testing.T) {
	s, former, second, third := startSite(t, 1)
	former.paused = true
	s.run(50 * time.Millisecond)
	oldDisk := third.driver.CopyDisk()
	s.blocked[[2]*host{second, former}], s.blocked[[2]*host{third, former}] = true, true
	s.commit(second)
	s.crash(second, third)
	third.fs, former.paused, s.blocked[[2]*host{third, former}] = oldDisk, false, false
	s.start(second, third)
	s.run(3 * time.Second)
	clear(s.blocked)
	s.checker.checkConvergence()
}

func TestP3AppliedEntrySurvivesPowerLossOnEveryNode(t *testing.T) {
	s, _, second, _ := startSite(t, 1)
	for _, h := range s.hosts {
		h.diskLatency = 200 * time.Millisecond
	}
	s.commit(second)
	s.crash(s.hosts...)
	s.start(s.hosts...)
	s.checker.checkConvergence()
}

func TestRolledBackReplicaRejoinsWithoutSnapshot(t *testing.T) {
	s, _, second, _ := startSite(t, 1)
	oldDisk, oldMembers := second.driver.CopyDisk(), s.getStatus(second, site).Members
	s.run(time.Second)
	s.crash(second)
	second.fs = oldDisk
	s.start(second)
	s.checker.checkConvergence()
	if status := s.getStatus(second, site); status.RejoinCount != 1 || status.InstalledSnapshotCount != 0 || slices.Equal(status.Members, oldMembers) {
		s.fail("expected one rejoin under a new member ID, from the log")
	}
}

func TestEmptyDisksNeverBootstrapOverData(t *testing.T) {
	s, _, _, _ := startSite(t, 1)
	s.crash(s.hosts...)
	s.hosts[0].fs, s.hosts[1].fs = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	s.start(s.hosts[0], s.hosts[1])
	s.run(15 * time.Second)
	s.requireUnavailable(s.hosts[0], "twin-3 has not said whether it has any")
	s.start(s.hosts[2])
	s.run(5 * time.Second)
	s.requireUnavailable(s.hosts[0], "which twin-3 has")
	s.requireUnavailable(s.hosts[2], "twinsync recover")
}

func TestForeignDataDirectoryIsNeitherUsedNorDeleted(t *testing.T) {
	other, _, _, _ := startSite(t, 1)
	s, _, _, _ := startSite(t, 2)
	h := s.hosts[2]
	s.crash(h)
	h.fs, s.checker.ignoredHost = other.hosts[2].driver.CopyDisk(), h
	s.start(h)
	s.run(5 * time.Second)
	s.requireUnavailable(h, "data of different deployments")
	s.commit(s.hosts[0])
}

func TestDeadMachineIsReplacedAfterRestartOfTheOthers(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.settle()
	s.run(time.Second)
	s.crash(s.hosts...)
	s.start(s.hosts[0], s.hosts[1], s.hosts[3])
	s.run(2 * time.Second)
	s.requireUnavailable(s.hosts[0], "until twin-3 answers")
	s.changeTopology(s.hosts[3], func(topology *config.Topology) {
		topology.Nodes, topology.Sites[0] = slices.Delete(topology.Nodes, 2, 3), clustertest.NewSite(site, 0, 1, 3)
	})
	s.checker.checkConvergence()
}

func TestSiteMovesToNewNodesAndOldReplicasAreDeleted(t *testing.T) {
	s := newSimulation(t, 1, 6, clustertest.NewSite(site, 0, 1, 2))
	newTopology := s.topology
	s.topology.Nodes = s.topology.Nodes[:3]
	for _, h := range s.hosts[:3] {
		h.topology = s.topology
	}
	s.start(s.hosts[:3]...)
	s.settle()
	s.run(time.Second)
	newTopology.Generation, newTopology.Sites = 2, []config.Site{clustertest.NewSite(site, 3, 4, 5), clustertest.NewSite("south", 0, 3, 4)}
	s.topology = newTopology
	for _, h := range s.hosts[3:] {
		h.topology = newTopology
	}
	s.start(s.hosts...)
	for range 100 {
		if duration := s.commit(s.findLeader(site)); duration > 250*time.Millisecond {
			s.fail("a commit took %v during the move", duration)
		}
		s.runUntil("there was a leader", 50*time.Millisecond, func() bool { return s.findLeader(site) != nil })
	}
	s.checker.checkConvergence()
	s.run(15 * time.Second)
	s.crash(s.hosts[:3]...)
	s.start(s.hosts[:3]...)
	for index, expected := range [][]string{{"south"}, {}, {}} {
		if sites := s.hosts[index].driver.GetSites(); !slices.Equal(sites, expected) {
			s.fail("%s holds the sites %q, expected %q", s.hosts[index].name, sites, expected)
		}
	}
}

func newFleet(test *testing.T, siteCount int) *simulation {
	var sites []config.Site
	for index := range siteCount {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site-", index), index%3, (index+1)%3, (index+2)%3))
	}
	s := newSimulation(test, 1, 3, sites...)
	s.start(s.hosts...)
	s.settle()
	return s
}

func TestLeadersReturnToTheirPreferredNodes(t *testing.T) {
	s := newFleet(t, 6)
	s.kill(s.hosts[0])
	s.run(time.Second)
	s.start(s.hosts[0])
	s.run(15 * time.Second)
	for _, site := range s.topology.Sites {
		if leader := s.findLeader(site.Name); leader == nil || leader.name != site.Replicas[0] {
			s.fail("site %s is not led by %s", site.Name, site.Replicas[0])
		}
	}
}

func TestSitesShareMessages(t *testing.T) {
	countMessages := func(siteCount int) int {
		s := newFleet(t, siteCount)
		s.hasWorkload, s.sentCount = false, 0
		s.run(5 * time.Second)
		return s.sentCount
	}
	if few, many := countMessages(3), countMessages(30); many > 2*few {
		t.Errorf("30 idle sites send %d messages and 3 send %d", many, few)
	}
}

func TestSlowApplyAndSnapshotDelayNoCommitOrElection(t *testing.T) {
	s, leader, second, _ := startSite(t, 1)
	leader.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: 3 * time.Second, core.JobSnapshot: 3 * time.Second}
	term := s.getStatus(second, site).Term
	for range 100 {
		if duration := s.commit(second); duration > 50*time.Millisecond || s.getStatus(second, site).Term != term {
			s.fail("a commit took %v", duration)
		}
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	s, leader, second, _ := startSite(t, 1)
	leader.diskLatency = 10 * time.Second
	for range 150 {
		if duration := s.commit(second); duration > 100*time.Millisecond {
			s.fail("a commit took %v", duration)
		}
	}
	if s.findLeader(site) == leader {
		s.fail("%s still leads", leader.name)
	}
	s.run(time.Second)
	s.requireUnavailable(leader, "a write to the disk has taken")
	for range 60 * time.Second / core.TickInterval {
		s.now += core.TickInterval
		leader.driver.Tick(s.getLocalTime(leader), s.getWallMs(leader))
	}
	if err := leader.driver.Err(); err == nil || !strings.Contains(err.Error(), "has not finished in 1m0s") {
		s.fail("the error of %s is %v", leader.name, err)
	}
}

// The vote, the new leader's first entry and the command each wait for a write in flight and then their own.
func TestElectionSucceedsWhenEveryDiskIsSlow(t *testing.T) {
	var durations []time.Duration
	for seed := range *seedCount {
		s, leader, second, _ := startSite(t, seed)
		for _, h := range s.hosts {
			h.diskLatency = 500 * time.Millisecond
		}
		s.run(time.Second)
		s.kill(leader)
		durations = append(durations, s.commit(second))
		s.crash(s.hosts...)
	}
	requireCommitTimes(t, durations, 6*500*time.Millisecond)
}

func TestCommandsAreAppliedOnceAndInOrderWithinATerm(t *testing.T) {
	s, _, second, _ := startSite(t, 1)
	s.hasWorkload, s.lossRate = false, 0.05
	s.run(time.Second)
	record := s.checker.getRecord(site)
	expected := slices.Clone(record.commands)
	for number := range 500 {
		expected = append(expected, fmt.Sprint(number))
		second.driver.Propose(s.getLocalTime(second), site, fmt.Append(nil, number))
		s.run(2 * time.Millisecond)
	}
	second.driver.Propose(s.getLocalTime(second), site, make([]byte, core.MaxCommandBytes+1))
	s.run(3 * time.Second)
	if !slices.Equal(record.commands, expected) || s.getStatus(second, site).DroppedCommandCount != 1 {
		s.fail("applied %q", record.commands)
	}
}
