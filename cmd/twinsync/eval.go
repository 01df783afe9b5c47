package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

func newEvalCommand() *cobra.Command {
	var selection workload.Options
	var isJSON bool
	var training evalTraining
	options := eval.Options{FrameIntervals: eval.DefaultFrameIntervals()}
	command := &cobra.Command{
		Use:   "eval",
		Short: "Measure the codec and its alternatives on a trace or a workload, to size a link",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var err error
			options.Models, err = training.trainModels(command, selection)
			if err != nil {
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
	flags.StringVar(&training.traceDirectory, "training-trace", "",
		"train the site's model on this trace directory first")
	flags.Uint64Var(&training.seed, "training-seed", 0, "train the site's model on the workload with this seed first")
	flags.Float64Var(&training.effort, "training-effort", 1,
		fmt.Sprintf("scale the training's time, up to %d", train.MaxEffort))
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

// evalTraining holds the flags that give the site a model.
type evalTraining struct {
	traceDirectory string
	seed           uint64
	effort         float64
}

func (t *evalTraining) trainModels(command *cobra.Command, run workload.Options) (map[schema.Hash]*codec.Model, error) {
	var seed *uint64
	if command.Flags().Changed("training-seed") {
		seed = &t.seed
	}
	history, err := eval.OpenTrainingWorkload(run, t.traceDirectory, seed)
	if history == nil {
		return nil, err
	}
	options := train.Options{Effort: t.effort, WorkerCount: runtime.GOMAXPROCS(0)}
	encodings, err := eval.TrainModels(command.Context(), history, options)
	if err = errors.Join(err, history.Close()); err != nil {
		return nil, err
	}
	models := map[schema.Hash]*codec.Model{}
	for hash, data := range encodings {
		models[hash], err = codec.ParseModel(data)
		if err != nil {
			return nil, err
		}
	}
	return models, nil
}
