package cluster

import (
	"errors"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startWithCatalog starts all nodes, as a deployment has them.
func (c *testCluster) startWithCatalog() {
	for index := range c.options {
		c.options[index].HasCatalog = true
		c.start(index)
	}
	waitUntil(c.test, "every replica is ready", func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *Node) bool {
			return slices.ContainsFunc(node.listGroups(), func(group *Group) bool { return !group.Status().Ready })
		})
	})
}

// tryBackUp writes a backup with the first node's credential, and returns the result of each site.
func (c *testCluster) tryBackUp(directory BackupDirectory) (map[string]SiteBackup, error) {
	results := map[string]SiteBackup{}
	writer := BackupWriter{directory, c.options[0].Credential, c.options[0].Topology, 2}
	return results, writer.Write(c.test.Context(), func(result SiteBackup) { results[result.Site] = result })
}

// backUp returns the result of testSite in a complete backup.
func (c *testCluster) backUp(directory BackupDirectory) SiteBackup {
	c.test.Helper()
	results, err := c.tryBackUp(directory)
	for _, result := range results {
		err = errors.Join(err, result.Err)
	}
	expect.NoError(c.test, err)
	return results[testSite]
}

func (c *testCluster) restore(index int, backup Backup) ([]string, error) {
	options := c.options[index]
	restored, _, err := RestoreBackup(options.DataDirectory, clustertest.GetNodeName(index), options.Topology, backup)
	return restored, err
}

func verifyDirectory(directory BackupDirectory) error {
	bySite, err := directory.ListCheckpoints()
	for _, checkpoints := range bySite {
		directory.Verify(checkpoints, func(_ Checkpoint, _ CheckpointFiles, damage error) {
			err = errors.Join(err, damage)
		})
	}
	return err
}

func listSealedNames(t *testing.T, directory BackupDirectory) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directory.getFiles(testSite).Directory, "*.sst*"))
	expect.NoError(t, err)
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestBackupDirectoryCoversEverySiteAndCopiesOnlyNewFiles(t *testing.T) {
	t.Parallel()
	newCluster := func() *testCluster {
		return newTestCluster(t, 4, clustertest.NewSite(testSite, 0, 1, 2), clustertest.NewSite(otherSite, 3, 1, 2))
	}
	old, directory := newCluster(), BackupDirectory{Path: filepath.Join(t.TempDir(), "backup")}
	old.startWithCatalog()
	_, err := old.nodes[3].GetBackupAge()
	expect.Equal(t, "the node knows of no backup", errors.Is(err, os.ErrNotExist), true)
	old.sealFile("a.sst", 0, 1, 2)
	old.sealFile("b.sst", 0, 1, 2)
	expect.Equal(t, "new files of the first backup", old.backUp(directory).NewFileCount, 2)
	expect.Must(old.nodes[3].GetBackupAge())

	expected := old.commit(0, "history", 3)
	old.sealFile("c.sst", 0, 1, 2)
	for index := range 3 {
		siteStore := old.nodes[index].disk.GetStore(testSite)
		expect.NoError(t, siteStore.DB.Delete(siteStore.Sealed.GetManifestKey("a.sst"), pebble.Sync))
	}
	second := old.backUp(directory)
	expect.Equal(t, "new and all files", []int{second.NewFileCount, second.FileCount}, []int{1, 2})
	expect.Equal(t, "less than two files were copied", second.CopiedBytes < 2*store.PartBytes, true)
	expect.Equal(t, "files of both backups", listSealedNames(t, directory), []string{"a.sst", "b.sst", "c.sst"})
	old.backUp(directory)
	expect.Equal(t, "files", listSealedNames(t, directory), []string{"b.sst", "c.sst"})
	expect.NoError(t, verifyDirectory(directory))

	c := newCluster()
	expect.Equal(t, "sites of twin-1", expect.Must(c.restore(0, directory)), []string{testSite})
	expect.Equal(t, "sites of twin-4", expect.Must(c.restore(3, directory)), []string{otherSite})
	c.startWithCatalog()
	for index := range 3 {
		c.requireCommands(index, expected)
		c.waitForFiles(index, "b.sst", "c.sst")
	}
}

func TestDeploymentThatHasLostItsDataCannotReplaceItsBackup(t *testing.T) {
	t.Parallel()
	old, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	old.startWithCatalog()
	expected := old.commit(0, "history", 3)
	old.sealFile("a.sst", 0, 1, 2)
	old.backUp(directory)

	empty := newTestCluster(t, 3)
	empty.startWithCatalog()
	for range 3 {
		expect.Equal(t, "checkpoints of other epochs", len(empty.backUp(directory).OtherEpochCheckpoints), 1)
	}
	checkpoints := expect.Must(directory.listCheckpoints(testSite))
	expect.Equal(t, "checkpoint count", len(checkpoints), 3)
	c := newTestCluster(t, 3)
	_, err := c.restore(0, directory)
	// Each choice must give every site, the catalog too, its newest checkpoint of that epoch.
	bySite := expect.Must(directory.ListCheckpoints())
	for _, index := range []int{2, 0} {
		choice := regexp.MustCompile(`--before (\S+) for epoch ` + checkpoints[index].Epoch).
			FindStringSubmatch(err.Error())
		directory.Before = expect.Must(time.Parse(time.RFC3339Nano, choice[1]))
		visible := expect.Must(directory.listVisibleCheckpoints())
		expect.Equal(t, "sites with a checkpoint", len(visible), len(bySite))
		for site := range visible {
			expect.Equal(t, "visible checkpoints", visible[site], bySite[site][:index+1])
		}
	}
	expect.Must(c.restore(0, directory))
	c.startWithCatalog()
	c.requireCommands(1, expected)
	c.waitForFiles(1, "a.sst")
}

func TestDamagedFileOfABackupDirectoryCostsOnlyThatFileAndIsRepaired(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	c.startWithCatalog()
	c.sealFile("a.sst", 0, 1, 2)
	c.sealFile("b.sst", 0, 1, 2)
	c.backUp(directory)
	sealedPath := filepath.Join(directory.getFiles(testSite).Directory, "a.sst")
	for _, path := range []string{expect.Must(directory.listCheckpoints(testSite))[0].Path, sealedPath} {
		intact := expect.Must(os.ReadFile(path))
		damaged := slices.Clone(intact)
		damaged[len(damaged)/2]++
		for _, data := range [][]byte{damaged, intact[:len(intact)-1]} {
			expect.NoError(t, os.WriteFile(path, data, 0o600))
			requireErrorText(t, verifyDirectory(directory), filepath.Base(path))
			restored := newTestCluster(t, 3)
			if _, err := restored.restore(0, directory); path != sealedPath {
				requireErrorText(t, err, filepath.Base(path))
				continue
			}
			expect.Equal(t, "the restored files", expect.Must(filepath.Glob(restored.getSealedPath(0, "*"))),
				[]string{restored.getSealedPath(0, "b.sst")})
			expect.Equal(t, "the repaired files", c.backUp(directory).RepairedNames, []string{"a.sst"})
			expect.NoError(t, verifyDirectory(directory))
		}
		expect.NoError(t, os.WriteFile(path, intact, 0o600))
	}
	expect.NoError(t, os.Remove(sealedPath))
	requireErrorText(t, verifyDirectory(directory), "a.sst")
	c.backUp(directory)
	expect.NoError(t, verifyDirectory(directory))
}

// It is not parallel, because it replaces the default logger.
func TestRestoreLeavesOutAMissingFileAndNamesIt(t *testing.T) {
	defer log.SetOutput(log.Writer())
	old, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	old.startWithCatalog()
	old.sealFile("a.sst", 0, 1, 2)
	old.sealFile("b.sst", 0, 1, 2)
	old.backUp(directory)
	expect.NoError(t, os.Remove(filepath.Join(directory.getFiles(testSite).Directory, "a.sst")))
	for _, directory.DefersFiles = range []bool{false, true} {
		c, output := newTestCluster(t, 3), expect.Must(os.Create(filepath.Join(t.TempDir(), "log")))
		log.SetOutput(output)
		expect.Must(c.restore(0, directory))
		expect.Contains(t, string(expect.Must(os.ReadFile(output.Name()))), "files=[a.sst]")
	}
}

func TestRestoreTakesTheEarlierCheckpointIfTheNewestIsDamaged(t *testing.T) {
	t.Parallel()
	old, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	old.startWithCatalog()
	expected := old.commit(0, "history", 3)
	old.backUp(directory)
	old.backUp(directory)
	expect.NoError(t, os.Truncate(expect.Must(directory.listCheckpoints(testSite))[1].Path, 30))
	c := newTestCluster(t, 3)
	expect.Must(c.restore(0, directory))
	c.startWithCatalog()
	c.requireCommands(1, expected)
}

func TestBackupDirectoryUsesAnotherReplicaAndKeepsTheLastBackupWithoutOne(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir()}
	c.startWithCatalog()
	c.sealFile("a.sst", 0, 1, 2)
	expect.NoError(t, os.Truncate(c.getSealedPath(0, "a.sst"), 1000))
	expect.Equal(t, "source", c.backUp(directory).Node, "twin-2")
	before := expect.Must(directory.ListCheckpoints())
	for index := range c.nodes {
		c.kill(index)
	}
	_, err := c.tryBackUp(directory)
	requireErrorText(t, err, "has failed for the sites")
	expect.Equal(t, "checkpoints", expect.Must(directory.ListCheckpoints()), before)
	expect.NoError(t, verifyDirectory(directory))
}

func TestRestoreThatDefersHistoryServesFirstAndThenCopiesIt(t *testing.T) {
	t.Parallel()
	old, directory := newTestCluster(t, 3), BackupDirectory{Path: t.TempDir(), DefersFiles: true}
	old.startWithCatalog()
	expected := old.commit(0, "history", 3)
	old.sealFile("a.sst", 0, 1, 2)
	old.backUp(directory)

	c := newTestCluster(t, 3)
	expect.Must(c.restore(0, directory))
	isBlocked := c.blockFetches(0)
	c.startWithCatalog()
	c.requireCommands(0, expected)
	expect.Equal(t, "lacking file count", c.nodes[0].Group(testSite).CountLackingFiles(), 1)
	expect.Equal(t, "the site tolerates a stop", c.nodes[0].GetRedundancy(testSite).ToleratesStop(), false)

	c.kill(0)
	isBlocked.Store(false)
	c.start(0)
	for index := range c.nodes {
		c.waitForFiles(index, "a.sst")
	}
	waitUntil(t, "the node has forgotten the backup", func() bool {
		return len(expect.Must(readRestoreSources(c.options[0].DataDirectory))) == 0
	})
}
