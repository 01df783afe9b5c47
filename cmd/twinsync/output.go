package main

import (
	"encoding/json"

	"github.com/spf13/cobra"
)

// printJSON writes value to command's standard output, indented.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
