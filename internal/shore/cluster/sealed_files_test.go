package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func getSealedValue(name string) []byte { return bytes.Repeat([]byte(name), store.PartBytes/3) }

// sealFile writes and lists a file of two parts on the nodes at indexes, as each replica's sealing does.
func (c *testCluster) sealFile(name string, indexes ...int) {
	for _, index := range indexes {
		siteStore := c.nodes[index].disk.GetStore(testSite)
		expect.NoError(c.test, siteStore.Sealed.Write(name, func(add func(key, value []byte) error) error {
			return add([]byte("key"), getSealedValue(name))
		}))
		expect.NoError(c.test, siteStore.DB.Set(siteStore.Sealed.GetManifestKey(name), nil, pebble.Sync))
	}
}

func (c *testCluster) getSealedPath(index int, name string) string {
	return filepath.Join(c.options[index].DataDirectory, "sealed", testSite, name)
}

// waitForFiles waits until a node lists exactly the files called names, and reads each.
func (c *testCluster) waitForFiles(index int, names ...string) {
	c.test.Helper()
	files := c.nodes[index].disk.GetSealedFiles(testSite)
	for _, name := range names {
		waitUntil(c.test, "the file "+name+" reads back", func() bool {
			_, value, _ := files.Seek(name, []byte("key"))
			return bytes.Equal(value, getSealedValue(name))
		})
	}
	expect.Equal(c.test, "manifest", expect.Must(files.ListManifest()), names)
}

// blockFetches makes the node at index fail to store any part of a file, until the result is cleared.
func (c *testCluster) blockFetches(index int) *atomic.Bool {
	isBlocked := new(atomic.Bool)
	isBlocked.Store(true)
	c.options[index].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isBlocked.Load() && strings.HasSuffix(op.Path, ".part") {
			return syscall.ENOSPC
		}
		return nil
	}))
	return isBlocked
}

func TestReturningReplicaServesFirstAndFetchesOnlyTheFilesThatItLacks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for index := range c.options {
		c.options[index].SnapshotInterval, c.options[index].RetainedEntryCount = 100*time.Millisecond, 1
	}
	c.start(0, 1, 2)
	c.waitForLeader()
	c.sealFile("a.sst", 0, 1, 2)
	before := expect.Must(os.Stat(c.getSealedPath(2, "a.sst")))
	absentIndex := c.nodes[0].Group(testSite).Status().CommitIndex + 20
	c.kill(2)
	c.sealFile("b.sst", 0, 1)
	expected := c.commit(c.waitForLeader(), "absent", 3)
	waitUntil(t, "the logs are truncated", func() bool {
		return min(c.nodes[0].Group(testSite).Status().SnapshotIndex,
			c.nodes[1].Group(testSite).Status().SnapshotIndex) > absentIndex+10
	})
	isBlocked := c.blockFetches(2)
	c.start(2)
	c.waitForLeader()
	c.requireCommands(2, expected)
	expect.Equal(t, "lacking file count", c.nodes[2].Group(testSite).CountLackingFiles(), 1)
	expect.Equal(t, "missing twins", c.nodes[2].GetRedundancy(testSite).MissingTwins, []string{"twin-3"})
	_, err := c.fetchBackupSites(2)
	requireErrorText(t, err, "lacks 1 files of sealed history")

	isBlocked.Store(false)
	c.kill(2)
	c.start(2)
	c.waitForFiles(2, "a.sst", "b.sst")
	after := expect.Must(os.Stat(c.getSealedPath(2, "a.sst")))
	expect.Equal(t, "a.sst is the same file", os.SameFile(before, after), true)
	waitUntil(t, "the site tolerates a stop", func() bool { return c.nodes[0].GetRedundancy(testSite).ToleratesStop() })
}

func TestDamagedFileIsReplacedFromThePeerWhoseCopyIsIntact(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	c.sealFile("a.sst", 0, 1, 2)
	for index := range 2 {
		data := expect.Must(os.ReadFile(c.getSealedPath(index, "a.sst")))
		data[len(data)/2]++
		expect.NoError(t, os.WriteFile(c.getSealedPath(index, "a.sst"), data, 0o600))
	}
	_, err := c.fetchBackupSites(1)
	requireErrorText(t, err, "a.sst")
	c.waitForFiles(1, "a.sst")
	c.waitForFiles(0, "a.sst")
}

func TestBackupCarriesSealedFilesIntoANewCluster(t *testing.T) {
	t.Parallel()
	old := newTestCluster(t, 3)
	old.start(0, 1, 2)
	old.commit(old.waitForLeader(), "history", 3)
	old.sealFile("a.sst", 1)
	old.sealFile("b.sst", 1)
	var backup bytes.Buffer
	source := old.options[1]
	expect.Must(FetchBackup(t.Context(), source.Credential, source.Topology.Nodes[1].PeerAddress, &backup))

	c := newTestCluster(t, 3)
	expect.Must(c.restore(0, BackupFile{&backup}))
	c.start(0, 1, 2)
	c.waitForLeader()
	for index := range c.nodes {
		c.waitForFiles(index, "a.sst", "b.sst")
	}
}

func TestMovingReplicaStaysUntilItsSuccessorHasItsFiles(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	isBlocked := c.blockFetches(3)
	c.start(0, 1, 2, 3)
	expected := c.commit(c.waitForLeader(), "before", 3)
	c.sealFile("a.sst", 0, 1, 2)
	topology := c.nodes[1].GetTopology()
	topology.Generation++
	topology.Sites = []config.Site{clustertest.NewSite(testSite, 3, 1, 2)}
	expect.NoError(t, c.nodes[1].SetTopology(topology))
	waitUntil(t, "twin-4 has the log", func() bool {
		group := c.nodes[3].Group(testSite)
		return group != nil && group.Status().AppliedIndex > group.Status().SnapshotIndex+30
	})
	expect.Equal(t, "member count", len(c.nodes[1].Group(testSite).Status().Members), 4)
	isBlocked.Store(false)
	c.kill(3)
	c.start(3)
	c.waitForFiles(3, "a.sst")
	waitUntil(t, "twin-1 has deleted its files", func() bool {
		_, err := os.Stat(c.getSealedPath(0, ""))
		return os.IsNotExist(err)
	})
	c.requireCommands(3, expected)
}
