package clusterdriver

import (
	"testing"
	"time"
)

// startIdleSite returns a site that has had neither a command nor a reader for two minutes.
func startIdleSite(test *testing.T, seed uint64) (s *simulation, leader, second, third *host) {
	s, leader, second, third = startSite(test, seed)
	s.hasWorkload = false
	s.run(2 * time.Minute)
	return s, leader, second, third
}

func TestIdleSiteStaysReadyWithFewEntriesAndSnapshots(t *testing.T) {
	t.Parallel()
	s, _, second, _ := startIdleSite(t, 1)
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
	s, _, _, _ := startIdleSite(t, 1)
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
		s, leader, second, _ := startIdleSite(t, 1)
		testCase.fault(s, leader)
		hasPassed := false
		s.checker.read(second, site, func(err error) { hasPassed = err == nil })
		s.runUntil("a read had passed after the "+name, testCase.limit, func() bool { return hasPassed })
		s.run(10 * time.Second)
		s.start(leader)
		s.runUntil("the old leader was ready", time.Second, s.isSettled)
	}
}
