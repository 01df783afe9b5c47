// Package eval measures the codec and its alternatives on a workload, without a link or a cluster.
package eval

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// The names of the baselines.
const (
	DeltaZstd           = "delta_zstd"
	DeltaZstdLargeFlush = "delta_zstd_large_flush"
	DualPrediction      = "dual_prediction"
	HoldRangeCoded      = "hold_range_coded"
	Sparkplug           = "sparkplug"
	SparkplugCompressed = "sparkplug_compressed"
)

// FrameIntervals holds the time that one frame of each priority covers.
type FrameIntervals [schema.PriorityCount]time.Duration

// DefaultFrameIntervals returns the intervals of a link without spare capacity.
func DefaultFrameIntervals() FrameIntervals {
	return FrameIntervals{500 * time.Millisecond, 4 * time.Second, 4 * time.Second}
}

// Options selects what Run measures.
type Options struct {
	FrameIntervals FrameIntervals
	// WidenAt is the time until which the max_bound figures use the nominal bounds, as a link does
	// that has spare capacity before a storm. No peak is taken before it.
	WidenAt       time.Duration
	SkipBaselines bool
	// Models holds the site's model for each channel list that has one.
	Models map[schema.Hash]*codec.Model
}

// totals accumulates the results of one device, or of all.
type totals struct {
	readingCounts                   [schema.PriorityCount]int64
	violationCount, correctionCount int64
	frameByteCount                  int64
	lastMs                          int64
	nominal, widest, backfill       [schema.PriorityCount]meter
	// besideNominalHigh is widest with high at its nominal bounds. It is measured only where a model can refer to high.
	besideNominalHigh [schema.PriorityCount]meter
	baselines         map[string]*meter
}

func newTotals(options Options) *totals {
	result := &totals{baselines: map[string]*meter{}}
	if !options.SkipBaselines {
		for _, name := range []string{
			DeltaZstd, DeltaZstdLargeFlush, DualPrediction, HoldRangeCoded, Sparkplug, SparkplugCompressed,
		} {
			result.baselines[name] = &meter{}
		}
	}
	return result
}

func (t *totals) merge(other *totals) {
	t.violationCount += other.violationCount
	t.correctionCount += other.correctionCount
	t.frameByteCount += other.frameByteCount
	t.lastMs = max(t.lastMs, other.lastMs)
	for priority := range t.nominal {
		t.readingCounts[priority] += other.readingCounts[priority]
		t.nominal[priority].merge(&other.nominal[priority])
		t.besideNominalHigh[priority].merge(&other.besideNominalHigh[priority])
		t.backfill[priority].merge(&other.backfill[priority])
		t.widest[priority].merge(&other.widest[priority])
	}
	for name, baseline := range other.baselines {
		t.baselines[name].merge(baseline)
	}
}

// Run encodes and decodes every reading of w, which must not be endless, at the nominal bounds and
// at max_bound, and measures the baselines at the nominal bounds.
func Run(ctx context.Context, w *workload.Workload, options Options) (*Report, error) {
	for priority, interval := range options.FrameIntervals {
		if interval < time.Millisecond {
			return nil, fmt.Errorf("the %v frame interval %v is below 1ms", schema.Priority(priority), interval)
		}
	}
	total := newTotals(options)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	start := func(measure func(*totals) error) {
		group.Go(func() error {
			result := newTotals(options)
			err := measure(result)
			mutex.Lock()
			defer mutex.Unlock()
			total.merge(result)
			return err
		})
	}
	if !options.SkipBaselines {
		for name, minReadingCount := range map[string]int{DeltaZstd: 0, DeltaZstdLargeFlush: largeFlushReadingCount} {
			start(func(result *totals) error {
				return measureDeltaZstd(ctx, w, options.FrameIntervals, minReadingCount, result.baselines[name])
			})
		}
	}
	for index, device := range w.Devices {
		start(func(result *totals) error {
			if err := measureDevice(ctx, w, index, options, result); err != nil {
				return fmt.Errorf("device %s: %w", device.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return newReport(total, w, options)
}

// rowConsumer is one method of sending a device's readings.
type rowConsumer interface {
	// addRow takes a block with one row of all the device's channels.
	addRow(row *schema.RowTable) error
	// flush sends the buffered rows.
	flush() error
}

func measureDevice(ctx context.Context, w *workload.Workload, index int, options Options, result *totals) error {
	deviceSchema, err := schema.New(w.Devices[index].Channels)
	if err != nil {
		return err
	}
	consumers := listConsumers(deviceSchema, uint64(index), options, result)
	return playDevice(ctx, w, index, append(consumers, &readingCounter{deviceSchema.Channels, result}))
}

// readingCounter counts a device's readings by priority.
type readingCounter struct {
	channels []schema.Channel
	result   *totals
}

func (c *readingCounter) addRow(row *schema.RowTable) error {
	c.result.lastMs = row.Times[0]
	for channel, quality := range row.Qualities {
		if quality != schema.Absent {
			c.result.readingCounts[c.channels[channel].Priority]++
		}
	}
	return nil
}

func (*readingCounter) flush() error { return nil }

func listConsumers(deviceSchema *schema.Schema, identity uint64, options Options, result *totals) []rowConsumer {
	var consumers []rowConsumer
	model := options.Models[deviceSchema.Hash]
	addLane := func(priority int, payload *meter, isWidened bool, high *laneRun) *laneRun {
		lane, interval := deviceSchema.Lanes[priority], options.FrameIntervals[priority]
		run := newLaneRun(lane, identity, codec.NewEncoder, interval, payload, &result.violationCount)
		if isWidened {
			run.widenMs = epochMs + options.WidenAt.Milliseconds()
		}
		run.setModel(model, high)
		consumers = append(consumers, run)
		return run
	}
	var nominalHigh, widestHigh *laneRun
	for priority, lane := range deviceSchema.Lanes {
		nominal := addLane(priority, &result.nominal[priority], false, nominalHigh)
		nominal.correctionCount, nominal.frameByteCount = &result.correctionCount, &result.frameByteCount
		widest := addLane(priority, &result.widest[priority], true, widestHigh)
		if priority == int(schema.High) {
			nominalHigh, widestHigh = nominal, widest
		} else if len(options.Models) > 0 {
			addLane(priority, &result.besideNominalHigh[priority], true, nominalHigh)
		}
		backfill := newLaneRun(lane, identity, codec.NewBackfillEncoder, backfillInterval, &result.backfill[priority],
			&result.violationCount)
		backfill.setModel(model, nil)
		consumers = append(consumers, backfill)
		if options.SkipBaselines {
			continue
		}
		interval := options.FrameIntervals[priority]
		consumers = append(consumers,
			newLaneRun(lane, identity, codec.NewHoldEncoder, interval, result.baselines[HoldRangeCoded],
				&result.violationCount),
			&sparkplugRun{
				encoder:    NewSparkplugEncoder(deviceSchema.Channels, 1),
				indexes:    lane.Indexes,
				intervalMs: interval.Milliseconds(),
				plain:      result.baselines[Sparkplug],
				compressed: result.baselines[SparkplugCompressed],
			})
	}
	if options.SkipBaselines {
		return consumers
	}
	return append(consumers, newDualPredictionRun(deviceSchema.Channels, result.baselines[DualPrediction]))
}
