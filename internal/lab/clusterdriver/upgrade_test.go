package clusterdriver

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// upgradeNodes restarts every node with a release that makes another checksum of each command.
func (s *simulation) upgradeNodes(version uint64) {
	s.crash(s.hosts...)
	s.editOptions = func(options *core.Options) {
		options.ApplyVersion = version
		options.NewStateMachine = func(_ string, store store.Store) core.StateMachine {
			machine := clustertest.NewMachine(store)
			machine.CommandSalt = uint32(version)
			return machine
		}
	}
	s.start(s.hosts...)
}

// waitForAgreement waits until the site is settled. Ready replicas must agree, and two must have a log throughout.
func (s *simulation) waitForAgreement() (copyCount uint64) {
	s.test.Helper()
	states := map[uint64]clustertest.State{}
	checkReplicas := func() {
		logCount := 0
		for _, h := range s.hosts {
			status, state := s.getStatus(h, site), getMachine(h, site).GetState()
			if status.CommitIndex > 0 {
				logCount++
			}
			if !status.Ready {
				continue
			}
			if expected, found := states[state.Index]; found && state != expected {
				s.fail("%s is ready with %+v, and another replica with %+v", h.name, state, expected)
			}
			states[state.Index] = state
		}
		if logCount < 2 {
			s.fail("%d replicas have a log", logCount)
		}
	}
	s.runUntil("the site was settled", time.Minute, func() bool { checkReplicas(); return s.isSettled() })
	for range 500 {
		s.step()
		checkReplicas()
	}
	for _, h := range s.hosts {
		copyCount += s.getStatus(h, site).InstalledSnapshotCount
		s.requireRecordedCommands(h)
	}
	return copyCount
}

func (s *simulation) requireRecordedCommands(h *host) {
	s.test.Helper()
	expected := s.checker.getRecord(site).commands
	commands, err := getMachine(h, site).ReadCommands()
	if err != nil || len(commands) < len(expected) || !slices.Equal(commands[:len(expected)], expected) {
		s.fail("%s lacks some of the %d recorded commands: %v", h.name, len(expected), err)
	}
}

func TestReplicasAgreeAfterEachUpgrade(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, _, second, _ := startSite(t, seed)
			s.crash(second)
			s.run(time.Duration(seed%4*seed) * 400 * time.Millisecond)
			for version := uint64(100); version < 102; version++ {
				s.upgradeNodes(version)
				s.waitForAgreement()
			}
		})
	}
}

func TestReplicasAgreeAfterCrashesDuringAnUpgrade(t *testing.T) {
	for seed := range uint64(12) {
		s, _, _, _ := startSite(t, seed)
		s.run(2 * time.Second)
		s.upgradeNodes(100)
		for range 8 {
			s.run(time.Duration(s.random.IntN(700)) * time.Millisecond)
			s.kill(s.hosts[s.random.IntN(3)])
			s.start(s.hosts...)
		}
		s.waitForAgreement()
	}
}

func TestUpgradeOfAnIdleSiteCopiesNothing(t *testing.T) {
	s, _, _, _ := startSite(t, 1)
	s.hasWorkload = false
	s.run(5 * time.Second)
	s.upgradeNodes(100)
	expect.Equal(t, "copy count", s.waitForAgreement(), 0)
}

func TestForcedRecoveryReplacesALostAgreedState(t *testing.T) {
	s, _, _, _ := startSite(t, 1)
	s.run(2 * time.Second)
	for _, h := range s.hosts {
		h.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: time.Second}
	}
	s.upgradeNodes(100)
	s.run(2 * time.Second)
	index := slices.IndexFunc(s.hosts, func(h *host) bool {
		return strings.Contains(s.getStatus(h, site).Reason, "can differ after the upgrade")
	})
	if index < 0 {
		s.fail("no replica waits for a copy")
	}
	leader := s.findLeader(site)
	s.crash(s.hosts...)
	leader.fs = vfs.NewCrashableMem()
	expect.NoError(t, ChangeDisk(s.hosts[index].fs, func(disk *storage.Disk) error {
		return core.ForceRecovery(disk.FindLog(site), startTimeMs, 1)
	}))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.requireRecordedCommands(leader)
}

// An earlier release dropped a removed site from the topology, so no leader would admit a new member.
func TestUpgradeDiscardsNoReplicaOfAnUnplacedSite(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite("south", 0, 1, 2), clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.run(5 * time.Second)
	s.changeTopology(s.hosts[0], func(topology *config.Topology) { topology.Sites = topology.Sites[:1] })
	s.upgradeNodes(100)
	s.run(10 * time.Second)
	for _, h := range s.hosts {
		expect.Equal(t, "rejoin count of "+h.name, s.getStatus(h, site).RejoinCount, 0)
	}
}

func TestDivergedLeaderHandsOverWhileTheSiteMovesAway(t *testing.T) {
	for seed := range uint64(8) {
		changeLeaderOfUpgradedMovingSite(t, seed)
	}
}

func changeLeaderOfUpgradedMovingSite(t *testing.T, seed uint64) {
	s := newSimulation(t, seed, 6, clustertest.NewSite(site, 0, 1, 2))
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(time.Duration(seed+4) * 700 * time.Millisecond)
	s.crash(s.hosts[3:]...)
	s.changeTopology(s.hosts[0], func(topology *config.Topology) {
		topology.Sites[0] = clustertest.NewSite(site, 3, 4, 5)
	})
	s.run(50 * time.Millisecond)
	s.upgradeNodes(100)
	s.crash(s.hosts[3:]...)
	s.run(3 * time.Second)
	leader := s.findLeader(site)
	s.setIsolated(leader, true)
	s.run(time.Second)
	s.setIsolated(leader, false)
	s.start(s.hosts[3:]...)
	s.runUntil("the site has moved", time.Minute, s.isSettled)
}

// scheduledMachine requires exactly one turn around each call that uses the scheduler's slot.
type scheduledMachine struct {
	*clustertest.Machine
	s         *simulation
	turnCount int
}

func (m *scheduledMachine) BeginTurn() (endTurn func()) {
	m.turnCount++
	return func() { m.turnCount-- }
}

func (m *scheduledMachine) Apply(entry core.Entry) error {
	expect.Equal(m.s.test, "turns during Apply", m.turnCount, 1)
	return m.Machine.Apply(entry)
}

func (m *scheduledMachine) Snapshot() (func(io.Writer) error, error) {
	expect.Equal(m.s.test, "turns during Snapshot", m.turnCount, 1)
	return m.Machine.Snapshot()
}

func TestFingerprintsAndSnapshotsTakeOneTurn(t *testing.T) {
	s, leader, _, _ := startSite(t, 1)
	s.crash(s.hosts...)
	s.hasWorkload = false
	s.editOptions = func(options *core.Options) {
		options.ApplyVersion = 1000
		options.NewStateMachine = func(_ string, store store.Store) core.StateMachine {
			return &scheduledMachine{Machine: clustertest.NewMachine(store), s: s}
		}
	}
	s.start(s.hosts...)
	s.waitForConvergence()
	s.runUntil("a snapshot was taken", time.Minute, func() bool { return s.getStatus(leader, site).SnapshotCount > 0 })
}
