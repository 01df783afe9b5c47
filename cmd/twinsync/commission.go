package main

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"twinsync.example/twinsync/internal/ops/commission"
	"twinsync.example/twinsync/internal/ops/config"
)

// commissionFlags holds the flags of probe URL.
type commissionFlags struct {
	flags    *pflag.FlagSet
	options  commission.Options
	settings []string
}

func (f *commissionFlags) addFlags(command *cobra.Command) {
	flags, o := pflag.NewFlagSet("", pflag.ContinueOnError), &f.options
	flags.StringVar(&o.Directory, "output", ".",
		fmt.Sprintf("with a URL: the directory for %s and %s", commission.ChannelsName, commission.DevicesName))
	flags.StringArrayVar(&f.settings, "set", nil, "with a URL: a field of source, such as 'security: none'; repeatable")
	flags.StringVar(&o.Device, "device", "", "with a URL: the machine to record, whose name becomes {device}")
	flags.BoolVar(&o.IsOneDevice, "one-device", false,
		"with a URL: list every tag, also if the source has several machines")
	flags.StringVar(&o.Root, "node", "", "with an OPC UA URL: the node below which to browse")
	flags.StringSliceVar(&o.Registers, "registers", nil,
		"with a Modbus URL: the ranges to read, such as holding:0-19:float32,coil:0-7")
	flags.UintSliceVar(&o.UnitIDs, "unit-ids", nil, "with a Modbus URL: the units that have those ranges")
	flags.Float64Var(&o.Suggest.LinkKbps, "link-kbps", 4000, "with a URL: the link's rate, which the bounds must fit")
	flags.IntVar(&o.Suggest.DeviceCount, "devices", 0,
		"with a URL: the number of devices on the link (default: those that the source has)")
	flags.StringSliceVar(&o.Suggest.High, "high", nil, "with a URL: patterns of the channels with priority high")
	flags.StringSliceVar(&o.Suggest.Low, "low", nil, "with a URL: patterns of the channels with priority low")
	f.flags = flags
	command.Flags().AddFlagSet(flags)
	command.MarkFlagsMutuallyExclusive("device", "one-device")
}

// checkFlags reports whether argument is a URL, and refuses the flags of the other form of the command.
func (f *commissionFlags) checkFlags(command *cobra.Command, argument string) (isURL bool, err error) {
	isURL = strings.Contains(argument, "://") && !strings.HasPrefix(argument, "nsu=")
	command.Flags().Visit(func(flag *pflag.Flag) {
		if needsURL := f.flags.Lookup(flag.Name) != nil; needsURL && !isURL {
			err = fmt.Errorf("--%s needs a URL", flag.Name)
		} else if !needsURL && isURL && flag.Name != "duration" {
			err = fmt.Errorf("--%s does not apply to a URL", flag.Name)
		}
	})
	return isURL, err
}

func (f *commissionFlags) run(command *cobra.Command, url string, length time.Duration, logger *slog.Logger) error {
	o := f.options
	for _, setting := range f.settings {
		if name, value, found := strings.Cut(setting, "="); found && !strings.Contains(name, ":") {
			setting = name + ": " + value
		}
		if err := config.Update(&o.Source, setting); err != nil {
			return fmt.Errorf("--set %q: %w", setting, err)
		}
	}
	o.Source.URL, o.Duration, o.Logger = url, length, logger
	result, err := commission.Run(command.Context(), o)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "Wrote %s with %d channels. The site peaks at %.1f kbps, of %.0f usable.\n",
		filepath.Join(o.Directory, commission.ChannelsName), result.ChannelCount, result.PeakKbps, result.BudgetKbps)
	if result.UnmeasuredCount > 0 {
		fmt.Fprintf(output, "Give bounds to the channels with a #note, which are exact for lack of data: %d.\n",
			result.UnmeasuredCount)
	}
	fmt.Fprintf(output, "Check the priorities, and tighten every bound that a decision depends on.\n"+
		"Wrote %s, the devices entry of a site in the plan.\n", filepath.Join(o.Directory, commission.DevicesName))
	if len(result.Devices) == 0 {
		fmt.Fprintln(output, "Enter the device's name under names.")
	}
	return nil
}
