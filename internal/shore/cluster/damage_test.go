package cluster

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// corruptTable stops a node, overwrites 16 bytes of the table whose keys start with prefix, and returns its path.
func (c *testCluster) corruptTable(index int, prefix []byte) string {
	c.test.Helper()
	db := c.nodes[index].disk.GetStore(testSite).DB.(*pebble.DB)
	expect.NoError(c.test, db.Compact(c.test.Context(), []byte{0}, []byte{0xff}, false))
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(prefix, store.GetPrefixEnd(prefix)))
	expect.NoError(c.test, err)
	c.kill(index)
	path := filepath.Join(c.options[index].DataDirectory, "db", slices.Concat(levels...)[0].FileNum.String()+".sst")
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	expect.NoError(c.test, err)
	_, err = file.Write(bytes.Repeat([]byte{0xa5}, 16))
	expect.NoError(c.test, errors.Join(err, file.Close()))
	return path
}

func TestNodeWithACorruptTableStopsAndRejoins(t *testing.T) {
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	commands := c.commit(0, "command ", 100)
	c.requireCommands(1, commands)
	prefix := c.nodes[1].disk.GetStore(testSite).Prefix
	storeTable := c.corruptTable(1, prefix)

	c.start(1)
	iterator, err := c.nodes[1].disk.GetStore(testSite).DB.NewIter(&pebble.IterOptions{LowerBound: prefix})
	expect.NoError(t, err)
	if isValid := iterator.First(); iterator.Close() == nil || isValid {
		t.Fatal("a read of the corrupt table succeeded")
	}
	<-c.nodes[1].Done()
	if err := c.nodes[1].Err(); !errors.Is(err, storage.ErrDamaged) || !strings.Contains(err.Error(), storeTable) {
		t.Fatalf("the node stopped with %v, expected damage in %s", err, storeTable)
	}
	c.kill(1)
	c.start(1)
	c.waitForLeader()
	c.requireCommands(1, commands)
	_, err = os.Stat(filepath.Join(c.options[1].DataDirectory, "damaged-1", "db", filepath.Base(storeTable)))
	expect.NoError(t, err)
}

func TestNodesThatAreAllDamagedDoNotCreateAnEmptySite(t *testing.T) {
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	for index := range c.nodes {
		c.corruptTable(index, []byte{'m'}) // the metadata, which a start reads
	}
	c.start(0, 1, 2)
	waitUntil(t, "the first replica refuses to create the site", func() bool {
		status := c.nodes[0].Group(testSite).Status()
		expect.Equal(t, "ready", status.Ready, false)
		return strings.Contains(status.Reason, "restore a backup")
	})
}
