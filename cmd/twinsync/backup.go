package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/audit"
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

// withAuditedTwinConfig is withTwinConfig for a command that changes a stopped node, and is in its audit log.
func withAuditedTwinConfig(
	command *cobra.Command, run func(arguments []string, settings config.Twin, credential *pki.Credential) error,
) *cobra.Command {
	return withTwinConfig(command, func(arguments []string, settings config.Twin, credential *pki.Credential) error {
		words := slices.Clone(arguments)
		command.Flags().Visit(func(flag *pflag.Flag) { words = append(words, "--"+flag.Name+"="+flag.Value.String()) })
		return audit.RunOfflineCommand(vfs.Default, settings.DataDirectory, settings.GetAuditDirectory(),
			credential.Node, command.Name(), fmt.Sprintf("%q", words),
			func() error { return run(arguments, settings, credential) })
	})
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
		return saveBackupFile(command, settings.Topology, credential, arguments[0])
	})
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
Without that flag, a user at a terminal has to confirm this machine's clock.

If a directory holds several epochs of a site, choose one with --before.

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
	return withAuditedTwinConfig(command, func(
		arguments []string, settings config.Twin, credential *pki.Credential,
	) error {
		backup, closeBackup, err := openBackup(command,
			cluster.BackupDirectory{Path: arguments[0], Before: *before, DefersFiles: *defersHistory})
		if err != nil {
			return err
		}
		defer func() { _ = closeBackup() }()
		if command.Flags().Changed("replace-site") {
			err := cluster.ReplaceSite(settings.DataDirectory, credential.Node, *replacedSite, settings.Topology,
				backup)
			if err != nil {
				return err
			}
			command.Printf("restored site %s; start the node\n", *replacedSite)
			return cluster.ChooseSecondVoters(settings.DataDirectory, credential.Node, settings.Topology)
		}
		if notBefore.IsZero() {
			if err := confirmClock(command); err != nil {
				return err
			}
		}
		restored, skipped, err := cluster.RestoreBackup(settings.DataDirectory, credential.Node, settings.Topology,
			backup)
		if err != nil {
			return err
		}
		if err := cluster.ChooseSecondVoters(settings.DataDirectory, credential.Node, settings.Topology); err != nil {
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

// confirmClock asks a user at a terminal whether the machine's clock is right. Without a terminal it returns nil.
func confirmClock(command *cobra.Command) error {
	if !isTerminal(command.InOrStdin()) || !isTerminal(command.OutOrStdout()) || !isTerminal(command.ErrOrStderr()) {
		return nil
	}
	command.PrintErrf("This machine's clock reads %s. If that is behind the true time, as-of times will move back.\n"+
		"Compare it with a clock that you trust.\n", time.Now().UTC().Format(time.RFC3339))
	if !askForConfirmation(command) {
		return errors.New("nothing was restored; repair the twins' clocks, or give the true time with --not-before")
	}
	return nil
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
	return withAuditedTwinConfig(command, func(
		arguments []string, settings config.Twin, credential *pki.Credential,
	) error {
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
		return cluster.ChooseSecondVoters(settings.DataDirectory, credential.Node, settings.Topology)
	})
}
