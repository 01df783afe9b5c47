package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// trainingFlags select the history that a site had before a run.
type trainingFlags struct {
	traceDirectory string
	workloadName   string
	seed           uint64
	effort         float64
}

func addTrainingFlags(command *cobra.Command, training *trainingFlags, defaultEffort float64) {
	flags := command.Flags()
	flags.StringVar(&training.traceDirectory, "training-trace", "",
		"train the site's model on this trace directory first")
	flags.Uint64Var(&training.seed, "training-seed", 0, "train the site's model on the workload with this seed first")
	flags.StringVar(&training.workloadName, "training-workload", "",
		"the workload that --training-seed generates (default: the run's); with normal, the run is a first storm")
	flags.Float64Var(&training.effort, "training-effort", defaultEffort,
		fmt.Sprintf("scale the training's time, up to %d", train.MaxEffort))
}

// trainModels returns the encoded model of each channel list in the history of run, or nil without history.
func (t *trainingFlags) trainModels(command *cobra.Command, run workload.Options) (map[schema.Hash][]byte, error) {
	if !(t.effort > 0 && t.effort <= train.MaxEffort) {
		return nil, fmt.Errorf("--training-effort is %v; expected above 0 and at most %d", t.effort, train.MaxEffort)
	}
	if run.IsFleet() && (t.traceDirectory != "" || command.Flags().Changed("training-seed")) {
		return nil, errors.New("--training-trace and --training-seed are only for a single site")
	}
	if isSameFile(t.traceDirectory, run.TraceDirectory) {
		return nil, fmt.Errorf("the training trace %s is the trace of the run, so the model would know its readings",
			t.traceDirectory)
	}
	var seed *uint64
	if command.Flags().Changed("training-seed") {
		seed = &t.seed
	}
	history, err := eval.OpenTrainingWorkload(run, t.traceDirectory, t.workloadName, seed)
	if history == nil {
		return nil, err
	}
	fmt.Fprintln(command.ErrOrStderr(), "Training the site's model.")
	options := train.Options{Effort: t.effort, WorkerCount: runtime.GOMAXPROCS(0)}
	models, err := eval.TrainModels(command.Context(), history, options)
	if err == nil && len(models) == 0 {
		fmt.Fprintln(command.ErrOrStderr(), "The history has too few rows for a model, so the site starts cold.")
	}
	return models, errors.Join(err, history.Close())
}

func isSameFile(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}
