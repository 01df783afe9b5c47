package clusterdriver

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Twins 1 to 3 get the same input in both tests, so no rule passes both. See journal/open/cluster.md.

// startBesideAWipedTwin starts twin-1, and twin-3 with an empty disk and the first topology. twin-4 is down.
func (s *simulation) startBesideAWipedTwin() {
	s.crash(s.hosts[0], s.hosts[2], s.hosts[3])
	s.hosts[2].fs = vfs.NewCrashableMem()
	s.start(s.hosts[:3]...)
	s.run(5 * time.Second)
}

func TestTwinThatCrashesAsAnotherIsWipedWaitsForNoUnrelatedTwin(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	s.startBesideAWipedTwin()
	reason := s.getStatus(s.hosts[0], site).Reason
	s.start(s.hosts[3])
	s.checker.checkConvergence()
	expect.Failure(t, strings.Contains(reason, "until twin-4 answers"), "%s", reason)
}

// twin-3 is no replica when it loses its disk, so the site has had one disk fault.
func TestP3RolledBackReplicaTakesNoWipedFormerVoterForAWitness(t *testing.T) {
	s := newSimulation(t, 1, 4, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Second)
	first, second := s.hosts[0], s.hosts[1]
	oldDisk, oldTopology := first.driver.CopyDisk(), s.topology
	s.setIsolated(second, true)
	s.moveSite(0, 1, 3)
	s.run(2 * deletionTime)
	s.commit(first)
	s.crash(first, s.hosts[2], s.hosts[3])
	first.fs, first.topology = oldDisk, oldTopology
	s.setIsolated(second, false)
	s.startBesideAWipedTwin()
	s.requireUnavailable(first, "until twin-4 answers")
	s.start(s.hosts[3])
	s.checker.checkConvergence()
}
