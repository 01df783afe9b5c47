package main

import (
	"errors"
	"log/slog"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/lab/deterministic"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
)

func newSimulateCommand() *cobra.Command {
	var (
		selection = workload.Options{Seed: 1}
		options   = deterministic.Options{Parallelism: runtime.GOMAXPROCS(0), StartsLikeBench: true}
		changes   localcluster.Options
		training  trainingFlags
		isVerbose bool
		hasAlarms bool
	)
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run a workload and its faults in virtual time, check every value, and print JSON",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := changes.ValidateFaults(); err != nil {
				return err
			}
			if options.Models, err = training.trainModels(command, selection); err != nil {
				return err
			}
			options.Workload, err = workload.Open(selection)
			if err != nil {
				return err
			}
			changes.Workload, options.Training = selection, deterministic.DefaultTraining()
			options.Scenario, options.Seed = changes.AdjustScenario(options.Workload), selection.Seed
			if err := options.Scenario.Link.Validate(); err != nil {
				return errors.Join(err, options.Workload.Close())
			}
			if hasAlarms {
				options.Alarms = truth.RareAlarms
			}
			if isVerbose {
				options.Logger = slog.Default()
			}
			// A long outage keeps gigabytes of spools, which hold no pointers and are cheap to mark.
			debug.SetGCPercent(25)
			result, err := deterministic.Run(command.Context(), options)
			return errors.Join(err, result.Err(), options.Workload.Close(), printJSON(command, struct {
				deterministic.Result
				workload.DeliveryReport
				UplinkKbpsMean   float64 `json:"uplink_kbps_mean"`
				UplinkKbpsPeak   float64 `json:"uplink_kbps_peak"`
				DownlinkKbpsMean float64 `json:"downlink_kbps_mean"`
				Keyframes        uint64  `json:"keyframes"`
				Announcements    uint64  `json:"announcements"`
				DrainSeconds     float64 `json:"drain_s"`
			}{
				result, options.Workload.Delivery.GetReport(),
				result.Uplink.GetPeakKbps(options.Scenario.DurationS.Duration()),
				result.Uplink.GetPeakKbps(time.Second),
				result.Downlink.GetPeakKbps(options.Scenario.DurationS.Duration()),
				result.Status.Keyframes, result.Status.Announcements, result.DrainTime.Seconds(),
			}))
		},
	}
	addWorkloadFlags(command, &selection)
	flags := command.Flags()
	addScenarioFlags(command, &changes)
	addTrainingFlags(command, &training, 1)
	flags.BoolVar(&options.SkipHistory, "skip-history", false, "do not wait for backfill or compare history")
	flags.BoolVar(&hasAlarms, "alarms", false, "put an alarm rule on every stream, and check its alarms")
	flags.BoolVar(&isVerbose, "verbose", false, "print the nodes' logs")
	return command
}
