package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/store"
)

// fileBackup copies the sites of the running twin that has credential, and listens for peers at address.
type fileBackup struct {
	command    *cobra.Command
	topology   config.Topology
	credential *pki.Credential
	address    string
}

// saveBackupFile writes the twin's sites to path, or after an omission the ready ones to another file.
func saveBackupFile(command *cobra.Command, topology config.Topology, credential *pki.Credential, path string) error {
	node, found := topology.FindNode(credential.Node)
	if !found {
		return fmt.Errorf("node %q is not in the topology", credential.Node)
	}
	backup := fileBackup{command, topology, credential, node.PeerAddress}
	sites, err := backup.save(path, func(writer io.Writer) ([]string, error) {
		return cluster.FetchBackup(command.Context(), credential, node.PeerAddress, writer)
	})
	if err == nil && !slices.ContainsFunc(topology.Sites, func(site config.Site) bool {
		return !slices.Contains(sites, site.Name)
	}) {
		cluster.ReportBackup(command.Context(), credential, topology.Nodes)
	}
	if !errors.Is(err, cluster.ErrSiteOmitted) {
		return err
	}
	// path keeps the omitted site's last backup, and no script takes this file for a complete one.
	path += ".partial"
	if _, partialErr := backup.save(path, func(writer io.Writer) ([]string, error) {
		return cluster.FetchPartialBackup(command.Context(), credential, node.PeerAddress, writer)
	}); partialErr != nil {
		return errors.Join(err, partialErr)
	}
	return fmt.Errorf("%w; the ready sites are in %s", err, path)
}

// save replaces the file at path with what fetch writes, and prints which sites of the topology it holds.
func (b fileBackup) save(path string, fetch func(io.Writer) ([]string, error)) (sites []string, _ error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	stagedPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"-"+rand.Text())
	if err := atomicfile.Stream(stagedPath, 0o600, func(writer io.Writer) (err error) {
		sites, err = fetch(writer)
		return err
	}); err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(stagedPath) }() // It is gone after a success.
	summaries, err := summarizeBackupFile(stagedPath)
	if err != nil {
		return nil, fmt.Errorf("verify the new backup: %w", err)
	} else if err := b.install(stagedPath, path, summaries); err != nil {
		return nil, err
	}
	for _, site := range summaries {
		b.command.Printf("backed up site %s\n", site.Site)
		printLostFiles(b.command, describeSite(site.Site), site.LostNames)
	}
	for _, site := range b.topology.ListStoredSites() {
		if !slices.Contains(sites, site.Name) {
			b.command.Printf("not in this backup: site %s, which has no ready replica on this twin\n", site.Name)
		}
	}
	return sites, nil
}

// install renames the backup at stagedPath, which has sites, to path. If that would lose data, it fails, and installs
// the backup beside path.
func (b fileBackup) install(stagedPath, path string, sites []cluster.SiteSummary) error {
	keptEpoch, err := checkBackupReplacement(path, sites, func(site string) (bool, error) {
		return cluster.AskIsRollback(b.command.Context(), b.credential, b.address, site)
	})
	if _, isReadError := errors.AsType[*os.PathError](err); isReadError {
		return fmt.Errorf("%s is unchanged, because %w", path, err)
	} else if err != nil {
		return errors.Join(fmt.Errorf("%s is unchanged, because %w; the new backup goes to %[1]s.new", path, err),
			b.install(stagedPath, path+".new", sites))
	}
	if keptEpoch != 0 {
		if err := b.keepFile(path, keptEpoch); err != nil {
			return err
		}
	}
	return errors.Join(os.Rename(stagedPath, path), store.SyncDirectory(vfs.Default, filepath.Dir(path)))
}

// keepFile moves the backup at path, which has a site of epoch, to a name that no backup replaces.
func (b fileBackup) keepFile(path string, epoch uint64) error {
	keptPath := fmt.Sprintf("%s.%016x", path, epoch)
	if _, err := os.Lstat(keptPath); err == nil {
		keptPath += "-" + rand.Text()
	}
	if err := os.Rename(path, keptPath); err != nil {
		return err
	}
	b.command.Printf("kept %s, which is of another epoch; delete it once you no longer need it\n", keptPath)
	return nil
}

func summarizeBackupFile(path string) ([]cluster.SiteSummary, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return cluster.SummarizeBackup(file, shore.ReadSnapshotEpoch)
}

// checkBackupReplacement is compareBackups for the file at path, which need not exist.
func checkBackupReplacement(
	path string, sites []cluster.SiteSummary, isRollback func(site string) (bool, error),
) (keptEpoch uint64, _ error) {
	previousSites, err := summarizeBackupFile(path)
	// A malformed file cannot be restored, but one whose read has failed can be whole.
	if _, isReadError := errors.AsType[*os.PathError](err); isReadError && !errors.Is(err, os.ErrNotExist) {
		return 0, fmt.Errorf("its sites are unknown: %w", err)
	}
	return compareBackups(previousSites, sites, isRollback)
}

// compareBackups fails if a backup with previousSites can have data that one with sites lacks. If a site has been
// rolled back since, as isRollback reports, it returns the site's previous epoch, and the previous backup must be kept.
func compareBackups(
	previousSites, sites []cluster.SiteSummary, isRollback func(site string) (bool, error),
) (keptEpoch uint64, _ error) {
	for _, previous := range previousSites {
		index := slices.IndexFunc(sites, func(site cluster.SiteSummary) bool { return site.Site == previous.Site })
		if index < 0 {
			return 0, fmt.Errorf("it holds site %s and this node has no ready replica of it; move that file away or "+
				"choose another OUTPUT", previous.Site)
		}
		next := sites[index]
		// A lost file of rollups can have replaced one with another name.
		if names := slices.DeleteFunc(slices.Clone(next.LostNames), func(name string) bool {
			return slices.Contains(previous.LostNames, name)
		}); len(names) > 0 && len(previous.FileNames) > 0 {
			return 0, fmt.Errorf("it can hold the last copy of the sealed files %q of site %s, which are lost on all "+
				"twins; restore them from it, or move it away", names, next.Site)
		}
		if previous.Epoch == next.Epoch {
			continue
		}
		// The first release had no epochs. A twin of 0.5.0 does not answer, and so gives no proof of a rollback.
		if isContinued, _ := isRollback(next.Site); !isContinued && previous.Epoch != 0 {
			return 0, fmt.Errorf("it holds another epoch of site %s, whose history the twins can lack; restore it, "+
				"or move it away", next.Site)
		}
		keptEpoch = max(previous.Epoch, 1)
	}
	return keptEpoch, nil
}
