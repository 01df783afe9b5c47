package eval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// OpenTrainingWorkload opens the history that a site had before the run that options selects: the
// trace in traceDirectory, or else the simulated workload called name, by default the run's, with another seed. Its
// readings arrive as those of the run do. It returns nil if neither a trace nor a seed is given.
func OpenTrainingWorkload(
	options workload.Options, traceDirectory, name string, seed *uint64,
) (*workload.Workload, error) {
	history := workload.Options{
		TraceDirectory: traceDirectory, BoundScale: options.BoundScale, Delivery: options.Delivery,
		NamesStates: options.NamesStates,
	}
	switch {
	case traceDirectory != "" && seed != nil:
		return nil, errors.New("give a training trace or a training seed, not both")
	case name != "" && seed == nil:
		return nil, fmt.Errorf("the training workload %q needs a training seed", name)
	case seed != nil && options.TraceDirectory != "":
		return nil, errors.New("a training seed needs a simulated workload; give a training trace for a trace")
	case seed != nil && *seed == options.Seed:
		return nil, fmt.Errorf("the training seed %d is the seed of the run, so the model would know its readings",
			*seed)
	case seed != nil:
		history.Name, history.Seed = cmp.Or(name, options.Name), *seed
	case traceDirectory == "":
		return nil, nil
	}
	return workload.Open(history)
}

// TrainModels returns a model for each channel list of w that has enough rows. It trains on what the
// codec without a model decodes to, as shore's history would hold it.
func TrainModels(ctx context.Context, w *workload.Workload, options train.Options) (map[schema.Hash][]byte, error) {
	schemas, deviceIndexes := map[schema.Hash]*schema.Schema{}, map[schema.Hash][]int{}
	for index, device := range w.Devices {
		channels, err := schema.New(device.Channels)
		if err != nil {
			return nil, fmt.Errorf("device %s: %w", device.Name, err)
		}
		schemas[channels.Hash], deviceIndexes[channels.Hash] = channels, append(deviceIndexes[channels.Hash], index)
	}
	models := map[schema.Hash][]byte{}
	for hash, channels := range schemas {
		runs, err := recordRuns(ctx, w, channels, deviceIndexes[hash], options)
		if err != nil {
			return nil, err
		}
		if err := train.CheckWidths(channels); err != nil {
			slog.Warn("a lane gets no model", "error", err)
		}
		data, err := train.Train(ctx, channels, runs, options)
		if err == nil {
			models[hash] = data
		} else if !errors.Is(err, train.ErrTooFewRows) && !errors.Is(err, train.ErrLaneTooWide) {
			return nil, err
		}
	}
	return models, nil
}

// recordRuns returns the history of as many of the devices as the trainer has use for.
func recordRuns(
	ctx context.Context, w *workload.Workload, channels *schema.Schema, deviceIndexes []int, options train.Options,
) ([]train.Run, error) {
	first, err := recordRun(ctx, w, channels, deviceIndexes[0])
	if err != nil {
		return nil, err
	}
	scanCount := max(len(first[schema.High].Times), len(first[schema.Normal].Times), len(first[schema.Low].Times), 1)
	runs := make([]train.Run, min(len(deviceIndexes), 1+train.GetScanBudget(options.Effort)*3/2/scanCount))
	runs[0] = first
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(options.WorkerCount, 1))
	for index := 1; index < len(runs); index++ {
		group.Go(func() (err error) {
			runs[index], err = recordRun(ctx, w, channels, deviceIndexes[index])
			return err
		})
	}
	return runs, group.Wait()
}

func recordRun(ctx context.Context, w *workload.Workload, channels *schema.Schema, deviceIndex int) (train.Run, error) {
	var run train.Run
	var consumers []rowConsumer
	for priority, lane := range channels.Lanes {
		interval := DefaultFrameIntervals()[priority]
		consumer := newLaneRun(lane, uint64(deviceIndex), codec.NewEncoder, interval, new(meter), new(int64))
		consumer.history = &run[priority]
		consumers = append(consumers, consumer)
	}
	err := playDevice(ctx, w, deviceIndex, consumers)
	run.Compact(channels)
	return run, err
}

// playDevice passes every row of a device to consumers, and flushes them.
func playDevice(ctx context.Context, w *workload.Workload, deviceIndex int, consumers []rowConsumer) error {
	source, err := w.OpenSource(deviceIndex)
	if err != nil {
		return err
	}
	var row schema.RowTable
	for ctx.Err() == nil {
		if err := source.Next(&row); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for _, consumer := range consumers {
			if err := consumer.addRow(&row); err != nil {
				return err
			}
		}
	}
	for _, consumer := range consumers {
		if err := consumer.flush(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
