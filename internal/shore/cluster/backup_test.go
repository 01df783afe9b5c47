package cluster

import (
	"io"
	"testing"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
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
