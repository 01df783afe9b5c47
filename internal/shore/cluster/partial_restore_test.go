package cluster

import (
	"bytes"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSiteThatNoTwinHasRestoredIsNotCreated(t *testing.T) {
	t.Parallel()
	newCluster := func() *testCluster {
		return newTestCluster(t, 3, clustertest.NewSite(testSite, 0, 1, 2), clustertest.NewSite(otherSite, 1, 2, 0))
	}
	old := newCluster()
	old.start(0, 1, 2)
	expected := old.commit(old.waitForLeader(), "history", 3)
	backup := old.waitForBackup()

	c := newCluster()
	restore := func(index int) []string {
		restored, _, err := RestoreBackup(c.options[index].DataDirectory, clustertest.GetNodeName(index),
			c.options[index].Topology, BackupFile{bytes.NewReader(backup)})
		expect.NoError(t, err)
		return restored
	}
	expect.Equal(t, "restored sites", restore(0), []string{testSite})
	c.start(0, 1, 2)
	c.requireCommands(1, expected)
	waitUntil(t, "the other site asks for a restore", func() bool {
		status := c.nodes[1].Group(otherSite).Status()
		if status.Ready {
			t.Fatal("the other site was created anew")
		}
		return strings.Contains(status.Reason, "restore a backup")
	})

	c.kill(1)
	expect.Equal(t, "restored sites", restore(1), []string{otherSite})
	c.start(1)
	for _, node := range c.nodes {
		waitUntil(t, "the other site is ready", func() bool { return node.Group(otherSite).Status().Ready })
	}
}
