package clusterdriver

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// enableFastForward lets the smallest state qualify, and the log outlast an absence of minutes.
func enableFastForward(options *core.Options) {
	options.MinFastForwardBytes, options.RetainedEntryCount = 1, 100_000
}

// startWithAbsentTwin returns a simulation of siteCount sites, whose host absent has been down for 10 s.
func startWithAbsentTwin(t *testing.T, seed uint64, siteCount int) (s *simulation, absent *host) {
	sites := []config.Site{clustertest.NewSite(site, 0, 1, 2)}
	for len(sites) < siteCount {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site-", len(sites)), 1, 2, 0))
	}
	s = newSimulation(t, seed, 3, sites...)
	s.editOptions = enableFastForward
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(3 * time.Second)
	absent = s.hosts[seed%3]
	s.kill(absent)
	s.run(10 * time.Second)
	return s, absent
}

// countAppliedEntries returns the number of entries that h's state machine gets from now on.
func countAppliedEntries(h *host) *int {
	machine, count := getMachine(h, site), new(int)
	check := machine.OnApply
	machine.OnApply = func(entry core.Entry, state clustertest.State) {
		*count++
		check(entry, state)
	}
	return count
}

func TestReturningReplicaSkipsTheEntriesThatItHasMissed(t *testing.T) {
	for seed := range uint64(6) {
		s, absent := startWithAbsentTwin(t, seed, 1)
		s.start(absent)
		appliedCount := countAppliedEntries(absent)
		s.runUntil("the replica was ready", 5*time.Second, func() bool { return s.getStatus(absent, site).Ready })
		if *appliedCount > 50 {
			t.Errorf("seed %d: the replica has applied %d entries, expected at most 50", seed, *appliedCount)
		}
		s.checker.checkConvergence()
		counters := s.getStatus(absent, site).Counters
		expect.Equal(t, "fast-forwards", counters.FastForwardCount, 1)
		expect.Equal(t, "copies of the whole site", counters.InstalledSnapshotCount+counters.RejoinCount, 0)
	}
}

func TestEachTwinInTurnFastForwardsAllOfItsSites(t *testing.T) {
	s, absent := startWithAbsentTwin(t, 0, 6)
	s.start(absent)
	for _, h := range s.hosts {
		s.checker.checkConvergence()
		s.run(time.Second)
		s.kill(h)
		s.run(2 * time.Second)
		s.start(h)
		s.checker.checkConvergence()
		for _, planned := range s.topology.Sites {
			expect.Equal(t, planned.Name+" on "+h.name, s.getStatus(h, planned.Name).FastForwardCount, 1)
		}
	}
}

func TestIdleProcessorsReplayWhileTheNetworkIsSlow(t *testing.T) {
	s, absent := startWithAbsentTwin(t, 0, 24)
	s.bulkBytesPerSecond = 2000
	s.start(absent)
	s.checker.checkConvergence()
	replayCount := 0
	for _, planned := range s.topology.Sites {
		replayCount += 1 - int(s.getStatus(absent, planned.Name).FastForwardCount)
	}
	if replayCount < 8 || replayCount == len(s.topology.Sites) {
		t.Errorf("%d of %d sites were replayed, expected some of each kind", replayCount, len(s.topology.Sites))
	}
}

func TestReplicaCancelsAStateThatArrivesSlowerThanAReplay(t *testing.T) {
	for _, bytesPerSecond := range []int{1 << 20, 64 << 20} {
		s, absent := startWithAbsentTwin(t, 0, 1)
		for range 40 {
			s.hosts[1].driver.Propose(s.getLocalTime(s.hosts[1]), site, make([]byte, 500<<10))
			s.run(100 * time.Millisecond)
		}
		s.bulkBytesPerSecond = bytesPerSecond
		s.start(absent)
		s.runUntil("the replica was ready", 5*time.Second, func() bool { return s.getStatus(absent, site).Ready })
		expect.Equal(t, "has fast-forwarded", s.getStatus(absent, site).FastForwardCount == 1, bytesPerSecond > 1<<20)
		s.run(10 * time.Second)
		expect.Equal(t, "the path is idle", s.bulkIdleAt < s.now, true)
		s.checker.checkConvergence()
	}
}

func TestStallOfBothPeersEndsNoFastForward(t *testing.T) {
	s, absent := startWithAbsentTwin(t, 0, 6)
	for _, h := range s.hosts[1:] {
		h.jobLatencies = map[core.JobKind]time.Duration{core.JobTransfer: 200 * time.Millisecond}
	}
	s.start(absent)
	s.run(150 * time.Millisecond)
	s.hosts[1].paused, s.hosts[2].paused = true, true
	s.run(600 * time.Millisecond)
	s.hosts[1].paused, s.hosts[2].paused = false, false
	s.checker.checkConvergence()
	for _, planned := range s.topology.Sites {
		expect.Equal(t, "fast-forwards of "+planned.Name, s.getStatus(absent, planned.Name).FastForwardCount, 1)
	}
}

func TestCrashAtAnyMomentOfAFastForwardLeavesHistoryWhole(t *testing.T) {
	for step := range uint64(36) {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			s, absent := startWithAbsentTwin(t, step, 1)
			s.start(absent)
			s.run(time.Duration(step) * 15 * time.Millisecond)
			victims := [][]*host{{absent}, {s.hosts[(step+1)%3]}, {s.hosts[(step+2)%3]}, s.hosts}[step%4]
			s.crash(victims...)
			s.run(time.Duration(step%5) * time.Second)
			s.start(victims...)
			s.checker.checkConvergence()
		})
	}
}

func TestFastForwardOverwritesWhatNoPeerHasVerified(t *testing.T) {
	s, absent := startWithAbsentTwin(t, 0, 1)
	var siteStore store.Store
	s.editOptions = func(options *core.Options) {
		enableFastForward(options)
		options.SnapshotInterval = time.Hour
		options.NewStateMachine = func(site string, opened store.Store) core.StateMachine {
			siteStore = opened
			return s.checker.newMachine(absent, site, opened)
		}
	}
	s.start(absent)
	s.checker.checkConvergence()
	// Without the third twin, nobody outvotes the replica, and it stores further entries.
	s.hosts[2].paused = true
	s.run(time.Second)
	s.corruptState(absent)
	iterator, err := siteStore.DB.NewIter(
		&pebble.IterOptions{LowerBound: siteStore.Prefix, UpperBound: store.GetPrefixEnd(siteStore.Prefix)})
	expect.NoError(t, err)
	iterator.Last()
	expect.NoError(t, siteStore.DB.Set(iterator.Key(), []byte("corrupt"), pebble.Sync))
	expect.NoError(t, iterator.Close())
	s.run(500 * time.Millisecond)
	s.kill(absent)
	s.hosts[2].paused = false
	s.run(3 * time.Second)
	s.start(absent)
	s.checker.checkConvergence()
	expect.Equal(t, "fast-forwards", s.getStatus(absent, site).FastForwardCount, 1)
}

// undoingMachine empties its store beyond the applied commands at its first entry, as the start of an epoch does.
type undoingMachine struct {
	*clustertest.Machine
	store     store.Store
	hasUndone bool
}

func (m *undoingMachine) Apply(entry core.Entry) error {
	if !m.hasUndone {
		m.hasUndone = true
		start := binary.BigEndian.AppendUint64(m.store.NewKey(), m.GetState().CommandCount)
		if err := m.store.DB.DeleteRange(start, store.GetPrefixEnd(m.store.Prefix), pebble.Sync); err != nil {
			return err
		}
	}
	return m.Machine.Apply(entry)
}

func TestFastForwardRestoresWhatAnInterruptedReplayHasUndone(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
	useOneSnapshot := func(options *core.Options) {
		enableFastForward(options)
		options.SnapshotInterval = time.Hour
	}
	s.editOptions = useOneSnapshot
	s.start(s.hosts...)
	s.waitForConvergence()
	h := s.hosts[2]
	for range 8 {
		s.hosts[0].driver.Propose(s.getLocalTime(s.hosts[0]), site, make([]byte, 300<<10))
		s.run(time.Second)
	}
	s.kill(h)
	var machine *undoingMachine
	s.hasWorkload = false
	s.editOptions = func(options *core.Options) {
		options.NewStateMachine = func(_ string, opened store.Store) core.StateMachine {
			machine = &undoingMachine{Machine: clustertest.NewMachine(opened), store: opened}
			return machine
		}
		options.MinFastForwardBytes = math.MaxInt64
	}
	h.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: 200 * time.Millisecond}
	s.start(h)
	s.runUntil("the replay began", 5*time.Second, func() bool { return machine.hasUndone })
	s.kill(h)
	s.editOptions, h.jobLatencies = useOneSnapshot, nil
	s.start(h)
	s.checker.checkConvergence()
}

func TestReturningReplicaReplaysBesidePeersOfAnOlderRelease(t *testing.T) {
	s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
	upgraded := s.hosts[0]
	s.editOptions = func(options *core.Options) {
		options.Capabilities, options.RetainedEntryCount = olderRelease, 10_000
	}
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(3 * time.Second)
	s.kill(upgraded)
	s.run(3 * time.Second)
	s.editOptions = enableFastForward
	s.start(upgraded)
	s.checker.checkConvergence()
	expect.Equal(t, "fast-forwards", s.getStatus(upgraded, site).FastForwardCount, 0)
}

func TestRandomFaultsWithFastForward(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaultsWith(t, seed, func(options *core.Options) {
				if options.MinFastForwardBytes = 1; seed%2 == 0 {
					enableFastForward(options)
				}
			})
		})
	}
}

func TestQuickRestartBesideAStoppedTwinWaitsForNoStateThatNobodyCanVerify(t *testing.T) {
	for seed := range uint64(12) {
		s, _ := startWithAbsentTwin(t, seed, 1)
		restarted := s.hosts[(seed+1+seed/3%2)%3]
		// The survivor then applies entries that the other never verifies.
		restarted.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: 150 * time.Millisecond}
		s.run(time.Second)
		s.kill(restarted)
		restarted.jobLatencies = nil
		s.start(restarted)
		if !s.servesWithin(restarted, 2*time.Second) {
			t.Errorf("seed %d: %s has not served within 2 s", seed, restarted.name)
		}
	}
}

func TestOnlyATwinWithoutAMajorityIsCutOff(t *testing.T) {
	s, absent := startWithAbsentTwin(t, 0, 1)
	expect.Equal(t, "cut off beside one peer", s.hosts[1].driver.IsCutOff(), false)
	s.setIsolated(absent, true)
	s.start(absent)
	s.run(3 * time.Second)
	expect.Equal(t, "cut off alone", absent.driver.IsCutOff(), true)
}
