package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
)

// addWorkloadFlags adds the flags that select the readings. options.Seed is the default seed.
func addWorkloadFlags(command *cobra.Command, options *workload.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Name, "workload", "",
		"a simulated workload (default normal): "+strings.Join(workload.ListNames(), ", "))
	flags.StringVar(&options.TraceDirectory, "trace", "", "replay this trace directory and its scenario.json")
	flags.IntVar(&options.DeviceCount, "devices", 0, "the number of devices (default 600, or the trace's own)")
	flags.Var(duration.NewFlag(&options.Duration, 0), "duration", "stop after this time, such as 15s")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "the seed of everything that is simulated")
	flags.Float64Var(&options.BoundScale, "bound-scale", 1, "multiply every bound and max_bound")
	flags.StringVar(&options.Delivery.Mode, "delivery", workload.DeliveryRows,
		"how readings reach the devices: rows, or on-change, tag by tag, as from an OPC UA server")
	flags.Var(duration.NewFlag(&options.Delivery.TimeResolution, 0), "time-resolution",
		"with --delivery on-change: the most by which a device may move a timestamp, such as 50ms")
	command.MarkFlagsMutuallyExclusive("workload", "trace")
	command.PreRunE = func(*cobra.Command, []string) error {
		// workload.Options takes 0 for unset.
		if options.BoundScale == 0 {
			return errors.New("--bound-scale is 0; expected a positive factor")
		}
		return nil
	}
}

// addScenarioFlags adds the flags that change the workload's scenario.
func addScenarioFlags(command *cobra.Command, options *localcluster.Options) {
	flags := command.Flags()
	flags.Float64Var(&options.LinkKbps, "link-kbps", 0, "the link's initial rate (default: the scenario's)")
	flags.IntVar(&options.KillCount, "kills", 0,
		"also kill the leader and a follower in turn, this many times, from the storm's peak on")
	flags.Var(duration.NewFlag(&options.FaultInterval, 0), "fault-interval",
		"also play one random fault in each such interval, such as 50s")
}
