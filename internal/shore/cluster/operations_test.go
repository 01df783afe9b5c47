package cluster

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func requireErrorText(test *testing.T, err error, expected string) {
	test.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		test.Fatalf("the error is %v, expected %q", err, expected)
	}
}

func TestBackupRestoresIntoNewCluster(t *testing.T) {
	t.Parallel()
	old := newTestCluster(t, 3)
	old.start(0, 1, 2)
	expected := old.commit(old.waitForLeader(), strings.Repeat("history", 10_000), 25)
	var backup bytes.Buffer
	_, err := FetchBackup(t.Context(), old.options[1].Credential, old.options[1].Topology.Nodes[1].PeerAddress, &backup)
	expect.NoError(t, err)

	c := newTestCluster(t, 3)
	restore := func(index int, data []byte) error {
		_, _, err := RestoreBackup(c.options[index].DataDirectory, clustertest.GetNodeName(index),
			c.options[index].Topology, BackupFile{bytes.NewReader(data)})
		return err
	}
	corrupt := slices.Clone(backup.Bytes())
	corrupt[len(corrupt)/2] ^= 1
	requireErrorText(t, restore(0, corrupt), "checksum mismatch")
	requireErrorText(t, restore(0, backup.Bytes()[:backup.Len()-1]), "incomplete")
	requireErrorText(t, restore(0, []byte("time,value\n")), "not a twinsync backup")
	requireErrorText(t, restore(1, backup.Bytes()), "first replica")
	expect.NoError(t, restore(0, backup.Bytes()))
	requireErrorText(t, restore(0, backup.Bytes()), "already holds")
	c.start(0, 1, 2)
	expected = append(expected, c.commit(c.waitForLeader(), "new", 3)...)
	for index := range c.nodes {
		c.requireCommands(index, expected)
	}
}

func TestForcedRecoveryRebuildsSiteFromOneReplica(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	expected := c.commit(2, "before", 10)
	requireErrorText(t, ForceRecovery(c.options[2].DataDirectory, testSite), "no other process")
	c.kill(2)
	c.commit(0, "discarded", 10)
	c.kill(0)
	c.kill(1)
	expect.NoError(t, os.RemoveAll(c.options[1].DataDirectory))
	requireErrorText(t, ForceRecovery(c.options[1].DataDirectory, testSite), "holds no data")
	expect.NoError(t, ForceRecovery(c.options[2].DataDirectory, testSite))
	c.start(0, 1, 2)
	c.waitForLeader()
	expected = append(expected, c.commit(2, "after", 10)...)
	for index := range c.nodes {
		c.requireCommands(index, expected)
		if commands, _ := c.getMachine(index).ReadCommands(); slices.Contains(commands, "discarded0") {
			t.Errorf("node %d has kept a command of the old epoch", index)
		}
	}
}

func TestCloseHandsOverLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	leader := c.waitForLeader()
	c.nodes[leader].Group(testSite).Propose([]byte("last"))
	expect.NoError(t, errors.Join(c.nodes[leader].Close(), c.nodes[leader].Err()))
	c.nodes[leader] = nil
	c.requireCommands((leader+1)%3, []string{"last"})
}

func TestReplicaMovesToAnotherNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.start(0, 1, 2, 3)
	expected := c.commit(c.waitForLeader(), "before", 10)
	topology := c.nodes[1].GetTopology()
	topology.Sites = []config.Site{clustertest.NewSite(testSite, 3, 1, 2)}
	requireErrorText(t, c.nodes[1].SetTopology(topology), "generation must be above 1")
	topology.Generation++
	expect.NoError(t, c.nodes[1].SetTopology(topology))
	waitUntil(t, "twin-4 has replaced twin-1", func() bool {
		members := c.nodes[1].Group(testSite).Status().Members
		return len(members) == 3 && members[2].Node == "twin-4"
	})
	c.requireCommands(3, expected)
}

func TestDataDirectoryOfAnotherNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	c.kill(0)
	c.options[1].DataDirectory = c.options[0].DataDirectory
	_, err := Open(c.options[1])
	requireErrorText(t, err, "belongs to another node")
}

// limitedFS reports a chosen amount of free space.
type limitedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (fs *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes.Load()}, nil
}

func TestNodeStopsBeforeItsDiskIsFull(t *testing.T) {
	t.Parallel()
	c, fs := newTestCluster(t, 3), &limitedFS{FS: vfs.Default}
	fs.freeBytes.Store(minFreeBytes)
	c.options[0].FS = fs
	c.start(0, 1, 2)
	c.waitForLeader()
	fs.freeBytes.Store(1 << 20)
	<-c.nodes[0].Done()
	requireErrorText(t, c.nodes[0].Err(), "is full: 1 MiB are free")
	c.kill(0)
	expected := c.commit(1, "meanwhile", 5)
	_, err := Open(c.options[0])
	requireErrorText(t, err, "is full")
	fs.freeBytes.Store(minFreeBytes)
	c.start(0)
	c.requireCommands(0, expected)
}

func TestOnlyAShorterRetentionReleasesTheReservedSpace(t *testing.T) {
	t.Parallel()
	fs := &limitedFS{FS: vfs.Default}
	options := Options{FS: fs, DataDirectory: t.TempDir()}
	for index, start := range []struct {
		retention time.Duration
		freeBytes uint64
		isAllowed bool
	}{
		{3 * time.Hour, minFreeBytes, true},
		{3 * time.Hour, minFreeBytes - 1, false},
		{2 * time.Hour, minFreeBytes - 1, true},
		{2 * time.Hour, minExpiringFreeBytes, true},
		{2 * time.Hour, minExpiringFreeBytes - 1, false},
		{2 * time.Hour, recoveredFreeBytes, true},
		{2 * time.Hour, minFreeBytes - 1, false},
	} {
		fs.freeBytes.Store(start.freeBytes)
		options.Retention = start.retention
		node := &Node{options: options}
		node.loadRecordedRetention()
		if err := node.checkFreeSpace(); (err == nil) != start.isAllowed {
			t.Errorf("start %d, %+v, gives the error %v", index, start, err)
		}
	}
}

func TestFailedWriteStopsNode(t *testing.T) {
	for cause, message := range map[syscall.Errno]string{syscall.ENOSPC: "is full", syscall.EIO: "input/output error"} {
		t.Run(cause.Error(), func(t *testing.T) {
			t.Parallel()
			c, fs := newTestCluster(t, 3), vfs.NewCrashableMem()
			var failing atomic.Bool
			c.options[0].FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if failing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return cause
				}
				return nil
			}))
			c.start(0, 1, 2)
			c.waitForLeader()
			failing.Store(true)
			expected := c.commit(1, "meanwhile", 5)
			<-c.nodes[0].Done()
			requireErrorText(t, c.nodes[0].Err(), message)
			requireErrorText(t, c.nodes[0].Group(testSite).Barrier(t.Context()), message)
			c.kill(0)
			c.options[0].FS = fs.CrashClone(vfs.CrashCloneCfg{})
			c.start(0)
			c.requireCommands(0, expected)
		})
	}
}
