package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/ops/deploy"
)

const irreversibleTitle = "These effects cannot be undone once the nodes have the new revision:"

func newApplyCommand() *cobra.Command {
	var directory string
	var replaced []string
	var isDryRun, isConfirmed bool
	command := &cobra.Command{
		Use:   "apply",
		Short: "Update a deployment's files after a change of its plan.yaml or a channel list",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			change, err := deploy.Prepare(directory, replaced)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			if isDryRun {
				printList(output, irreversibleTitle, change.Irreversible)
				printWarnings(output, change.Result)
				printList(output, "These secrets would be revoked:", change.Revoked)
				printList(output, "These would change:", joinPaths(directory, change.Changed))
				fmt.Fprintln(output, "The plan is valid. This was a dry run, so nothing was written.")
				return nil
			}
			if err := writeChange(command, change, isConfirmed); err != nil {
				return err
			}
			printDeployResult(output, directory, change.Result)
			return change.MarkReported()
		},
	}
	addDeploymentFlag(command, &directory)
	flags := command.Flags()
	flags.StringSliceVar(&replaced, "revoke", nil,
		"revoke and reissue these secrets: TWIN, SITE/GATEWAY, SITE/DEVICE or NAME.token")
	flags.BoolVar(&isDryRun, "dry-run", false, "validate the plan and print its effects, but write nothing")
	flags.BoolVar(&isConfirmed, "yes", false, "confirm a change that deletes data or revokes a secret")
	return command
}

// writeChange prints the irreversible effects of change, and writes it once they are confirmed.
func writeChange(command *cobra.Command, change *deploy.Change, isConfirmed bool) error {
	printList(command.OutOrStdout(), irreversibleTitle, change.Irreversible)
	if len(change.Irreversible) > 0 && !isConfirmed && !askForConfirmation(command) {
		return errors.New("nothing was written; correct the plan, or confirm these effects with --yes")
	}
	return change.Write()
}

// askForConfirmation reports whether a user at a terminal types "yes".
func askForConfirmation(command *cobra.Command) bool {
	if !isTerminal(command.InOrStdin()) {
		return false
	}
	fmt.Fprint(command.ErrOrStderr(), `Type "yes" to continue: `)
	answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // A failed read is not "yes".
	return strings.TrimSpace(answer) == "yes"
}

func addDeploymentFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "deployment", "the deployment directory")
}

func printWarnings(output io.Writer, result deploy.Result) {
	for _, warning := range result.Warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
}

func printLocalChanges(output io.Writer, directory string, result deploy.Result) {
	printWarnings(output, result)
	if len(result.Revoked) > 0 {
		fmt.Fprintln(output, "Revoked:", strings.Join(result.Revoked, ", "))
	}
	var nodes, clientFiles []string
	for _, path := range result.Local {
		if filepath.Ext(path) == ".token" || path == "ca.pem" {
			clientFiles = append(clientFiles, path)
		} else {
			nodes = append(nodes, path)
		}
	}
	printList(output, "Copy each of these to its machine, and run the package's `install` with it:",
		joinPaths(directory, nodes))
	printList(output, "Give each of these to the API clients that need it:", joinPaths(directory, clientFiles))
}

func printDeployResult(output io.Writer, directory string, result deploy.Result) {
	printLocalChanges(output, directory, result)
	if len(result.Changed) == 0 {
		fmt.Fprintln(output, "No node's files changed.")
	}
	carried := slices.DeleteFunc(slices.Clone(result.Changed), func(name string) bool {
		return slices.Contains(result.Local, name)
	})
	printList(output, "Run `twinsync rollout` to update these, or copy and reload them:", joinPaths(directory, carried))
}

// printList prints nothing for an empty list.
func printList(output io.Writer, title string, items []string) {
	if len(items) > 0 {
		fmt.Fprintf(output, "%s\n  %s\n", title, strings.Join(items, "\n  "))
	}
}

func joinPaths(directory string, names []string) (paths []string) {
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}
