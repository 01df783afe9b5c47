package main

import (
	"strings"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/lab/demo"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
)

// demoTrainingEffort takes half the time of an effort of 1, for about 1% more bits.
const demoTrainingEffort = 0.25

func newDemoCommand() *cobra.Command {
	var options localcluster.Options
	var training trainingFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a simulated wind farm, its link and its twins on this machine, until Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Workload.NamesStates = true
			if options.Models, err = training.trainModels(command, options.Workload); err != nil {
				return err
			}
			return demo.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	addClusterFlags(command, &options)
	addTrainingFlags(command, &training, demoTrainingEffort)
	command.AddCommand(newHostNodesCommand())
	return command
}

// addClusterFlags adds the flags that demo and bench share.
func addClusterFlags(command *cobra.Command, options *localcluster.Options) {
	addWorkloadFlags(command, &options.Workload)
	flags := command.Flags()
	flags.IntVar(&options.DevicesPerProcess, "devices-per-process", 0,
		"the most devices that share a process (default 100, or 1000 in a fleet of more than 8 sites)")
	flags.StringVar(&options.Workload.FleetDirectory, "fleet", "", "run the sites of this directory's fleet.json")
	flags.IntVar(&options.Workload.SiteCount, "sites", 0, "keep only this many of a fleet's sites, the first ones")
	flags.Lookup("workload").Usage += "; or a fleet: " + strings.Join(workload.ListFleetNames(), ", ")
	command.MarkFlagsMutuallyExclusive("fleet", "workload", "trace")
	flags.StringVar(&options.DataDirectory, "data-dir", "",
		"keep data, logs and run.json here (default: a temporary directory)")
	flags.Var(duration.NewFlag(&options.DeviceSyncInterval, 0), "device-sync-interval",
		"the time between a device's syncs (default: 900ms as in production, or 10ms per device if that is longer)")
	addScenarioFlags(command, options)
}

func newSimulateDevicesCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:    devicehost.CommandName + " --config FILE",
		Short:  "Run some of a demo's simulated devices",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var settings devicehost.Config
			if err := config.Load(configPath, &settings); err != nil {
				return err
			}
			if !settings.UsesAllCores {
				useOneThread()
			}
			return devicehost.Run(command.Context(), settings)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the configuration file that demo or bench wrote")
	return command
}
