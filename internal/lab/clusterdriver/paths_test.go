package clusterdriver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

func newPath(roundTripMs float64) linkemu.Conditions {
	path := linkemu.ClearConditions()
	path.DelayMs = roundTripMs / 2
	return path
}

// setPaths applies conditions from each of sources to each other node among targets.
func (s *simulation) setPaths(sources, targets []*host, conditions linkemu.Conditions) {
	for _, from := range sources {
		for _, to := range targets {
			if from != to {
				s.network.SetPath(s.now, from.name, to.name, conditions)
				s.checker.maxPathDelayMs = max(s.checker.maxPathDelayMs, int64(conditions.DelayMs))
			}
		}
	}
}

// startDistantSite is startSite with three zones.
func startDistantSite(test *testing.T, seed uint64, roundTripMs float64) (s *simulation, leader, second, third *host) {
	s = newSimulation(test, seed, 3, clustertest.NewSite(site, 0, 1, 2))
	s.setPaths(s.hosts, s.hosts, newPath(roundTripMs))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second + time.Duration(s.random.IntN(100))*time.Millisecond)
	index := slices.Index(s.hosts, s.findLeader(site))
	return s, s.hosts[index], s.hosts[(index+1)%3], s.hosts[(index+2)%3]
}

// service describes the reads and commands of measureService.
type service struct {
	// longestOutage is the longest time in which no command of the node was applied there.
	longestOutage time.Duration
	readErrors    []error
}

// measureService proposes 500 kB a second on h, as a site of 600 turbines does at most, and reads there.
func (s *simulation) measureService(h *host, duration time.Duration) (result service) {
	machine, progressAt := getMachine(h, site), s.now
	appliedCount := machine.GetState().CommandCount
	for end := s.now + duration; s.now < end; s.run(20 * time.Millisecond) {
		h.driver.Propose(s.getLocalTime(h), site, fmt.Appendf(make([]byte, 10_000), "at %v", s.now))
		s.checker.read(h, site, func(err error) {
			if err != nil {
				result.readErrors = append(result.readErrors, err)
			}
		})
		if count := machine.GetState().CommandCount; count > appliedCount {
			appliedCount, progressAt = count, s.now
		}
		result.longestOutage = max(result.longestOutage, s.now-progressAt)
	}
	return result
}

func (s *simulation) requireService(h *host, duration, maxOutage time.Duration) time.Duration {
	s.test.Helper()
	result := s.measureService(h, duration)
	if result.longestOutage > maxOutage || len(result.readErrors) > 0 {
		s.fail("%s applied nothing for %v, expected at most %v, and %d reads failed: %.300v", h.name,
			result.longestOutage, maxOutage, len(result.readErrors), errors.Join(result.readErrors...))
	}
	return result.longestOutage
}

func TestLossOfAZoneFailsNoRead(t *testing.T) {
	for roundTripMs, maxOutage := range map[float64]time.Duration{
		20: 400 * time.Millisecond, 60: 700 * time.Millisecond, 150: 1400 * time.Millisecond,
	} {
		for name, fault := range map[string]func(*simulation, *host){
			"kill": (*simulation).kill, "cut": func(s *simulation, h *host) { s.crash(h) },
		} {
			t.Run(fmt.Sprint(name, " at ", roundTripMs, " ms"), func(t *testing.T) {
				t.Parallel()
				var outages []time.Duration
				for seed := range *seedCount / 8 {
					s, leader, second, _ := startDistantSite(t, seed, roundTripMs)
					s.requireService(second, time.Second, maxOutage)
					fault(s, leader)
					outages = append(outages, s.requireService(second, 2*time.Second, maxOutage))
					s.crash(s.hosts...)
				}
				requireCommitTimes(t, outages, maxOutage)
			})
		}
	}
}

func TestDistantTwinRejoinsTheEra(t *testing.T) {
	for _, roundTripMs := range []float64{60, 150, 400} {
		s, leader, second, third := startDistantSite(t, 1, roundTripMs)
		era := s.getStatus(leader, site).Era
		s.kill(second)
		s.start(second)
		s.waitForConvergence()
		s.kill(third)
		third.fs = vfs.NewCrashableMem()
		s.start(third)
		s.checker.checkConvergence()
		if actual := s.getStatus(third, site).Era; actual != era {
			s.fail("at %v ms the era has changed from %d to %d", roundTripMs, era, actual)
		}
	}
}

func TestLeaderWithABadPathIsReplaced(t *testing.T) {
	down := linkemu.Conditions{RateKbps: 1e6, UplinkDown: true}
	for name, impair := range map[string]func(s *simulation, leader []*host){
		"slow": func(s *simulation, leader []*host) {
			for roundTripMs := 100.0; roundTripMs <= 500; roundTripMs += 100 {
				s.run(100 * time.Millisecond)
				s.setPaths(leader, s.hosts, newPath(roundTripMs))
				s.setPaths(s.hosts, leader, newPath(roundTripMs))
			}
		},
		"congested outbound": func(s *simulation, leader []*host) {
			s.setPaths(leader, s.hosts, linkemu.Conditions{RateKbps: 2500})
		},
		"congested inbound": func(s *simulation, leader []*host) {
			s.setPaths(s.hosts, leader, linkemu.Conditions{RateKbps: 20})
		},
		"cut outbound": func(s *simulation, leader []*host) { s.setPaths(leader, s.hosts, down) },
		"cut inbound":  func(s *simulation, leader []*host) { s.setPaths(s.hosts, leader, down) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount / 8 {
				s, leader, second, _ := startDistantSite(t, seed, 2)
				impair(s, []*host{leader})
				if outage := s.measureService(second, time.Second).longestOutage; outage > 800*time.Millisecond {
					s.fail("%s applied nothing for %v", second.name, outage)
				}
				s.requireService(second, 2*time.Second, 100*time.Millisecond)
				if status := s.getStatus(second, site); status.Leader == leader.name {
					s.fail("%s still leads", leader.name)
				}
				s.crash(s.hosts...)
			}
		})
	}
}

func TestSlowTwinSaysWhyAndStillAnswers(t *testing.T) {
	s, _, _, third := startDistantSite(t, 1, 2)
	s.setPaths([]*host{third}, s.hosts, newPath(500))
	s.setPaths(s.hosts, []*host{third}, newPath(500))
	s.run(3 * time.Second)
	s.requireService(third, 3*time.Second, time.Second)
	if status := s.getStatus(third, site); status.Ready || !strings.Contains(status.Reason, "check its network") {
		s.fail("%s gives the reason %q", third.name, status.Reason)
	}
}

func TestLeaderStaysIfNoPeerDoesBetter(t *testing.T) {
	s, leader, second, _ := startDistantSite(t, 1, 400)
	term := s.getStatus(leader, site).Term
	s.requireService(second, 10*time.Second, 2*time.Second)
	if actual := s.getStatus(second, site).Term; actual != term {
		s.fail("the term has changed from %d to %d", term, actual)
	}
}

func TestLossBetweenAllTwinsFailsNoRead(t *testing.T) {
	for _, roundTripMs := range []float64{2, 60} {
		t.Run(fmt.Sprint(roundTripMs, " ms"), func(t *testing.T) {
			t.Parallel()
			var outages []time.Duration
			for seed := range *seedCount / 8 {
				s, _, second, _ := startDistantSite(t, seed, roundTripMs)
				path := newPath(roundTripMs)
				path.LossPercent = 20
				s.setPaths(s.hosts, s.hosts, path)
				outages = append(outages, s.requireService(second, 10*time.Second, time.Second))
				s.crash(s.hosts...)
			}
			requireCommitTimes(t, outages, time.Second)
		})
	}
}

func TestTwinThatIsCutOffFromTheLeaderRefersToItsPeer(t *testing.T) {
	s, leader, second, third := startDistantSite(t, 1, 2)
	term := s.getStatus(leader, site).Term
	s.setPaths([]*host{leader}, []*host{third}, linkemu.Conditions{RateKbps: 1e6, UplinkDown: true})
	readErrors := s.measureService(third, 5*time.Second).readErrors
	if len(readErrors) == 0 ||
		slices.ContainsFunc(readErrors, func(err error) bool { return !errors.Is(err, core.ErrCutOff) }) {
		s.fail("the reads on %s have the errors %v", third.name, slices.Compact(readErrors))
	}
	s.requireService(second, time.Second, 100*time.Millisecond)
	if actual := s.getStatus(second, site).Term; actual != term {
		s.fail("the term has changed from %d to %d", term, actual)
	}
}

func TestFollowerWithACongestedPathToTheLeaderIsNotReady(t *testing.T) {
	s, leader, second, third := startDistantSite(t, 1, 2)
	s.setPaths([]*host{second}, []*host{leader}, linkemu.Conditions{RateKbps: 1000})
	s.measureService(second, time.Second)
	if s.getStatus(second, site).Ready || !s.getStatus(leader, site).Ready || !s.getStatus(third, site).Ready {
		s.fail("expected only %s not to be ready", second.name)
	}
}
