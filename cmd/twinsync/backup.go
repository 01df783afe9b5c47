package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/cluster"
)

// withTwinConfig makes command load a shore node's configuration and credential and pass them to run.
func withTwinConfig(
	command *cobra.Command, run func(arguments []string, settings config.Twin, credential *pki.Credential) error,
) *cobra.Command {
	configPath := command.Flags().String("config", "config.yaml", "the shore node's configuration file")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var settings config.Twin
		if err := config.Load(*configPath, &settings); err != nil {
			return err
		}
		credential, err := pki.LoadRole(settings.Credential, pki.RoleTwin)
		if err != nil {
			return err
		}
		return run(arguments, settings, credential)
	}
	return command
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --config FILE OUTPUT",
		Short: "Back up all sites to a directory, or a running shore node's sites to a file",
		Long: `Back up all sites to a directory, or a running shore node's sites to a file.

If OUTPUT is a directory, or ends with a slash, it gets every site from any twin that has
it, and only the sealed history that it lacks. Otherwise the file OUTPUT gets the sites of
this twin, with all of their history.`,
		Args: cobra.ExactArgs(1),
	}
	command.AddCommand(newVerifyBackupCommand())
	keepCount := command.Flags().Int("keep", 2, "number of backups of each site that a directory keeps")
	return withTwinConfig(command, func(arguments []string, settings config.Twin, credential *pki.Credential) error {
		if isDirectoryPath(arguments[0]) {
			return saveBackupDirectory(command, cluster.BackupWriter{
				Directory: cluster.BackupDirectory{Path: arguments[0]}, Credential: credential,
				Topology: settings.Topology, KeepCount: *keepCount,
			})
		}
		node, found := settings.Topology.FindNode(credential.Node)
		if !found {
			return fmt.Errorf("node %q is not in the topology", credential.Node)
		}
		err := saveBackup(command, settings.Topology, arguments[0], func(writer io.Writer) ([]string, error) {
			return cluster.FetchBackup(command.Context(), credential, node.PeerAddress, writer)
		})
		if !errors.Is(err, cluster.ErrSiteOmitted) {
			return err
		}
		// OUTPUT keeps the omitted site's last backup, and no script takes this file for a complete one.
		path := arguments[0] + ".partial"
		if partialErr := saveBackup(command, settings.Topology, path, func(writer io.Writer) ([]string, error) {
			return cluster.FetchPartialBackup(command.Context(), credential, node.PeerAddress, writer)
		}); partialErr != nil {
			return errors.Join(err, partialErr)
		}
		return fmt.Errorf("%w; the ready sites are in %s", err, path)
	})
}

// saveBackup replaces the file at path with what fetch writes, and prints which sites of topology it holds.
func saveBackup(
	command *cobra.Command, topology config.Topology, path string, fetch func(io.Writer) ([]string, error),
) error {
	var sites []string
	err := atomicfile.Stream(path, 0o600, func(writer io.Writer) (err error) {
		if sites, err = fetch(writer); err != nil {
			return err
		}
		return checkBackupReplacement(path, sites)
	})
	if err != nil {
		return err
	}
	for _, site := range sites {
		command.Printf("backed up site %s\n", site)
	}
	for _, site := range topology.ListStoredSites() {
		if !slices.Contains(sites, site.Name) {
			command.Printf("not in this backup: site %s, which has no ready replica on this twin\n", site.Name)
		}
	}
	return nil
}

// checkBackupReplacement fails if the file at path is a backup with a site that is not in sites.
func checkBackupReplacement(path string, sites []string) error {
	previous, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = previous.Close() }()
	previousSites, err := cluster.ListBackupSites(previous)
	// A malformed file cannot be restored, but one whose read has failed can be whole.
	if _, isReadError := errors.AsType[*os.PathError](err); isReadError {
		return fmt.Errorf("%s is unchanged, because its sites are unknown: %w", path, err)
	}
	for _, site := range previousSites {
		if !slices.Contains(sites, site) {
			return fmt.Errorf("%s is unchanged, because it holds site %s and this node has no ready replica of it; "+
				"move that file away or choose another OUTPUT", path, site)
		}
	}
	return nil
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --config FILE BACKUP",
		Short: "Load a backup into a new cluster's shore node before it first starts",
		Long: `Load a backup into a new cluster's shore node before it first starts.

A site is restored on the node that the topology lists as its first replica. The other
replicas start with empty data directories and copy it. Running devices then send again
what the backup lacks, as far as their spools hold it.

Cluster time starts from the twins' clocks. If those can be behind the times that the old
twins served, and the site has restarted too, give the true time with --not-before.

To roll back one site of a running cluster, stop any one of its twins, run this on it with
--replace-site, and start it again. The site's other replicas then discard their data and
copy it. The other sites are unchanged.`,
		Args: cobra.ExactArgs(1),
	}
	replacedSite := command.Flags().String("replace-site", "",
		"restore only this site, and discard what the cluster holds of it")
	notBefore := command.Flags().Time("not-before", time.Time{}, []string{time.RFC3339},
		"start cluster time no earlier than this RFC 3339 time; it cannot be set back afterwards")
	before := command.Flags().Time("before", time.Time{}, []string{time.RFC3339},
		"use the newest backups in the directory that were taken before this RFC 3339 time")
	// This saves the copy's time before the site serves. It is off because the twin may be unable to read the
	// directory, and damage shows only later; see journal/decisions/sealed-history.md.
	defersHistory := command.Flags().Bool("defer-history", false,
		"let the node copy sealed history from the directory while it serves; it must be able to read it")
	command.MarkFlagsMutuallyExclusive("replace-site", "not-before")
	return withTwinConfig(command, func(arguments []string, settings config.Twin, credential *pki.Credential) error {
		backup, closeBackup, err := openBackup(command,
			cluster.BackupDirectory{Path: arguments[0], Before: *before, DefersFiles: *defersHistory})
		if err != nil {
			return err
		}
		defer func() { _ = closeBackup() }()
		if command.Flags().Changed("replace-site") {
			if err := cluster.ReplaceSite(settings.DataDirectory, credential.Node, *replacedSite, backup); err != nil {
				return err
			}
			command.Printf("restored site %s; start the node\n", *replacedSite)
			return nil
		}
		restored, skipped, err := cluster.RestoreBackup(settings.DataDirectory, credential.Node, settings.Topology,
			backup)
		if err != nil {
			return err
		}
		if !notBefore.IsZero() {
			if err := cluster.RaiseClusterTime(settings.DataDirectory, notBefore.UnixMilli()); err != nil {
				return fmt.Errorf("apply --not-before; empty the data directory and restore again: %w", err)
			}
		} else {
			command.Printf("this machine's clock reads %s; if the old twins served a later time, repair the twins' "+
				"clocks before you start them, or restore again with --not-before\n",
				time.Now().UTC().Format(time.RFC3339))
		}
		for _, site := range restored {
			command.Printf("restored site %s\n", site)
		}
		for _, site := range skipped {
			if _, isListed := settings.Topology.FindStoredSite(site); isListed {
				command.Printf("skipped site %s: %s is not its first replica\n", site, credential.Node)
			} else {
				command.Printf("skipped site %s: the topology lacks it, so it belongs on %s\n", site,
					settings.Topology.Nodes[0].Name)
			}
		}
		for _, site := range settings.Topology.ListStoredSites() {
			if !slices.Contains(restored, site.Name) && !slices.Contains(skipped, site.Name) {
				command.Printf("not in this backup: site %s\n", site.Name)
			}
		}
		return nil
	})
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --config FILE SITE",
		Short: "Rebuild a site that has lost two replicas from the one that is left",
		Long: `Rebuild a site that has lost two replicas from the one that is left.

Stop the surviving node, run this on it, and start it again. The other replicas discard
what they have and copy it. Running devices then send again what only the lost replicas
held, as far as their spools hold it.

One lost replica needs no command: start its node with an empty data directory, or
replace its machine in the topology.`,
		Args: cobra.ExactArgs(1),
	}
	return withTwinConfig(command, func(arguments []string, settings config.Twin, credential *pki.Credential) error {
		if err := cluster.ForceRecovery(settings.DataDirectory, arguments[0]); err != nil {
			return err
		}
		// The catalog has the replicas of the first site.
		if sites := settings.Topology.Sites; len(sites) > 0 && sites[0].Name == arguments[0] {
			if err := cluster.ForceCatalogRecovery(settings.DataDirectory); err != nil {
				return err
			}
		}
		command.Printf("site %s now continues from %s; start the node\n", arguments[0], credential.Node)
		return nil
	})
}
