package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

func newEvalCommand() *cobra.Command {
	var selection workload.Options
	var isJSON bool
	var training trainingFlags
	options := eval.Options{FrameIntervals: eval.DefaultFrameIntervals()}
	command := &cobra.Command{
		Use:   "eval",
		Short: "Measure the codec and its alternatives on a trace or a workload, to size a link",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			encodings, err := training.trainModels(command, selection)
			if err != nil {
				return err
			}
			if options.Models, err = localcluster.ParseModels(encodings); err != nil {
				return err
			}
			w, err := workload.Open(selection)
			if err != nil {
				return err
			}
			report, err := eval.Run(command.Context(), w, options)
			if err = errors.Join(err, w.Close()); err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(command.OutOrStdout())
			}
			if report.BoundViolations > 0 {
				return fmt.Errorf("%d decoded values violate their bound", report.BoundViolations)
			}
			return err
		},
	}
	addWorkloadFlags(command, &selection)
	flags := command.Flags()
	for priority, interval := range options.FrameIntervals {
		name := schema.Priority(priority).String()
		flags.Var(duration.NewFlag(&options.FrameIntervals[priority], interval), name+"-interval",
			"time that a frame of a "+name+" lane covers")
	}
	flags.Var(duration.NewFlag(&options.WidenAt, 0), "widen-at",
		"time until which the max_bound figures use the nominal bounds; peaks start there")
	flags.BoolVar(&options.SkipBaselines, "no-baselines", false, "measure the codec only")
	addTrainingFlags(command, &training, 1)
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
