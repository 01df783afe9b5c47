package main

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/lab/bench"
	"twinsync.example/twinsync/internal/lab/localcluster"
)

// benchReport is the result of one run or of a search.
type benchReport interface {
	WriteText(io.Writer) error
	RenderPlot() []byte
	Err() error
}

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var asJSON, findsMinLink bool
	var plotPath string
	var training trainingFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run the demo's cluster under reader load and faults, check every value, and report",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Progress = command.ErrOrStderr()
			if findsMinLink {
				options.SelectSearchWorkload()
			}
			if options.Models, err = training.trainModels(command, options.Workload); err != nil {
				return err
			}
			var result benchReport
			if findsMinLink {
				result, err = bench.FindLinkRates(command.Context(), options)
			} else {
				result, err = bench.Run(command.Context(), options)
			}
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(command, result)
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
	addTrainingFlags(command, &training, 1)
	flags := command.Flags()
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	flags.BoolVar(&findsMinLink, "find-min-link", false,
		"search for the survival, minimum and nominal link rates (default workload: storm)")
	flags.StringVar(&plotPath, "plot", "", "write an SVG plot of link use, bounds and lag to this file")
	flags.IntVar(&options.SubscriberCount, "subscribers", 0,
		"the number of subscribers to every stream (default: the scenario's)")
	flags.Float64Var(&options.PointReadsPerS, "point-reads-per-s", 0,
		"the rate of point reads (default: the scenario's)")
	flags.BoolVar(&options.Alarms, "alarms", false, "put an alarm rule on every stream, and check its alarms")
	flags.BoolVar(&options.Protection, "protection", false,
		"also run and check conditions, guards, a lease and aggregates")
	flags.IntVar(&options.DevicesPerSubscriber, "devices-per-subscriber", 0,
		"limit each subscriber but the first to this many random devices")
	flags.StringVar(&options.Deployment, "deployment", "",
		"start no twins, and be one site, or a fleet's sites, of the running deployment in this directory")
	flags.Var(&options.Workload.Part, "part", "run only this part of a fleet's sites and readers")
	flags.StringVar(&options.Site, "site", localcluster.DefaultSite, "the site's name")
	flags.BoolVar(&options.ReadsAnyNode, "any-node", false,
		"read from all of the deployment's twins, and with patterns that span sites")
	flags.TimeVar(&options.StartTime, "start-time", time.Time{}, []string{time.RFC3339},
		"write the first rows at this RFC 3339 time (default: once ready)")
	for _, name := range []string{"find-min-link", "training-trace", "training-seed"} {
		command.MarkFlagsMutuallyExclusive("deployment", name)
	}
	return command
}
