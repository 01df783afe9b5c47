package main

import (
	"encoding/json"
	"errors"
	"log/slog"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/sim/deterministic"
	"twinsync.example/twinsync/internal/sim/workload"
)

func newSimulateCommand() *cobra.Command {
	var (
		selection workload.Options
		options   = deterministic.Options{Parallelism: runtime.GOMAXPROCS(0)}
		linkKbps  float64
		isVerbose bool
	)
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run a workload and its faults in virtual time, check every value, and print JSON",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Workload, err = workload.Open(selection); err != nil {
				return err
			}
			options.Scenario, options.Seed = options.Workload.Scenario, selection.Seed
			if linkKbps > 0 {
				options.Scenario.Link.RateKbps = linkKbps
			}
			if isVerbose {
				options.Logger = slog.Default()
			}
			result, err := deterministic.Run(command.Context(), options)
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return errors.Join(err, result.Err(), options.Workload.Close(), encoder.Encode(struct {
				deterministic.Result
				UplinkKbpsMean   float64 `json:"uplink_kbps_mean"`
				UplinkKbpsPeak   float64 `json:"uplink_kbps_peak"`
				DownlinkKbpsMean float64 `json:"downlink_kbps_mean"`
				Keyframes        uint64  `json:"keyframes"`
				Announcements    uint64  `json:"announcements"`
				DrainSeconds     float64 `json:"drain_s"`
			}{
				result, result.Uplink.GetPeakKbps(options.Scenario.DurationS.Duration()), result.Uplink.GetPeakKbps(time.Second),
				result.Downlink.GetPeakKbps(options.Scenario.DurationS.Duration()),
				result.Status.Keyframes, result.Status.Announcements, result.DrainTime.Seconds(),
			}))
		},
	}
	flags := command.Flags()
	flags.StringVar(&selection.Name, "workload", "", "a built-in workload (default normal)")
	flags.StringVar(&selection.TraceDirectory, "trace", "", "a trace directory")
	flags.IntVar(&selection.DeviceCount, "devices", 0, "number of devices")
	flags.Uint64Var(&selection.Seed, "seed", 1, "seed of the readings, the link and the nodes")
	flags.DurationVar(&selection.Duration, "duration", 0, "virtual duration (default: the scenario's)")
	flags.Float64Var(&linkKbps, "link-kbps", 0, "the link's initial rate (default: the scenario's)")
	flags.BoolVar(&options.SkipHistory, "skip-history", false, "do not wait for backfill or compare history")
	flags.BoolVar(&isVerbose, "verbose", false, "print the nodes' logs")
	return command
}
