package clusterdriver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

const site = "north"

// startSite returns three settled replicas, with the leader first.
func startSite(test *testing.T, seed uint64) (s *simulation, leader, second, third *host) {
	s = newSimulation(test, seed, 3, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second + time.Duration(s.random.IntN(100))*time.Millisecond)
	index := slices.Index(s.hosts, s.findLeader(site))
	return s, s.hosts[index], s.hosts[(index+1)%3], s.hosts[(index+2)%3]
}

// commit returns how long a command proposed on h takes until a replica applies it.
func (s *simulation) commit(h *host) time.Duration {
	s.test.Helper()
	command := fmt.Sprint("command at ", s.now)
	h.driver.Propose(s.getLocalTime(h), site, []byte(command))
	return s.runUntil(command+" was applied", 10*time.Second, func() bool {
		return slices.Contains(s.checker.getRecord(site).commands, command)
	})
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
	test.Logf("simulated time to the next commit: median %v, maximum %v", durations[len(durations)/2],
		slices.Max(durations))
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

func TestSlowApplyAndSnapshotDelayNoCommitOrElection(t *testing.T) {
	s, leader, second, _ := startSite(t, 1)
	leader.jobLatencies = map[core.JobKind]time.Duration{
		core.JobApply: 3 * time.Second, core.JobSnapshot: 3 * time.Second,
	}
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

// The vote, the new leader's first entry and the command each wait for a write in flight and then
// their own: six writes at most, and usually four. Detection adds what it does with fast disks.
func TestElectionSucceedsWhenEveryDiskIsSlow(t *testing.T) {
	const writeTime, detectionTime = 500 * time.Millisecond, 100 * time.Millisecond
	var durations []time.Duration
	for seed := range *seedCount {
		s, leader, second, _ := startSite(t, seed)
		for _, h := range s.hosts {
			h.diskLatency = writeTime
		}
		s.run(time.Second)
		s.kill(leader)
		durations = append(durations, s.commit(second))
		s.crash(s.hosts...)
	}
	requireCommitTimes(t, durations, 6*writeTime+detectionTime)
	for percent, writeCount := range map[int]time.Duration{50: 4, 90: 5} {
		if actual, limit := durations[len(durations)*percent/100], writeCount*writeTime+detectionTime; actual > limit {
			t.Errorf("percentile %d is %v, expected at most %v", percent, actual, limit)
		}
	}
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
