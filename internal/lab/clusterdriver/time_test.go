package clusterdriver

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
)

// The checker compares cluster time with true time at every read.
func TestOneWrongClockNeverMovesClusterTime(t *testing.T) {
	for _, offsetMs := range []int64{-tenYearsMs, -5000, 5000, tenYearsMs} {
		for wrongIndex := range 3 {
			t.Run(fmt.Sprint(offsetMs, " ms on node ", wrongIndex), func(t *testing.T) {
				s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
				s.hosts[wrongIndex].wallOffsetMs = offsetMs
				for range 2 { // the bootstrap, and a restart of all three
					s.start(s.hosts...)
					s.waitForConvergence()
					s.run(7 * time.Second)
					s.kill(s.hosts[(wrongIndex+1)%3])
					count := s.checker.barrierCount
					s.run(7 * time.Second)
					if s.checker.barrierCount == count {
						s.fail("no read passed with one replica down")
					}
					s.crash(s.hosts...)
					s.run(time.Second)
				}
			})
		}
	}
}

func TestNewClusterFollowsALastingMajorityForwardButNeverBack(t *testing.T) {
	s, _, _, _ := startSite(t, 1)
	stepClocks := func(offsetMs int64, duration time.Duration, expectedOffsetMs int64) {
		s.hasWorkload = false
		s.run(time.Second) // the reads in flight end
		s.checker.expectedTimeOffsetMs = expectedOffsetMs
		for _, h := range s.hosts {
			h.wallOffsetMs = offsetMs
		}
		s.run(duration)
		s.hasWorkload = true
		s.run(time.Second)
	}
	hourMs := time.Hour.Milliseconds()
	stepClocks(tenYearsMs, 10*time.Second, 0)
	stepClocks(0, 10*time.Second, 0)
	stepClocks(hourMs, 320*time.Second, hourMs)
	stepClocks(0, 10*time.Second, hourMs)
	s.crash(s.hosts...)
	s.run(20 * time.Second)
	// Cluster time resumes from its stored floor, and so loses the downtime and the start delay.
	s.checker.expectedTimeOffsetMs -= 20_000 + 270
	s.start(s.hosts...)
	count := s.checker.barrierCount
	s.run(2 * time.Second)
	if s.checker.barrierCount == count {
		s.fail("no read passed after the restart")
	}
}
