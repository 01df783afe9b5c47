package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/sim/bench"
)

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var asJSON bool
	var plotPath string
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run the demo's cluster under reader load and faults, check every value, and report",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Progress = command.ErrOrStderr()
			result, err := bench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if asJSON {
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(result)
			} else {
				err = result.WriteText(command.OutOrStdout())
			}
			if plotPath != "" {
				err = errors.Join(err, os.WriteFile(plotPath, result.RenderPlot(), 0o644))
			}
			return errors.Join(err, result.Err())
		},
	}
	addClusterFlags(command, &options.Options)
	flags := command.Flags()
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	flags.StringVar(&plotPath, "plot", "", "write an SVG plot of link use, bounds and lag to this file")
	flags.BoolVar(&options.Protection, "protection", false, "also run and check conditions, guards, a lease and aggregates")
	return command
}
