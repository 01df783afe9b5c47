package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/ops/pki"
)

// newIdentifyCommand serves deploy/install, which must not give one node's data to another.
func newIdentifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "identify CREDENTIAL",
		Short:  "Print the role, site and name of the node that a credential belongs to",
		Args:   cobra.ExactArgs(1),
		Hidden: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			credential, err := pki.Load(arguments[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), credential.Name)
			return err
		},
	}
}
