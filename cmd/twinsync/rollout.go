package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/rollout"
)

// printedJournalCount limits the entries that `rollout status` prints as text.
const printedJournalCount = 10

// withRolloutConnection gives command the connection flags and makes it call run.
func withRolloutConnection(command *cobra.Command, run func(c *rollout.Connection, directory string) error) {
	var options rollout.Options
	addDeploymentFlag(command, &options.Directory)
	command.Flags().StringSliceVar(&options.URLs, "api", nil, "URLs of the twins (default: from the plan)")
	command.Flags().StringVar(&options.TokenFile, "token-file", "",
		"file with an admin token (default: sign in with the directory's authority.pem, or else its admin.token)")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		connection, err := rollout.Connect(options)
		if err != nil {
			return err
		}
		defer connection.Close()
		return run(connection, options.Directory)
	}
}

// withChanges gives command the flags of one that publishes revisions, and makes it call run.
func withChanges(command *cobra.Command, run func(*rollout.Connection, rollout.ChangeOptions) error) {
	isConfirmed := command.Flags().Bool("yes", false, "confirm a change that deletes data or revokes a secret")
	timeoutText := command.Flags().String("timeout", "2m", "how long to wait for the connected nodes")
	withRolloutConnection(command, func(c *rollout.Connection, directory string) error {
		timeout, err := duration.Parse(*timeoutText)
		if err != nil {
			return fmt.Errorf("--timeout: %w", err)
		}
		write := func(change *deploy.Change) error {
			if err := writeChange(command, change, *isConfirmed); err != nil {
				return err
			}
			printLocalChanges(command.OutOrStdout(), directory, change.Result)
			return change.MarkReported()
		}
		return run(c, rollout.ChangeOptions{Write: write, Timeout: timeout, Output: command.OutOrStdout()})
	})
}

// withPublication makes command call publish, and then follow the revision whose number that returns.
func withPublication(
	command *cobra.Command, publish func(*rollout.Connection, rollout.PublishOptions) (uint64, error),
) {
	var options rollout.PublishOptions
	command.Flags().Uint64Var(&options.Overwrite, "overwrite", 0,
		"replace this revision, although it is from another directory")
	withChanges(command, func(c *rollout.Connection, changes rollout.ChangeOptions) error {
		options.Write = changes.Write
		number, err := publish(c, options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Revision %d is published.\n", number)
		return c.Wait(command.Context(), number, changes.Timeout, changes.Output)
	})
}

func newRolloutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rollout",
		Short:   "Publish the revision that apply has written, and wait until every connected node runs it",
		Example: "  twinsync apply && twinsync rollout --devices 'wtg000*'\n  twinsync rollout",
	}
	devices := command.Flags().StringSlice("devices", nil,
		"update the twins, the gateways, and only these devices: DEVICE or SITE/DEVICE, in which * matches any text")
	withPublication(command, func(c *rollout.Connection, options rollout.PublishOptions) (uint64, error) {
		// An empty shell variable must not select the whole fleet.
		if options.Devices = *devices; command.Flags().Changed("devices") && len(*devices) == 0 {
			options.Devices = []string{""}
		}
		return c.Publish(command.Context(), options)
	})
	command.AddCommand(newRolloutRotateCommand(), newRolloutStatusCommand(), newRolloutUndoCommand())
	return command
}

func newRolloutRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Give every node a certificate for a new key of its own, and revoke its former one",
	}
	isAuthority := command.Flags().Bool("authority", false,
		"only make the nodes and ca.pem trust a new authority, to which the next rotation moves them")
	acceptedNodes := command.Flags().StringSlice("accept", nil,
		"certify these gateways and devices although their disks were replaced, as in SITE/DEVICE")
	withChanges(command, func(c *rollout.Connection, options rollout.ChangeOptions) error {
		run := func(ctx context.Context, options rollout.ChangeOptions) error {
			return c.Rotate(ctx, *acceptedNodes, options)
		}
		conclusion := "Every credential is replaced. Back up the deployment directory."
		if *isAuthority {
			run, conclusion = c.AddAuthority, "Give every client the new ca.pem, then run `twinsync rollout rotate`."
		}
		if err := run(command.Context(), options); err != nil {
			return err
		}
		fmt.Fprintln(options.Output, conclusion)
		return nil
	})
	return command
}

func newRolloutUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undo",
		Short: "Publish the previous plan as a new revision; revoked secrets stay revoked",
	}
	withPublication(command, func(c *rollout.Connection, options rollout.PublishOptions) (uint64, error) {
		number, err := c.Undo(command.Context(), options)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(),
				"Your %s and channel lists are unchanged; correct them before the next `twinsync apply`.\n",
				deploy.PlanName)
		}
		return number, err
	})
	return command
}

func newRolloutStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the journal of revisions, and every node that differs from the one in force",
	}
	isJSON := command.Flags().Bool("json", false, "print the whole journal and every node as one JSON object")
	withRolloutConnection(command, func(c *rollout.Connection, _ string) error {
		progress, err := c.GetProgress(command.Context())
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		if *isJSON {
			return json.NewEncoder(output).Encode(progress)
		}
		if err := printJournal(output, progress); err != nil {
			return err
		}
		fmt.Fprintln(output, progress.Summarize())
		progress.PrintDifferences(output)
		if text := c.DescribeApplied(progress); text != "" {
			fmt.Fprintln(output, text)
		}
		return nil
	})
	return command
}

func printJournal(output io.Writer, progress *rollout.Progress) error {
	if progress.CatalogError != "" {
		fmt.Fprintln(output, "The journal is unavailable:", progress.CatalogError)
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REVISION\tTIME\tAUTHOR\tDELIVERED BY\tNOTE")
	for _, entry := range progress.Journal[max(len(progress.Journal)-printedJournalCount, 0):] {
		fmt.Fprintln(table, strings.Join([]string{
			fmt.Sprint(entry.Revision), entry.Time.Format(time.RFC3339), entry.Author, entry.DeliveredBy, entry.Note,
		}, "\t"))
	}
	return table.Flush()
}
