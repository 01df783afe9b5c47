package clusterdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/cluster/core"
)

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
	third.fs, former.paused = oldDisk, false
	s.blocked[[2]*host{third, former}] = false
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
	if status := s.getStatus(second, site); status.RejoinCount != 1 || status.InstalledSnapshotCount != 0 ||
		slices.Equal(status.Members, oldMembers) {
		s.fail("expected one rejoin under a new member ID, from the log")
	}
}

func TestSiteSurvivesAnotherWipeOnceTheWipedReplicaIsReady(t *testing.T) {
	s, _, _, _ := startSite(t, 1)
	for range 30 {
		h := s.hosts[s.random.IntN(3)]
		s.kill(h)
		h.fs = vfs.NewCrashableMem()
		s.start(h)
		s.runUntil(h.name+" was ready", 10*time.Second, func() bool { return s.getStatus(h, site).Ready })
	}
	s.checker.checkConvergence()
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

func TestReplicaWithoutItsSnapshotFileCopiesAPeer(t *testing.T) {
	s, _, second, _ := startSite(t, 1)
	restartWithoutFiles := func(hosts ...*host) {
		s.crash(hosts...)
		for _, h := range hosts {
			if err := h.fs.RemoveAll(Directory + "/snapshots"); err != nil {
				t.Fatal(err)
			}
		}
		s.start(hosts...)
	}
	restartWithoutFiles(second)
	s.checker.checkConvergence()
	restartWithoutFiles(s.hosts...)
	s.run(5 * time.Second)
	s.requireUnavailable(s.hosts[0], "restore a backup")
}

func TestLogOutlastsASlowTransferAndInstall(t *testing.T) {
	s, wiped, _, _ := startSite(t, 1)
	s.kill(wiped)
	wiped.fs = vfs.NewCrashableMem()
	wiped.jobLatencies = map[core.JobKind]time.Duration{
		core.JobTransfer: 2 * time.Second, core.JobApply: 6 * time.Second,
	}
	s.start(wiped)
	s.runUntil("a snapshot was installed", time.Minute, func() bool {
		return s.getStatus(wiped, site).InstalledSnapshotCount > 0
	})
	wiped.jobLatencies = nil
	s.checker.checkConvergence()
	if s.getStatus(wiped, site).InstalledSnapshotCount != 1 {
		s.fail("%s needed a second snapshot", wiped.name)
	}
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

// With a full message in each repeated probe, the follower is sent 80 times what it lacks.
func TestCatchUpUnderReadsDoesNotFloodTheFollower(t *testing.T) {
	const commandCount, commandSize = 40, 20_000
	s, leader, _, follower := startSite(t, 1)
	s.kill(follower)
	for index := range commandCount {
		leader.driver.Propose(s.getLocalTime(leader), site, fmt.Appendf(nil, "%*d", commandSize, index))
		s.run(20 * time.Millisecond)
	}
	clear(s.receivedBytes)
	follower.diskLatency = 200 * time.Millisecond
	s.start(follower)
	s.runUntil("the follower caught up", 10*time.Second, func() bool {
		s.checker.read(leader, site, func(error) {})
		return s.getStatus(follower, site).Ready
	})
	if received, limit := s.receivedBytes[follower.name], 10*commandCount*commandSize; received > limit {
		t.Errorf("the follower was sent %d bytes, expected at most %d", received, limit)
	}
}

// The replica cannot rejoin without the third voter, so the term must end. Until then it rejects every probe.
func TestRolledBackReplicaServesIfAVoterFailsAfterItsAnswer(t *testing.T) {
	s, leader, second, third := startSite(t, 1)
	oldDisk := second.driver.CopyDisk()
	s.run(time.Second)
	s.crash(second)
	second.fs, s.blocked[[2]*host{leader, second}] = oldDisk, true
	s.start(second)
	s.run(time.Second)
	s.kill(third)
	s.run(20 * time.Millisecond)
	clear(s.blocked)
	s.commit(leader)
}
