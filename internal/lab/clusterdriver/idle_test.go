package clusterdriver

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
)

// startIdleSite returns a site that has had neither a command nor a reader for two minutes.
func startIdleSite(test *testing.T) (s *simulation, leader, second, third *host) {
	s, leader, second, third = startSite(test, 1)
	s.hasWorkload = false
	s.run(2 * time.Minute)
	return s, leader, second, third
}

func TestIdleSiteStaysReadyWithFewEntriesAndSnapshots(t *testing.T) {
	t.Parallel()
	s, _, second, _ := startIdleSite(t)
	before := s.getStatus(second, site)
	for end := s.now + time.Minute; s.now < end; s.step() {
		if !s.isSettled() {
			s.fail("a replica is not ready")
		}
	}
	after := s.getStatus(second, site)
	if count := after.CommitIndex - before.CommitIndex; count < 12 || count > 13 ||
		after.SnapshotCount > before.SnapshotCount+1 || after.Term != before.Term {
		s.fail("a minute has changed %+v to %+v; expected an entry every 5 s", before, after)
	}
}

func TestReadOfAnIdleSiteSeesAFreshEntry(t *testing.T) {
	t.Parallel()
	s, _, _, _ := startIdleSite(t)
	for _, interval := range []time.Duration{3 * time.Second, 400 * time.Millisecond, 50 * time.Millisecond} {
		for index := range 12 {
			h, isDone, startMs := s.hosts[index%3], false, s.getWallMs(s.hosts[0])
			s.checker.read(h, site, func(err error) {
				if ageMs := startMs - getMachine(h, site).GetState().TimeMs; err != nil || ageMs > 130 {
					s.fail("%s read an entry that was %d ms old, with the error %v", h.name, ageMs, err)
				}
				isDone = true
			})
			s.runUntil("the read had ended", 30*time.Millisecond, func() bool { return isDone })
			s.run(interval)
		}
	}
}

func TestIdleSiteFailsOverAndReadmitsAsFastAsABusyOne(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		fault func(*simulation, *host)
		limit time.Duration
	}{
		"kill":       {(*simulation).kill, 100 * time.Millisecond},
		"power loss": {func(s *simulation, h *host) { s.crash(h) }, 250 * time.Millisecond},
	} {
		s, leader, second, _ := startIdleSite(t)
		testCase.fault(s, leader)
		hasPassed := false
		s.checker.read(second, site, func(err error) { hasPassed = err == nil })
		s.runUntil("a read had passed after the "+name, testCase.limit, func() bool { return hasPassed })
		s.run(10 * time.Second)
		s.start(leader)
		s.runUntil("the old leader was ready", time.Second, s.isSettled)
	}
}

func TestConfirmedQuorumShowsEveryCommandAndAddsNoEntry(t *testing.T) {
	t.Parallel()
	s, leader, second, third := startIdleSite(t)
	// confirmQuorum returns the state of h once the quorum is confirmed.
	confirmQuorum := func(h *host) (state clustertest.State) {
		isDone := false
		h.driver.ConfirmQuorum(s.getLocalTime(h), site, func(err error) {
			state, isDone = getMachine(h, site).GetState(), err == nil
		})
		s.runUntil("the quorum was confirmed", 100*time.Millisecond, func() bool { return isDone })
		return state
	}
	before := s.getStatus(leader, site).CommitIndex
	for index := range 40 {
		confirmQuorum(s.hosts[index%3])
		s.run(100 * time.Millisecond)
	}
	if count := s.getStatus(leader, site).CommitIndex - before; count > 1 {
		s.fail("4 s of confirmations made %d entries; expected one every 5 s", count)
	}

	s.setIsolated(third, true)
	applied := getMachine(second, site).GetState().Index
	second.driver.Propose(s.getLocalTime(second), site, []byte("command"))
	s.runUntil("an entry was applied", time.Second, func() bool {
		return getMachine(second, site).GetState().Index > applied
	})
	s.setIsolated(third, false)
	if state := confirmQuorum(third); state.Index <= applied {
		s.fail("%s confirmed entry %d after a later one was applied", third.name, state.Index)
	}
}

func TestNodeWithManyReplicasMakesFewerEntriesBetweenCommands(t *testing.T) {
	t.Parallel()
	var sites []config.Site
	for index := range 250 {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site", index), 0, 1, 2))
	}
	s := newSimulation(t, 1, 3, sites...)
	s.hasWorkload = false
	s.start(s.hosts...)
	s.waitForConvergence()
	name, h := sites[0].Name, s.hosts[0]
	s.run(time.Second)
	before := s.getStatus(h, name).CommitIndex
	for range 3 {
		h.driver.Propose(s.getLocalTime(h), name, []byte("command"))
		for end := s.now + time.Second; s.now < end; s.step() {
			if !s.getStatus(s.hosts[1], name).Ready {
				s.fail("a replica is not ready")
			}
		}
	}
	if count := s.getStatus(h, name).CommitIndex - before; count < 6 || count > 10 {
		s.fail("three commands in 3 s made %d entries; expected one for each, and one every 500 ms", count)
	}
}
