package cluster

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCommandsSurviveFailoverAndRestart(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for index := range c.options {
		c.options[index].SnapshotInterval = 300 * time.Millisecond
	}
	c.start(0, 1, 2)
	leader := c.waitForLeader()
	follower := (leader + 1) % 3
	expected := c.commit(follower, "before", 50)
	c.kill(leader)
	expected = append(expected, c.commit(follower, "after", 50)...)
	c.start(leader)
	c.requireCommands(leader, expected)
	for index := range c.nodes {
		c.kill(index)
	}
	c.start(0, 1, 2)
	for index := range c.nodes {
		c.requireCommands(index, expected)
	}
	timeMs, valid := c.nodes[0].Group(testSite).NowMs()
	if offset := time.Since(time.UnixMilli(timeMs)).Abs(); !valid || offset > time.Minute {
		t.Errorf("cluster time is %v from the wall clock, valid = %v", offset, valid)
	}
}

func TestWipedReplicaReceivesHistory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	leader := c.waitForLeader()
	expected := c.commit(leader, strings.Repeat("history", 20_000), 25) // several chunks
	c.kill(leader)
	expect.NoError(t, os.RemoveAll(c.options[leader].DataDirectory))
	c.start(leader)
	c.waitForLeader()
	c.requireCommands(leader, expected)
	if status := c.nodes[leader].Group(testSite).Status(); status.InstalledSnapshotCount == 0 {
		t.Errorf("no snapshot was installed: %+v", status)
	}
}

func TestBlockedSiteDelaysNoOtherSite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, clustertest.NewSite(testSite, 0, 1, 2), clustertest.NewSite("blocked", 0, 1, 2))
	var blockedCount, appliedCount atomic.Int32
	for index := range c.options {
		c.options[index].NewStateMachine = func(site string, store store.Store) StateMachine {
			machine := clustertest.NewMachine(store)
			countApplied := sync.OnceFunc(func() { appliedCount.Add(1) })
			if site != testSite {
				machine.OnApply = func(Entry, clustertest.State) {
					// A leader that blocks earlier can no longer copy the new site to a follower.
					if countApplied(); appliedCount.Load() >= 3 {
						blockedCount.Add(1)
						<-t.Context().Done()
					}
				}
			}
			return machine
		}
	}
	c.start(0, 1, 2)
	waitUntil(t, "Apply blocks on every node", func() bool { return blockedCount.Load() == 3 })
	c.requireCommands(2, c.commit(c.waitForLeader(), "command", 10))
}

func TestIsolatedReplicaIsUnavailable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	leader := c.waitForLeader()
	c.nodes[leader].SetIsolated(true)
	if err := c.nodes[leader].Group(testSite).Barrier(t.Context()); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("Barrier returned %v, expected ErrUnavailable", err)
	}
	expected := c.commit((leader+1)%3, "during", 5)
	c.nodes[leader].SetIsolated(false)
	c.requireCommands(leader, expected)
}
