package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/codec/cost"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/suggest"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

func newEvalCommand() *cobra.Command {
	var selection workload.Options
	var isJSON bool
	var training trainingFlags
	var suggestion suggestFlags
	options := eval.Options{FrameIntervals: eval.DefaultFrameIntervals()}
	command := &cobra.Command{
		Use:   "eval [--suggest RECORDING...]",
		Short: "Measure the codec and its alternatives on a trace or a workload, to size a link",
		RunE: func(command *cobra.Command, paths []string) error {
			if suggestion.isRequested {
				return suggestion.run(command, paths, selection)
			}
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
			var costs []cost.Channel
			if err == nil {
				costs, err = suggest.MeasureCosts(command.Context(), w)
			}
			if err = errors.Join(err, w.Close()); err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(struct {
					*eval.Report
					Channels []cost.Channel `json:"channels"`
				}{report, costs})
			} else {
				err = errors.Join(report.WriteText(command.OutOrStdout()),
					suggest.WriteCosts(command.OutOrStdout(), costs))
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
	addSuggestFlags(command, &suggestion)
	return command
}
