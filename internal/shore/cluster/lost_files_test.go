package cluster

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// removeSealedFile deletes a file on the nodes at indexes, and then makes each of them notice it.
func (c *testCluster) removeSealedFile(name string, indexes ...int) {
	for _, index := range indexes {
		expect.NoError(c.test, os.Remove(c.getSealedPath(index, name)))
	}
	for _, index := range indexes {
		expect.NoError(c.test, c.nodes[index].disk.GetSealedFiles(testSite).Refresh())
	}
}

// waitForLostFiles waits until every node has lostCount lost files, and knows that the site tolerates a stop.
func (c *testCluster) waitForLostFiles(lostCount int) {
	c.test.Helper()
	waitUntil(c.test, "every node has the expected lost files and tolerates a stop", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *Node) bool {
			return node.Group(testSite).CountLostFiles() != lostCount || !node.GetRedundancy(testSite).ToleratesStop()
		})
	})
}

func TestFileThatIsLostEverywhereStopsNeitherMaintenanceNorBackups(t *testing.T) {
	t.Parallel()
	old, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	old.startWithCatalog()
	old.sealFile("a.sst", 0, 1, 2)
	old.sealFile("b.sst", 0, 1, 2)
	old.removeSealedFile("a.sst", 0, 1, 2)
	old.waitForLostFiles(1)
	_, _, err := old.nodes[0].disk.GetSealedFiles(testSite).Seek("a.sst", []byte("key"))
	expect.Equal(t, "a read of the lost file is unavailable", errors.Is(err, store.ErrFileUnavailable), true)

	expect.Equal(t, "lost files of the backup", old.backUp(directory).LostNames, []string{"a.sst"})
	expect.NoError(t, verifyDirectory(directory))
	var file bytes.Buffer
	source := old.options[0]
	expect.Must(FetchBackup(t.Context(), source.Credential, source.Topology.Nodes[0].PeerAddress, &file))
	sites := expect.Must(SummarizeBackup(bytes.NewReader(file.Bytes()),
		func(io.Reader) (uint64, error) { return 7, nil }))
	expect.Equal(t, "the file's sites", sites, []SiteSummary{{testSite, 7, []string{"b.sst"}, []string{"a.sst"}}})
	for _, backup := range []Backup{BackupFile{&file}, directory} {
		expect.Must(newTestCluster(t, 3).restore(0, backup))
	}
	directory.DefersFiles = true
	c := newTestCluster(t, 3)
	expect.Must(c.restore(0, directory))
	c.startWithCatalog()
	c.waitForLostFiles(1)
	for index := range c.nodes {
		expect.Must(os.Stat(c.getSealedPath(index, "b.sst")))
	}
}

func TestLostFileStaysInItsBackupDirectoryAndReturnsFromThere(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	c.startWithCatalog()
	c.sealFile("a.sst", 0, 1, 2)
	c.backUp(directory)
	c.removeSealedFile("a.sst", 0, 1, 2)
	c.waitForLostFiles(1)
	for range 3 {
		expect.Equal(t, "lost file count of the backup", len(c.backUp(directory).LostNames), 0)
	}
	restored := newTestCluster(t, 3)
	expect.Must(restored.restore(0, directory))
	expect.Must(os.Stat(restored.getSealedPath(0, "a.sst")))

	data := expect.Must(os.ReadFile(filepath.Join(directory.getFiles(testSite).Directory, "a.sst")))
	c.kill(1)
	expect.NoError(t, os.WriteFile(c.getSealedPath(1, "a.sst"), data, 0o600))
	c.start(1)
	for index := range c.nodes {
		c.waitForFiles(index, "a.sst")
	}
	c.waitForLostFiles(0)
}

func TestFileIsNotLostWhileAStoppedTwinCanHaveIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	c.sealFile("a.sst", 0, 1, 2)
	c.kill(2)
	c.removeSealedFile("a.sst", 0, 1)
	fetcher, sources := fileFetcher{node: c.nodes[0]}, slices.Clone(c.options[0].Topology.Nodes[1:])
	expect.NoError(t, fetcher.updateLostFiles(t.Context(), testSite, &sources))
	expect.Equal(t, "lost file count", c.nodes[0].Group(testSite).CountLostFiles(), 0)
	c.start(2)
	c.waitForFiles(0, "a.sst")
}

func TestDamagedFileOfADeferredRestoreBecomesLost(t *testing.T) {
	t.Parallel()
	old, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir(), DefersFiles: true}
	old.startWithCatalog()
	old.sealFile("a.sst", 0, 1, 2)
	old.sealFile("b.sst", 0, 1, 2)
	old.backUp(directory)
	expect.NoError(t, os.Truncate(filepath.Join(directory.getFiles(testSite).Directory, "a.sst"), 1000))
	c := newTestCluster(t, 3)
	expect.Must(c.restore(0, directory))
	c.startWithCatalog()
	c.waitForLostFiles(1)
	expect.Equal(t, "lost files of the next backup", c.backUp(directory).LostNames, []string{"a.sst"})
}

func TestFileThatIsLostUnderTwoNamesIsLost(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	c.startWithCatalog()
	c.sealFile("earlier.sst", 0, 1, 2)
	c.backUp(directory)
	for index := range 2 {
		siteStore := c.nodes[index].disk.GetStore(testSite)
		expect.NoError(t, siteStore.DB.Delete(siteStore.Sealed.GetManifestKey("earlier.sst"), pebble.Sync))
	}
	c.sealFile("later.sst", 0, 1)
	c.removeSealedFile("earlier.sst", 0, 1, 2)
	c.removeSealedFile("later.sst", 0, 1)
	c.waitForLostFiles(1)
	for range 3 {
		expect.Equal(t, "lost files of the backup", c.backUp(directory).LostNames, []string{"later.sst"})
	}
	expect.Equal(t, "files of the backup", listSealedNames(t, directory), []string{"earlier.sst"})
	expect.Equal(t, "checkpoint count", len(expect.Must(directory.listCheckpoints(testSite))), 3)
}

func TestFileIsNotLostIfAPeerWithAnotherLostFileHasIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.start(0, 1, 2)
	c.waitForLeader()
	c.sealFile("a.sst", 0, 1, 2)
	fetcher, peer := fileFetcher{node: c.nodes[0]}, c.options[0].Topology.Nodes[1]
	names := fetcher.addRenamedFiles(t.Context(), peer, testSite, []string{"a.sst", "b.sst"}, []string{"c.sst"})
	expect.Equal(t, "the peer's unobtainable files", names, []string{"b.sst", "c.sst"})
}
