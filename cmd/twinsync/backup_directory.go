package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster"
)

var errBackupDamaged = errors.New("the backup is damaged; take another one, which copies damaged sealed files again")

// isDirectoryPath reports whether path is a directory, or ends with a slash.
func isDirectoryPath(path string) bool {
	info, err := os.Stat(path)
	return strings.HasSuffix(path, "/") || err == nil && info.IsDir()
}

func describeSite(site string) string {
	if site == topology.CatalogName {
		return "the catalog"
	}
	return "site " + site
}

func describeCheckpoint(checkpoint cluster.Checkpoint) string {
	return describeSite(checkpoint.Site) + " as of " + checkpoint.Time.Format(time.RFC3339)
}

func printLostFiles(command *cobra.Command, subject string, names []string) {
	if len(names) > 0 {
		command.PrintErrf("warning: %s lacks the sealed files %q, which were lost on all twins\n", subject, names)
	}
}

// saveBackupDirectory runs writer, and prints the result of each site.
func saveBackupDirectory(command *cobra.Command, writer cluster.BackupWriter) error {
	if writer.KeepCount < 1 {
		return fmt.Errorf("--keep is %d; it must be at least 1", writer.KeepCount)
	}
	return writer.Write(command.Context(), func(result cluster.SiteBackup) {
		if result.Node != "" {
			command.Printf("backed up %s from %s: copied %.1f MB, with %d of %d sealed files\n",
				describeSite(result.Site), result.Node, float64(result.CopiedBytes)/1e6,
				result.NewFileCount, result.FileCount)
		}
		if len(result.RepairedNames) > 0 {
			command.PrintErrf("warning: the sealed files %q of %s were damaged, and are copied again; check this "+
				"disk\n", result.RepairedNames, describeSite(result.Site))
		}
		printLostFiles(command, describeSite(result.Site), result.LostNames)
		if result.Err != nil {
			command.PrintErrf("failed for %s: %v\n", describeSite(result.Site), result.Err)
		}
		for _, checkpoint := range result.OtherEpochCheckpoints {
			command.Printf("kept %s, which is of another epoch; until you delete it, `restore` needs --before\n",
				checkpoint.Path)
		}
	})
}

func newVerifyBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check every checksum of a backup directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := cluster.BackupDirectory{Path: arguments[0]}
			bySite, err := directory.ListCheckpoints()
			report := func(checkpoint cluster.Checkpoint, files cluster.CheckpointFiles, damage error) {
				subject := describeCheckpoint(checkpoint)
				printLostFiles(command, subject, files.LostNames)
				if damage == nil {
					command.Printf("verified %s, with %d sealed files\n", subject, len(files.Names))
					return
				}
				command.PrintErrf("damaged: %s: %v\n", subject, damage)
				err = errBackupDamaged
			}
			for _, checkpoints := range bySite {
				directory.Verify(checkpoints, report)
			}
			return err
		},
	}
}

// openBackup returns the backup at directory.Path, which can also be a file, and the function that closes it.
func openBackup(command *cobra.Command, directory cluster.BackupDirectory) (cluster.Backup, func() error, error) {
	if path := directory.Path; !isDirectoryPath(path) {
		if !directory.Before.IsZero() || directory.DefersFiles {
			return nil, nil, fmt.Errorf("--before and --defer-history need a backup directory, and %s is none", path)
		}
		file, err := os.Open(path)
		return cluster.BackupFile{Reader: file}, file.Close, err
	}
	checkpoints, err := directory.SelectCheckpoints()
	for _, checkpoint := range checkpoints {
		command.Printf("the backup holds %s\n", describeCheckpoint(checkpoint))
	}
	return directory, func() error { return nil }, err
}
