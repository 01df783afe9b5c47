package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/edge/source"
)

const defaultProbeDuration = 5 * time.Second

func newProbeCommand() *cobra.Command {
	var configPath string
	var isBrowse, isJSON bool
	var length time.Duration
	command := &cobra.Command{
		Use:   "probe --config FILE [INPUT | --browse [NODE]]",
		Short: "Show what a device would read from its source or from a file, and store nothing",
		Example: "  twinsync probe --config config.yaml\n  twinsync probe --config config.yaml export.csv\n" +
			"  twinsync probe --config config.yaml --browse 'ns=2;s=Turbine' > channels.csv",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			argument := append(arguments, "")[0]
			if isBrowse {
				return source.Browse(command.Context(), configPath, argument, command.OutOrStdout(), logger)
			}
			report, err := runProbe(command, configPath, argument, length, logger)
			if report == nil {
				return err
			}
			if isJSON {
				return cmp.Or(json.NewEncoder(command.OutOrStdout()).Encode(report), err, report.Check())
			}
			return cmp.Or(report.Print(command.OutOrStdout()), err, report.Check())
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "config.yaml", "the device's configuration file")
	flags.Var(duration.NewFlag(&length, 0), "duration",
		fmt.Sprintf("how long to read (default: a file to its end, and anything else for %v)", defaultProbeDuration))
	flags.BoolVar(&isBrowse, "browse", false,
		"write a channel list with an OPC UA server's variables, below NODE or the Objects folder")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	return command
}

func runProbe(
	command *cobra.Command, configPath, inputPath string, length time.Duration, logger *slog.Logger,
) (*source.Report, error) {
	ctx, input := command.Context(), command.InOrStdin()
	readsInput, err := source.ReadsInput(configPath)
	if err != nil {
		return nil, err
	}
	if inputPath != "" {
		if !readsInput {
			return nil, errors.New("a file can be probed only with a configuration that has no source.url")
		}
		file, err := os.Open(inputPath)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	if length == 0 && (!readsInput || !isRegularFile(input)) {
		length = defaultProbeDuration
	}
	if length != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, length)
		defer cancel()
	}
	return source.Probe(ctx, configPath, input, logger)
}

func isRegularFile(input any) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
