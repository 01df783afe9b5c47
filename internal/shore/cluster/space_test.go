package cluster

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// fixedSpaceFS reports spareBytes of free space above what stops a node.
type fixedSpaceFS struct {
	vfs.FS
	spareBytes atomic.Uint64
}

func (fs *fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: minFreeBytes + fs.spareBytes.Load()}, nil
}

func TestReplicaWithoutSpaceForTwoStoresDeletesItsOwnFirst(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for index := range c.options {
		c.options[index].SnapshotInterval, c.options[index].RetainedEntryCount = 200*time.Millisecond, 5
	}
	c.start(0, 1, 2)
	c.waitForLeader()
	expected := c.commit(2, "command ", 10)
	db := c.nodes[2].disk.GetStore(testSite).DB
	expect.NoError(t, db.Flush())
	c.kill(2)
	commitIndex := c.nodes[c.waitForLeader()].Group(testSite).Status().CommitIndex
	waitUntil(t, "both logs are truncated", func() bool {
		getIndex := func(node int) uint64 { return c.nodes[node].Group(testSite).Status().SnapshotIndex }
		return min(getIndex(0), getIndex(1)) > commitIndex+20
	})

	fs := &fixedSpaceFS{FS: vfs.Default}
	c.options[2].FS = fs
	c.start(2)
	waitUntil(t, "the replica has deleted its store, and says that it still lacks space", func() bool {
		size := expect.Must(c.nodes[2].disk.GetStore(testSite).DB.EstimateDiskUsage([]byte("s"), []byte("s\xff")))
		return size == 0 && strings.Contains(c.nodes[2].Group(testSite).Status().Reason, "no space")
	})
	fs.spareBytes.Store(64 << 20)
	c.waitForLeader()
	c.requireCommands(2, expected)
}
