package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/lab/suggest"
	"twinsync.example/twinsync/internal/lab/workload"
)

// suggestFlags holds the flags of eval --suggest.
type suggestFlags struct {
	isRequested bool
	options     suggest.Options
}

func addSuggestFlags(command *cobra.Command, f *suggestFlags) {
	flags := command.Flags()
	flags.BoolVar(&f.isRequested, "suggest", false,
		"print a channel list for the recordings in the arguments or in --trace, which need none")
	flags.Float64Var(&f.options.LinkKbps, "link-kbps", 4000, "with --suggest: the link's rate")
	flags.StringSliceVar(&f.options.High, "high", nil, "with --suggest: patterns of the channels with priority high")
	flags.StringSliceVar(&f.options.Low, "low", nil, "with --suggest: patterns of the channels with priority low")
	for _, name := range []string{
		"workload", "json", "duration", "bound-scale", "training-trace", "training-seed", "delivery", "time-resolution",
		"training-workload",
	} {
		command.MarkFlagsMutuallyExclusive("suggest", name)
	}
	command.Args = func(command *cobra.Command, paths []string) error {
		for _, name := range []string{"link-kbps", "high", "low"} {
			if flags.Changed(name) && !f.isRequested {
				return fmt.Errorf("--%s needs --suggest", name)
			}
		}
		if f.isRequested {
			return nil
		}
		return cobra.NoArgs(command, paths)
	}
}

func (f *suggestFlags) run(command *cobra.Command, paths []string, selection workload.Options) error {
	if selection.TraceDirectory != "" {
		paths = append(paths, selection.TraceDirectory)
	}
	if len(paths) == 0 {
		return errors.New("--suggest needs a CSV or JSON file or a directory with recordings")
	}
	recordings, err := suggest.Read(paths)
	if err != nil {
		return err
	}
	for _, warning := range recordings.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
	}
	f.options.DeviceCount = cmp.Or(selection.DeviceCount, workload.DefaultDeviceCount)
	suggestion, err := suggest.Run(command.Context(), recordings, f.options)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(),
		"With bounds of at least %.2g%% of each range, %d devices peak at %.0f kbps, of %.0f usable on this link.\n"+
			"Tighten every bound that a decision depends on: the recordings cannot tell what accuracy you need.\n",
		100*suggestion.RangeShare, f.options.DeviceCount, suggestion.PeakKbps, suggestion.BudgetKbps)
	return suggestion.WriteCSV(command.OutOrStdout())
}
