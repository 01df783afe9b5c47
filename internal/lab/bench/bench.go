// Package bench runs a local cluster under reader load, plays its scenario, checks every value
// that a client receives and all of history, and reports lag, link use and resources.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/truth"
)

const (
	// rejoinTimeout is how long after the run a replica may take to serve again.
	rejoinTimeout                         = time.Minute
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
	// DevicesPerSubscriber, unless it is 0, limits each subscriber but the first to that many devices.
	DevicesPerSubscriber int
	// Progress receives one line per stage.
	Progress io.Writer
}

// run is the state of one Run call.
type run struct {
	options    Options
	cluster    *localcluster.Cluster
	startMs    int64
	duration   time.Duration
	table      *streamTable
	truth      *liveTruth
	checker    *check.Checker
	protection *protection
	alarms     *alarmLoad

	pointLatency, plainLatency *latencyRecorder
	statusSamples              []statusSample
	// servingReplicas holds the indexes of the replicas that served after the drain.
	servingReplicas []int
	// unreadyRanges holds the times at which some replica did not serve.
	unreadyRanges []timeRange
	// checkerLoads holds each subscriber's loadMeter.peakFraction.
	checkerLoads []float64
	missedCount  atomic.Int64
	result       Result
	// epochMutex is held for writing during a rollback, and for reading from a point read's request to its check.
	epochMutex sync.RWMutex
}

// Run returns an error only if it could not finish. Result.Err reports broken promises.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	if options.SubscriberCount < 0 || options.SubscriberCount > maxSubscriberCount ||
		!(options.PointReadsPerS >= 0 && options.PointReadsPerS <= maxPointReadsPerS) {
		return nil,
			fmt.Errorf("%d subscribers and %v point reads a second were requested; expected 0 to %d and 0 to %d",
				options.SubscriberCount, options.PointReadsPerS, maxSubscriberCount, maxPointReadsPerS)
	}
	fmt.Fprintln(options.Progress, "Starting the cluster.")
	cluster, ctx, err := localcluster.Start(ctx, options.Options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	r := &run{
		options:      options,
		cluster:      cluster,
		startMs:      cluster.StartTime.UnixMilli(),
		duration:     cluster.Workload.Scenario.DurationS.Duration(),
		table:        newStreamTable(cluster.Site, cluster.Workload.Devices),
		pointLatency: newLatencyRecorder(),
		plainLatency: newLatencyRecorder(),
	}
	if r.truth, err = newLiveTruth(cluster.Workload, r.startMs, r.wasSpoolReplaced); err != nil {
		return nil, err
	}
	r.checker = r.truth.checker
	for _, stage := range []func(context.Context) error{r.runUnderLoad, r.verify} {
		if err := stage(ctx); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	return &r.result, nil
}

// isFromEarlierRun reports whether a reused data directory can have held a sample before this run.
func (r *run) isFromEarlierRun(asOfMs int64) bool {
	return r.cluster.HasEarlierRun && asOfMs < r.startMs
}

// runUnderLoad plays the scenario and the drain. The readers stay on during both.
func (r *run) runUnderLoad(ctx context.Context) (err error) {
	r.addStatusSample(r.cluster.InitialStatus)
	if r.options.Protection {
		if r.protection, err = newProtection(r); err != nil {
			return err
		}
	}
	if r.options.Protection || r.options.Alarms {
		r.alarms, err = newAlarmLoad(r)
		if err != nil {
			return err
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	loadCtx, stopLoad := context.WithCancel(groupCtx)
	r.startLoad(loadCtx, group)
	group.Go(func() error {
		defer stopLoad()
		if err := r.playScenario(loadCtx); err != nil {
			return err
		}
		return r.recoverCluster(loadCtx)
	})
	return group.Wait()
}

func (r *run) startLoad(ctx context.Context, group *errgroup.Group) {
	readers := r.cluster.Workload.Scenario.Readers
	readers.PointReadsPerS = cmp.Or(r.options.PointReadsPerS, readers.PointReadsPerS)
	// Lag is measured at subscribers, so there is always one.
	r.result.Subscribers = max(1, cmp.Or(r.options.SubscriberCount, readers.Subscribers))
	r.checkerLoads = make([]float64, r.result.Subscribers)
	for index := range r.result.Subscribers {
		group.Go(func() error { return r.runSubscriber(ctx, index) })
	}
	popularity := newZipfTable(len(r.table.names), readers.ZipfS, r.options.Workload.Seed)
	workerCount := math.Ceil(readers.PointReadsPerS / readsPerWorker)
	if r.options.Deployment != "" {
		workerCount = math.Ceil(readers.PointReadsPerS / remoteReadsPerWorker)
	}
	for index := range int(workerCount) {
		interval := time.Duration(min(workerCount/readers.PointReadsPerS*float64(time.Second),
			float64(r.duration+time.Hour)))
		group.Go(func() error { return r.runPointReader(ctx, index, interval, popularity) })
	}
	group.Go(func() error { return r.runPlainReader(ctx) })
	group.Go(func() error {
		return repeatUntilDone(ctx, truthLead/4, func() error { return r.truth.advance(time.Now()) })
	})
	if r.protection != nil {
		r.protection.start(ctx, group)
	}
	if r.alarms != nil {
		r.alarms.start(ctx, group)
	}
}

// playScenario returns at the end of the workload, with the resource use until then recorded.
func (r *run) playScenario(ctx context.Context) error {
	fmt.Fprintf(r.options.Progress, "Running %d devices for %v.\n", len(r.table.devices), r.duration)
	r.cluster.SleepUntil(ctx, 0)
	usageBefore := r.cluster.GetUsage()
	playCtx, cancel := context.WithDeadline(ctx, r.cluster.StartTime.Add(r.duration))
	defer cancel()
	group, playCtx := errgroup.WithContext(playCtx)
	r.cluster.WrapRollback = func(rollBack func() error) error { return r.endEpoch(playCtx, rollBack) }
	group.Go(func() error { return r.cluster.Play(playCtx) })
	group.Go(func() error {
		return repeatUntilDone(playCtx, monitorInterval, func() error {
			_ = r.sampleStatus(playCtx) // No replica answers during some faults.
			return nil
		})
	})
	group.Go(func() error { return r.monitorReplicas(playCtx) })
	group.Go(func() error {
		return repeatUntilDone(playCtx, footprintInterval, func() error {
			r.result.Footprints = append(r.result.Footprints, r.cluster.ListFootprints()...)
			return nil
		})
	})
	err := group.Wait()
	r.result.Resources = map[string]Resources{}
	for role, usage := range r.cluster.GetUsage() {
		cores := (usage.CPU - usageBefore[role].CPU).Seconds() / r.duration.Seconds()
		r.result.Resources[role] = Resources{usage.ProcessCount, cores, float64(usage.PeakMemoryBytes) / 1e6}
	}
	return cmp.Or(err, ctx.Err())
}

// endEpoch checks what clients have read against the announcements that rollBack will destroy, and calls it.
func (r *run) endEpoch(ctx context.Context, rollBack func() error) error {
	r.epochMutex.Lock()
	defer r.epochMutex.Unlock()
	replicas := make([]int, len(r.cluster.Replicas))
	for index := range replicas {
		replicas[index] = index
	}
	if err := r.checker.VerifyUses(func() error { return r.readAnnouncements(ctx, replicas) }); err != nil {
		return err
	}
	defer r.checker.StartEpoch()
	return rollBack()
}

// recoverCluster ends the faults and waits for backfill and for all replicas. The link returns to
// its initial conditions, at no less than the default rate, so that a slow link's drain is short.
func (r *run) recoverCluster(ctx context.Context) error {
	fmt.Fprintln(r.options.Progress, "Draining backfill.")
	conditions := r.cluster.Workload.Scenario.Link
	conditions.RateKbps = max(conditions.RateKbps, linkemu.DefaultConditions().RateKbps)
	if err := r.cluster.Heal(ctx, conditions); err != nil {
		return err
	}
	drainErr := r.drain(ctx)
	r.result.DrainS = (time.Since(r.cluster.StartTime) - r.duration).Seconds()
	for _, err := range []error{drainErr, r.waitForReplicas(ctx)} {
		if err != nil {
			r.result.Failures = append(r.result.Failures, err.Error())
		}
	}
	// Subscribers and watchers receive the last saved values.
	r.cluster.SleepUntil(ctx, time.Since(r.cluster.StartTime)+readTimeout)
	return ctx.Err()
}

// waitForReplicas sets r.servingReplicas. It does not wait for a replica that a script has killed,
// and reports any other that does not serve.
func (r *run) waitForReplicas(ctx context.Context) error {
	return localcluster.WaitUntil(ctx, rejoinTimeout, func() (err error) {
		r.servingReplicas = nil
		for index := range r.cluster.Replicas {
			if _, statusErr := r.cluster.GetReplicaStatus(ctx, index); statusErr == nil {
				r.servingReplicas = append(r.servingReplicas, index)
			} else if !r.cluster.HasExited(index) {
				err = statusErr
			}
		}
		return err
	})
}

// verify compares history and the announcement log, and completes the result.
func (r *run) verify(ctx context.Context) error {
	if len(r.servingReplicas) == 0 {
		return fmt.Errorf("no replica serves after the run: %q", r.result.Failures)
	}
	fmt.Fprintln(r.options.Progress, "Comparing history.")
	links, err := r.readLinks(ctx)
	if err = errors.Join(err, r.sampleStatus(ctx), r.readAnnouncements(ctx, r.servingReplicas)); err != nil {
		return err
	}
	result, scenario := &r.result, &r.cluster.Workload.Scenario
	if r.alarms != nil {
		if err := r.alarms.verify(ctx); err != nil {
			return err
		}
	}
	if err := r.compareHistory(ctx); err != nil {
		return err
	}
	result.Devices = len(r.table.devices)
	result.DurationS = r.duration.Seconds()
	result.LinkKbps = scenario.Link.RateKbps
	result.IsTrained, result.DeliveryReport = r.cluster.IsTrained, r.cluster.Workload.Delivery.GetReport()
	result.Report, result.SubscriberGaps = r.checker.Report(), r.missedCount.Load()
	result.Readings = result.HistoryValuesChecked + result.ReadingsMissing + result.ReadingsDestroyed
	result.addLinkUse(links)
	result.addCheckerLoad(slices.Max(r.checkerLoads))
	r.addCounters(ctx, result)
	var outage truth.OutageMeter
	for _, sample := range r.statusSamples {
		outage.ObserveBackfill(sample.at, sample.counters.GetBackfillReadings())
	}
	result.Outage = outage.Measure(&result.Report, scenario, r.startMs)
	result.Phases = listPhases(r.cluster.ListEvents(), r.duration)
	measurePhases(result.Phases, result.Timeline, r.unreadyRanges)
	for at := time.Duration(0); at <= r.duration; at += linkemu.IntervalLength {
		conditions := scenario.GetLinkAt(at)
		if conditions.UplinkDown {
			conditions.RateKbps = 0
		}
		result.linkRates = append(result.linkRates, point{at.Seconds(), conditions.RateKbps})
	}
	result.Requests = map[string]Latency{}
	result.addRequests("point_read", r.pointLatency)
	result.addRequests("plain_http", r.plainLatency)
	if r.protection != nil {
		r.protection.addResults(result)
	}
	if r.alarms != nil {
		result.addRequests("alarm_event", r.alarms.latency)
		result.addRequests("alarm_rules", r.alarms.ruleLatency)
	}
	return nil
}
