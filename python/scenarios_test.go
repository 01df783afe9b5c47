package python_test

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const firstSite, secondSite = apitest.Site, "holm"

// scenario is two sites on three nodes, and a subscriber that has the number 0 of each.
type scenario struct {
	*apitest.Cluster
	t        *testing.T
	devices  map[string]*apitest.Device
	describe subscriber
}

// runScenario runs steps with each of subscriberKinds.
func runScenario(t *testing.T, steps func(s *scenario)) {
	t.Parallel()
	for name, start := range subscriberKinds {
		t.Run(name, func(t *testing.T) {
			s := &scenario{t: t, devices: map[string]*apitest.Device{}}
			s.Cluster = apitest.NewFleet(t, 3, map[string][]int{firstSite: {0, 1, 2}, secondSite: {0, 1, 2}})
			sites := []string{firstSite, secondSite}
			for _, site := range sites {
				s.devices[site] = s.AddDevice(site, "wtg1", slowChannel)
			}
			s.writeNumber(0)
			s.describe = start(t, s.Cluster, sites)
			s.waitForSites("0 fresh", "0 fresh")
			steps(s)
		})
	}
}

func (s *scenario) writeNumber(number float64) {
	for _, device := range s.devices {
		device.Write(apitest.Readings{"x": number})
	}
}

func (s *scenario) waitForSites(first, second string) {
	s.t.Helper()
	expect.WaitUntil(s.t, func() bool { return s.describe(firstSite) == first && s.describe(secondSite) == second },
		func() string {
			return fmt.Sprintf("the sites have %q and %q, expected %q and %q", s.describe(firstSite),
				s.describe(secondSite), first, second)
		})
}

func TestEachSubscriberGetsEverySampleOnceAcrossFailovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Nodes[0].Stop()
		s.writeNumber(1)
		s.waitForSites("0 1 fresh", "0 1 fresh")
		s.Nodes[1].SetMode(firstSite, apitest.Frozen)
		s.Nodes[1].SetMode(secondSite, apitest.Frozen)
		s.writeNumber(2)
		s.waitForSites("0 1 2 fresh", "0 1 2 fresh")
	})
}

func TestEachSubscriberFollowsSitesThatNoNodeServesTogether(t *testing.T) {
	runScenario(t, func(s *scenario) {
		expected := "0 "
		// In each round, the site's only node is another one.
		for round := range 3 {
			for index, node := range s.Nodes {
				for offset, site := range []string{firstSite, secondSite} {
					mode := apitest.Isolated
					if index == (round+offset)%len(s.Nodes) {
						mode = apitest.Healthy
					}
					node.SetMode(site, mode)
				}
			}
			s.writeNumber(float64(round + 1))
			expected += fmt.Sprint(round+1, " ")
			s.waitForSites(expected+"fresh", expected+"fresh")
		}
	})
}

func TestEachSubscriberAppliesAShorterStaleLimit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.devices[firstSite].Restart([]schema.Channel{{Name: "x", Interval: time.Hour / 2}})
		s.devices[secondSite].Restart([]schema.Channel{{Name: "x", Priority: schema.High}})
		s.waitForSites("0 fresh", "0 stale")
		time.Sleep(500 * time.Millisecond)
		s.waitForSites("0 fresh", "0 stale")
	})
}

func TestEachSubscriberLearnsThatARemovedSiteHasMissedSamples(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RemoveSite(secondSite)
		s.waitForSites("0 fresh", "0 stale")
		s.writeNumber(1)
		s.writeNumber(2)
		s.waitForSites("0 1 2 fresh", "0 stale")
		s.AddRemovedSites()
		s.waitForSites("0 1 2 fresh", "0 missed 2 fresh")
	})
}
