package cluster

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// commitToCatalog returns the commands of the catalog on the node at index, once they include command.
func (c *testCluster) commitToCatalog(index int, command string) (commands []string) {
	c.test.Helper()
	group := c.nodes[index].GetCatalog()
	waitUntil(c.test, "the catalog has applied "+command, func() bool {
		if group.Barrier(c.test.Context()) != nil {
			return false
		}
		group.Propose([]byte(command))
		commands, _ = group.StateMachine().(*clustertest.Machine).ReadCommands()
		return slices.Contains(commands, command)
	})
	return commands
}

// replaceTestSite restarts the node at index after a ReplaceSite.
func (c *testCluster) replaceTestSite(index int, backup []byte) {
	c.kill(index)
	options := c.options[index]
	expect.NoError(c.test, ReplaceSite(options.DataDirectory, clustertest.GetNodeName(index), testSite,
		options.Topology, BackupFile{bytes.NewReader(backup)}))
	c.start(index)
}

func TestReplaceSiteRestoresALostCatalogOfWhichAFormerReplicaIsLeft(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	c.startWithCatalog()
	c.commitToCatalog(0, "before the backup")
	backup := c.waitForBackup()
	// A node that is down keeps its replicas through the move.
	c.kill(0)
	moved := c.options[0].Topology
	moved.Generation, moved.Sites = moved.Generation+1, []config.Site{clustertest.NewSite(testSite, 1, 2, 3)}
	for index := 1; index < 4; index++ {
		c.kill(index)
		expect.NoError(t, os.RemoveAll(c.options[index].DataDirectory))
		c.options[index].Topology = moved
	}
	c.start(0, 1, 2, 3)
	waitUntil(t, "twin-2 knows of the former replicas", func() bool {
		c.nodes[1].mutex.Lock()
		defer c.nodes[1].mutex.Unlock()
		return hasLineage(c.nodes[1].disk, testSite) && hasLineage(c.nodes[1].disk, topology.CatalogName)
	})
	expect.NoError(t, c.nodes[1].Close())
	c.nodes[1] = nil
	c.replaceTestSite(1, backup)
	expect.Equal(t, "the first command", c.commitToCatalog(2, "after the restore")[0], "before the backup")
}

func TestReplaceSiteKeepsAnIntactCatalog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.startWithCatalog()
	backup := c.waitForBackup()
	c.commitToCatalog(1, "after the backup")
	c.replaceTestSite(1, backup)
	expect.Equal(t, "the first command", c.commitToCatalog(1, "after the restore")[0], "after the backup")
}
