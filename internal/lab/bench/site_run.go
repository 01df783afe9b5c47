package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/localcluster"
)

// rejoinTimeout is how long after the run a replica may take to serve again.
const rejoinTimeout = time.Minute

// run is the part of a benchmark that reads and checks one site.
type run struct {
	*benchmark
	site       *localcluster.Site
	siteIndex  int
	table      *streamTable
	truth      *liveTruth
	checker    *check.Checker
	protection *protection
	alarms     *alarmLoad
	// popularity draws the streams of the site's point reads, which are the share readShare of all.
	popularity *zipfTable
	readShare  float64

	statusSamples []statusSample
	// servingReplicas holds the indexes of the replicas that served after the drain.
	servingReplicas []int
	// These are known after the run.
	links            []linkemu.Status
	localRepairCount uint64
	maxLateMs        int64
	surgeResponseMs  *int64
	failures         []string
}

func newRun(b *benchmark, siteIndex int) (r *run, err error) {
	site := b.cluster.Sites[siteIndex]
	r = &run{benchmark: b, site: site, siteIndex: siteIndex, table: newStreamTable(site.Name, site.Workload.Devices)}
	logViolation := func(description string) { b.violations.write(site.Name, description) }
	if r.truth, err = newLiveTruth(site.Workload, r.startMs, r.wasSpoolReplaced, logViolation); err != nil {
		return nil, err
	}
	r.checker = r.truth.checker
	r.addStatusSample(r.site.InitialStatus)
	if r.options.Protection {
		if r.protection, err = newProtection(r); err != nil {
			return nil, err
		}
	}
	if r.options.Protection || r.options.Alarms {
		r.alarms, err = newAlarmLoad(r)
	}
	return r, err
}

// addFailure does nothing if err is nil.
func (r *run) addFailure(err error) {
	if err != nil {
		r.failures = append(r.failures, r.site.WrapError(err).Error())
	}
}

// waitForTurn waits for spacing per earlier site, so that the sites' periodic requests do not coincide. It reports
// false if ctx ends first.
func (r *run) waitForTurn(ctx context.Context, spacing time.Duration) bool {
	return clock.Sleep(ctx, time.Duration(r.siteIndex)*spacing)
}

// isFromEarlierRun reports whether a reused data directory can have held a sample before this run.
func (r *run) isFromEarlierRun(asOfMs int64) bool {
	return r.cluster.HasEarlierRun && asOfMs < r.startMs
}

// startLoad starts all of the site's readers but the subscribers, which can span sites.
func (r *run) startLoad(ctx context.Context, group *errgroup.Group) {
	r.startPointReaders(ctx, group)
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

// endEpoch checks what clients have read against the announcements that rollBack will destroy, and calls it.
func (r *run) endEpoch(ctx context.Context, rollBack func() error) error {
	r.epochMutex.Lock()
	defer r.epochMutex.Unlock()
	replicas := make([]int, len(r.site.Replicas))
	for index := range replicas {
		replicas[index] = index
	}
	if err := r.checker.VerifyUses(func() error { return r.readAnnouncements(ctx, replicas) }); err != nil {
		return err
	}
	defer r.checker.StartEpoch()
	return rollBack()
}

// waitForReplicas sets r.servingReplicas. It does not wait for a replica that a script has killed,
// and reports any other that does not serve.
func (r *run) waitForReplicas(ctx context.Context, timeout time.Duration) error {
	return localcluster.WaitUntil(ctx, timeout, func() (err error) {
		r.servingReplicas = nil
		for index, name := range r.site.TwinNames {
			if _, statusErr := r.site.GetReplicaStatus(ctx, index); statusErr == nil {
				r.servingReplicas = append(r.servingReplicas, index)
			} else if !r.cluster.HasExited(name) {
				err = statusErr
			}
		}
		return err
	})
}

// readFinalState takes the counters at the end of the drain.
func (r *run) readFinalState(ctx context.Context) (err error) {
	if len(r.servingReplicas) == 0 {
		return fmt.Errorf("no replica serves after the run: %q", r.failures)
	}
	r.links, err = r.readLinks(ctx)
	for index := range r.site.Replicas {
		status, _ := r.site.GetReplicaStatus(ctx, index)
		r.localRepairCount += status.GetCounters().GetLocalRepairs()
	}
	return errors.Join(err, localcluster.WaitUntil(ctx, retryTimeout, func() error { return r.sampleStatus(ctx) }))
}

// verify gives the checker the site's announcements, alarms and history.
func (r *run) verify(ctx context.Context) error {
	if err := r.readAnnouncements(ctx, r.servingReplicas); err != nil {
		return err
	}
	if r.alarms != nil {
		if err := r.alarms.verify(ctx); err != nil {
			return err
		}
	}
	return r.compareHistory(ctx)
}
