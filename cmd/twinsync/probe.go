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
	"twinsync.example/twinsync/internal/ops/commission"
)

const defaultProbeDuration, defaultRecordingDuration = 5 * time.Second, time.Minute

func newProbeCommand() *cobra.Command {
	var configPath string
	var isBrowse, isJSON bool
	var length time.Duration
	var commissioning commissionFlags
	command := &cobra.Command{
		Use:   "probe URL | --config FILE [INPUT | --browse [NODE]]",
		Short: "Write a channel list and settings for a source, or show what a device would read",
		Example: "  twinsync probe opc.tcp://park:4840 --output park\n" +
			"  twinsync probe 'mqtt://broker/park/#' --set 'timezone: Europe/Berlin'\n" +
			"  twinsync probe modbus://plc --unit-ids 1,2 --registers holding:0-19:float32\n" +
			"  twinsync probe --config config.yaml\n  twinsync probe --config config.yaml export.csv",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			argument := append(arguments, "")[0]
			if isURL, err := commissioning.checkFlags(command, argument); isURL || err != nil {
				if err != nil {
					return err
				}
				return commissioning.run(command, argument, cmp.Or(length, defaultRecordingDuration), logger)
			}
			if isBrowse {
				return commission.Browse(command.Context(), configPath, argument, command.OutOrStdout(), logger)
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
		fmt.Sprintf("how long to read (default: %v with a URL, a file to its end, and otherwise %v)",
			defaultRecordingDuration, defaultProbeDuration))
	flags.BoolVar(&isBrowse, "browse", false,
		"write a channel list with an OPC UA server's variables, below NODE or the Objects folder")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	commissioning.addFlags(command)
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
