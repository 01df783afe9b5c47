// Package bench runs a local cluster under reader load, plays its scenario, checks every value
// that a client receives and all of history, and reports lag, link use and resources.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/localcluster"
)

const (
	footprintInterval                     = time.Minute
	maxSubscriberCount, maxPointReadsPerS = 10_000, 1_000_000
)

// Options describe a run.
type Options struct {
	localcluster.Options
	// Protection adds conditions, guards, a lease and aggregates to the load. The guards and the
	// lease cost link bytes.
	Protection bool
	// Alarms puts an alarm rule on every stream. Protection alone puts one on a few channels.
	Alarms bool
	// SubscriberCount and PointReadsPerS replace the scenario's values unless they are 0.
	SubscriberCount int
	PointReadsPerS  float64
	// DevicesPerSubscriber, unless it is 0, limits each subscriber of a site but the first to that many devices.
	DevicesPerSubscriber int
	// Progress receives one line per stage.
	Progress io.Writer
}

func (o *Options) validate() error {
	if o.SubscriberCount < 0 || o.SubscriberCount > maxSubscriberCount ||
		!(o.PointReadsPerS >= 0 && o.PointReadsPerS <= maxPointReadsPerS) {
		return fmt.Errorf("%d subscribers and %v point reads a second were requested; expected 0 to %d and 0 to %d",
			o.SubscriberCount, o.PointReadsPerS, maxSubscriberCount, maxPointReadsPerS)
	}
	if o.Workload.IsFleet() && (o.Protection || o.Alarms) {
		return errors.New("the protection and alarm loads are only for a single site")
	}
	return nil
}

// benchmark is the state of one Run call.
type benchmark struct {
	options  Options
	cluster  *localcluster.Cluster
	startMs  int64
	duration time.Duration
	// runs is indexed like the cluster's Sites.
	runs []*run

	pointClients               []*client.Client
	pointLatency, plainLatency *latencyRecorder
	// unreadyRanges holds the times at which some replica did not serve.
	unreadyRanges []timeRange
	usageSamples  []usageSample
	// checkerLoads holds each subscriber's loadMeter.peakFraction.
	checkerLoads []float64
	// readerDelay is how long after the first rows the readers started. It is negative if they were in time.
	readerDelay time.Duration
	missedCount atomic.Int64
	// historySlots limits the devices whose history is compared at once.
	historySlots chan struct{}
	result       Result
	violations   violationLog
	// epochMutex is held for writing during a rollback, and for reading from a point read's request to its check.
	epochMutex sync.RWMutex
}

// Run returns an error only if it could not finish. Result.Err reports broken promises.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if options.Workload.IsFleet() {
		defer debug.SetGCPercent(debug.SetGCPercent(localcluster.HarnessGCPercent))
	}
	fmt.Fprintln(options.Progress, "Starting the cluster.")
	b := &benchmark{
		options: options, pointLatency: newLatencyRecorder(), plainLatency: newLatencyRecorder(),
		historySlots: make(chan struct{}, min(runtime.GOMAXPROCS(0)+1, maxHistoryWorkers)),
	}
	cluster, ctx, err := localcluster.Start(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	defer func() { err = errors.Join(err, b.violations.close(options.Progress)) }()
	b.cluster, b.startMs = cluster, cluster.StartTime.UnixMilli()
	for _, stage := range []func(context.Context) error{
		b.prepareRuns, b.createPointClients, b.runUnderLoad, b.verify,
	} {
		if err := stage(ctx); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	return &b.result, nil
}

func (b *benchmark) prepareRuns(ctx context.Context) error {
	cluster := b.cluster
	b.duration = cluster.Fleet.Scenario.DurationS.Duration()
	b.runs = make([]*run, len(cluster.Sites))
	err := cluster.RunOnSites(ctx, func(_ context.Context, index int) (err error) {
		b.runs[index], err = newRun(b, index)
		return err
	})
	if err != nil {
		return err
	}
	var streamCounts []int
	for _, r := range b.runs {
		streamCounts = append(streamCounts, r.table.streamCount)
	}
	popularity := newZipfTable(sumElements(streamCounts), cluster.Fleet.Scenario.Readers.ZipfS, b.options.Workload.Seed)
	for index, part := range popularity.split(streamCounts) {
		b.runs[index].popularity, b.runs[index].readShare = part, part.getWeight()/popularity.getWeight()
	}
	return nil
}

// runOnSites calls action for every site, until one fails.
func (b *benchmark) runOnSites(ctx context.Context, action func(*run, context.Context) error) error {
	return b.cluster.RunOnSites(ctx, func(ctx context.Context, index int) error { return action(b.runs[index], ctx) })
}

// runUnderLoad plays the scenario and the drain. The readers stay on during both.
func (b *benchmark) runUnderLoad(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	loadCtx, stopLoad := context.WithCancel(groupCtx)
	b.startSubscribers(loadCtx, group)
	for _, r := range b.runs {
		r.startLoad(loadCtx, group)
	}
	group.Go(func() error {
		defer stopLoad()
		if err := b.playScenario(loadCtx); err != nil {
			return err
		}
		return b.recoverCluster(loadCtx)
	})
	return group.Wait()
}

// playScenario returns at the end of the workload.
func (b *benchmark) playScenario(ctx context.Context) error {
	b.result.Devices, b.result.Streams = b.cluster.Fleet.CountDevices()
	fmt.Fprintf(b.options.Progress, "Running %d devices for %v.\n", b.result.Devices, b.duration)
	b.readerDelay = time.Since(b.cluster.StartTime)
	b.cluster.SleepUntil(ctx, 0)
	b.sampleUsage()
	earlyReadCount := b.pointLatency.countRequests()
	playCtx, cancel := context.WithDeadline(ctx, b.cluster.StartTime.Add(b.duration))
	defer cancel()
	group, playCtx := errgroup.WithContext(playCtx)
	// Only a single site's scenario has such events.
	b.cluster.WrapRollback = func(rollBack func() error) error { return b.runs[0].endEpoch(playCtx, rollBack) }
	group.Go(func() error { return b.cluster.Play(playCtx) })
	for _, r := range b.runs {
		group.Go(func() error { return r.monitorStatus(playCtx) })
	}
	group.Go(func() error { return b.monitorReplicas(playCtx) })
	group.Go(func() error {
		return repeatUntilDone(playCtx, usageInterval, func() error {
			b.sampleUsage()
			return nil
		})
	})
	group.Go(func() error {
		return repeatUntilDone(playCtx, footprintInterval, func() error {
			b.result.Footprints = append(b.result.Footprints, b.cluster.ListFootprints()...)
			return nil
		})
	})
	err := group.Wait()
	b.sampleUsage()
	b.result.PointReadsPerS = float64(b.pointLatency.countRequests()-earlyReadCount) / b.duration.Seconds()
	return cmp.Or(err, ctx.Err())
}

// recoverCluster ends the faults and waits for backfill and for all replicas.
func (b *benchmark) recoverCluster(ctx context.Context) error {
	fmt.Fprintln(b.options.Progress, "Draining backfill.")
	if err := b.cluster.Heal(ctx); err != nil {
		return err
	}
	waitForSites := func(wait func(*run, context.Context, time.Duration) error, timeout time.Duration) {
		// The action never fails, so that every site's failure is reported. Those after the first get no time.
		var hasFailed atomic.Bool
		_ = b.runOnSites(ctx, func(r *run, ctx context.Context) error {
			timeout := timeout
			if hasFailed.Load() {
				timeout = 0
			}
			if err := wait(r, ctx, timeout); err != nil {
				r.addFailure(err)
				hasFailed.Store(true)
			}
			return nil
		})
	}
	waitForSites((*run).drain, drainTimeout)
	b.result.DrainS = (time.Since(b.cluster.StartTime) - b.duration).Seconds()
	waitForSites((*run).waitForReplicas, rejoinTimeout)
	// Subscribers and watchers receive the last saved values.
	b.cluster.SleepUntil(ctx, time.Since(b.cluster.StartTime)+readTimeout)
	return ctx.Err()
}

// verify compares history and the announcement log, and completes the result.
func (b *benchmark) verify(ctx context.Context) error {
	fmt.Fprintln(b.options.Progress, "Comparing history.")
	for _, stage := range []func(*run, context.Context) error{(*run).readFinalState, (*run).verify} {
		if err := b.runOnSites(ctx, stage); err != nil {
			return err
		}
	}
	b.summarize()
	return nil
}
