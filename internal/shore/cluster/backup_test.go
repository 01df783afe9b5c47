package cluster

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (c *testCluster) fetchBackupSites(index int) ([]string, error) {
	options := c.options[index]
	return FetchBackup(c.test.Context(), options.Credential, options.Topology.Nodes[index].PeerAddress, io.Discard)
}

func TestBackupOfANodeWithoutSitesFails(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.start(3)
	_, err := c.fetchBackupSites(3)
	requireErrorText(t, err, "holds no site")
}

func TestBackupLeavesOutAnUnplannedSiteWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, clustertest.NewSite(testSite, 0, 1, 2), clustertest.NewSite("removed", 0, 1, 2))
	c.start(0)
	waitUntil(t, "both logs are stored", func() bool {
		c.nodes[0].mutex.Lock()
		defer c.nodes[0].mutex.Unlock()
		return !c.nodes[0].disk.HasChanges()
	})
	c.kill(0)
	for index := range c.options {
		c.options[index].Topology.Generation++
		c.options[index].Topology.Sites = c.options[index].Topology.Sites[:1]
	}
	c.start(0, 1, 2)
	expect.Equal(t, "replica count", len(c.nodes[0].Groups()), 2)
	var sites []string
	waitUntil(t, "a backup succeeds", func() bool {
		var err error
		sites, err = c.fetchBackupSites(0)
		return err == nil
	})
	expect.Equal(t, "sites", sites, []string{testSite})
}

const otherSite = "south"

// startWithPanickedSite returns a cluster in which a panic has stopped testSite, an earlier backup, and the
// commands of testSite in it. otherSite has applied one command since.
func startWithPanickedSite(t *testing.T) (c *testCluster, backup []byte, commands []string) {
	c = newTestCluster(t, 3, clustertest.NewSite(testSite, 0, 1, 2), clustertest.NewSite(otherSite, 0, 1, 2))
	for index := range c.options {
		c.options[index].NewStateMachine = func(_ string, store store.Store) StateMachine {
			machine := clustertest.NewMachine(store)
			machine.OnApply = func(entry Entry, _ clustertest.State) {
				if slices.ContainsFunc(entry.Commands, func(command []byte) bool { return string(command) == "bad" }) {
					panic("bad entry")
				}
			}
			return machine
		}
	}
	c.start(0, 1, 2)
	commands = c.commit(c.waitForLeader(), "before", 3)
	backup = c.waitForBackup()
	c.nodes[0].Group(otherSite).Propose([]byte("later"))
	c.commit(0, "discarded", 3)
	c.nodes[0].Group(testSite).Propose([]byte("bad"))
	// The last replica can lose its quorum before it learns of the commit.
	waitUntil(t, "two replicas have panicked", func() bool {
		return len(slices.DeleteFunc(slices.Clone(c.nodes), hasPanicked)) <= 1
	})
	return c, backup, commands
}

func hasPanicked(node *Node) bool {
	return strings.Contains(node.Group(testSite).Status().Reason, "panicked")
}

func TestPartialBackupHoldsTheSitesBesideAPanickedOne(t *testing.T) {
	t.Parallel()
	c, _, _ := startWithPanickedSite(t)
	index := slices.IndexFunc(c.nodes, hasPanicked)
	_, err := c.fetchBackupSites(index)
	requireErrorText(t, err, "panicked")
	expect.Equal(t, "is ErrSiteOmitted", errors.Is(err, ErrSiteOmitted), true)
	var backup bytes.Buffer
	options, address := c.options[index], c.options[index].Topology.Nodes[index].PeerAddress
	waitUntil(t, "a partial backup succeeds", func() bool {
		backup.Reset()
		_, err := FetchPartialBackup(t.Context(), options.Credential, address, &backup)
		return err == nil
	})
	restored, _, err := RestoreBackup(t.TempDir(), clustertest.GetNodeName(0), options.Topology, BackupFile{&backup})
	expect.NoError(t, err)
	expect.Equal(t, "restored sites", restored, []string{otherSite})
}

func TestReplaceSiteRestoresAPanickedSiteAndKeepsTheOthers(t *testing.T) {
	t.Parallel()
	c, backup, expected := startWithPanickedSite(t)
	requireOtherSite := func() {
		for _, node := range c.nodes {
			waitUntil(t, "the other site has its command", func() bool {
				return node.Group(otherSite).StateMachine().(*clustertest.Machine).GetState().CommandCount > 0
			})
		}
	}
	requireOtherSite()
	c.kill(1)
	replaceSite := func(site string, data []byte) error {
		return ReplaceSite(c.options[1].DataDirectory, clustertest.GetNodeName(1), site, c.options[1].Topology,
			BackupFile{bytes.NewReader(data)})
	}
	requireErrorText(t, replaceSite("east", backup), "holds no replica")
	requireErrorText(t, replaceSite(testSite, backup[:len(backup)-1]), "incomplete")
	requireErrorText(t, replaceSite(testSite, []byte(backupMagic+"\x01\x00\x00\x00\x03")), "does not hold site")
	expect.NoError(t, replaceSite(testSite, backup))
	c.start(1)
	c.waitForLeader()
	for index := range c.nodes {
		c.requireCommands(index, expected)
		commands := expect.Must(c.getMachine(index).ReadCommands())
		expect.Equal(t, "has a command after the backup", slices.Contains(commands, "discarded0"), false)
	}
	c.requireCommands(2, c.commit(0, "after", 3))
	requireOtherSite()
}

// An earlier release dropped a removed site from the topology, and kept its data.
func TestRestoreKeepsASiteThatTheTopologyLacks(t *testing.T) {
	t.Parallel()
	old := newTestCluster(t, 3)
	old.start(0, 1, 2)
	expected := old.commit(old.waitForLeader(), "history", 3)
	backup := old.waitForBackup()

	c := newTestCluster(t, 4, clustertest.NewSite(otherSite, 0, 1, 2))
	topology := c.options[0].Topology
	restore := func(index int) error {
		_, _, err := RestoreBackup(c.options[index].DataDirectory, clustertest.GetNodeName(index), topology,
			BackupFile{bytes.NewReader(backup)})
		return err
	}
	requireErrorText(t, restore(1), "first replica")
	expect.NoError(t, restore(0))
	c.start(0, 1, 2, 3)
	waitUntil(t, "the planned site is ready", func() bool { return c.nodes[0].Group(otherSite).Status().Ready })
	waitUntil(t, "a backup holds both sites", func() bool {
		sites, _ := c.fetchBackupSites(0)
		return slices.Contains(sites, testSite) && slices.Contains(sites, otherSite)
	})
	topology.Generation++
	topology.Sites = append(slices.Clip(topology.Sites), clustertest.NewSite(testSite, 1, 2, 3))
	for _, node := range c.nodes {
		expect.NoError(t, node.SetTopology(topology))
	}
	c.requireCommands(3, expected)
}

func (c *testCluster) waitForBackup() []byte {
	var buffer bytes.Buffer
	options := c.options[0]
	waitUntil(c.test, "a backup succeeds", func() bool {
		buffer.Reset()
		_, err := FetchBackup(c.test.Context(), options.Credential, options.Topology.Nodes[0].PeerAddress, &buffer)
		return err == nil
	})
	return buffer.Bytes()
}

func TestReplaceSiteDoesNotMoveClusterTimeAhead(t *testing.T) {
	t.Parallel()
	ahead, punctual := newTestCluster(t, 3), newTestCluster(t, 3)
	for index := range ahead.options {
		ahead.options[index].Clock = &clock.Wall{}
		ahead.options[index].Clock.Step(time.Hour)
	}
	ahead.start(0, 1, 2)
	backup := ahead.waitForBackup()
	replaceSite := func(c *testCluster) error {
		c.waitForLeader()
		c.commit(0, "later", 1)
		c.kill(0)
		return ReplaceSite(c.options[0].DataDirectory, clustertest.GetNodeName(0), testSite, c.options[0].Topology,
			BackupFile{bytes.NewReader(backup)})
	}
	expect.NoError(t, replaceSite(ahead))
	punctual.start(0, 1, 2)
	requireErrorText(t, replaceSite(punctual), "would move cluster time")
}

func TestRestoredClusterStartsNoEarlierThanTheStatedTime(t *testing.T) {
	t.Parallel()
	old := newTestCluster(t, 3)
	old.start(0, 1, 2)
	old.commit(old.waitForLeader(), "history", 1)
	backup := old.waitForBackup()

	c, notBeforeMs := newTestCluster(t, 3), time.Now().Add(time.Hour).UnixMilli()
	directory := c.options[0].DataDirectory
	_, _, err := RestoreBackup(directory, clustertest.GetNodeName(0), c.options[0].Topology,
		BackupFile{bytes.NewReader(backup)})
	expect.NoError(t, err, RaiseClusterTime(directory, notBeforeMs))
	c.start(0, 1, 2)
	leader := c.nodes[c.waitForLeader()]
	waitUntil(t, "cluster time is at least the stated one", func() bool {
		nowMs, isValid := leader.Group(testSite).NowMs()
		return isValid && nowMs >= notBeforeMs
	})
}
