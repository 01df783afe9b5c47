package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	monitorInterval = 250 * time.Millisecond
	// siteStatusSpacing keeps the status requests of a fleet a small part of its load.
	siteStatusSpacing = 50 * time.Millisecond
	// settleTime is how long after a fault its keyframes can still arrive.
	settleTime = 10 * time.Second
)

// statusSample holds the replicated counters at one time from the start.
type statusSample struct {
	at       time.Duration
	term     uint64
	counters *apiv1.Counters
}

// sampleStatus appends to r.statusSamples, if a replica answers.
func (r *run) sampleStatus(ctx context.Context) error {
	status, err := r.site.GetStatus(ctx)
	if err != nil {
		return err
	}
	r.addStatusSample(status)
	return nil
}

func (r *run) addStatusSample(status *apiv1.SiteStatus) {
	r.statusSamples = append(r.statusSamples, statusSample{
		time.Since(r.cluster.StartTime), status.GetReplica().GetTerm(), status.GetCounters(),
	})
}

// monitorStatus samples the site's status until ctx ends. The sites of a fleet take turns.
func (r *run) monitorStatus(ctx context.Context) error {
	if !r.waitForTurn(ctx, siteStatusSpacing) {
		return nil
	}
	return repeatUntilDone(ctx, max(monitorInterval, time.Duration(len(r.runs))*siteStatusSpacing), func() error {
		_ = r.sampleStatus(ctx) // No replica answers during some faults.
		return nil
	})
}

// monitorReplicas extends b.unreadyRanges from each failed check to the next one.
func (b *benchmark) monitorReplicas(ctx context.Context) error {
	return repeatUntilDone(ctx, monitorInterval, func() error {
		from := time.Since(b.cluster.StartTime)
		if b.checkReplicas(ctx) != nil && ctx.Err() == nil {
			b.unreadyRanges = append(b.unreadyRanges, timeRange{
				from, time.Since(b.cluster.StartTime) + monitorInterval,
			})
		}
		return nil
	})
}

func (b *benchmark) checkReplicas(ctx context.Context) (err error) {
	if b.cluster.Fleet.IsSingleSite {
		return b.cluster.Sites[0].CheckReplicas(ctx)
	}
	for index := 0; err == nil && index < len(b.cluster.TwinNames); index++ {
		err = b.cluster.CheckServing(ctx, index)
	}
	return err
}

type timeRange struct{ from, to time.Duration }

func containsTime(ranges []timeRange, at time.Duration) bool {
	return slices.ContainsFunc(ranges, func(r timeRange) bool { return r.from <= at && at <= r.to })
}

// countFailoverKeyframes counts the keyframes that arrived during and shortly after a fault of
// one replica or gateway, or a change of term. It leaves out each lane's first keyframe, and the
// times at which another event restarts segments by design: an outage or a device's fault.
func countFailoverKeyframes(
	samples []statusSample, records []localcluster.EventRecord, laneCount uint64,
) (count uint64) {
	var failovers, restarts []timeRange
	for _, record := range records {
		end, _ := record.GetEnd()
		during := timeRange{record.AtS.Duration(), max(end, record.AppliedAt) + settleTime}
		switch {
		case record.Action == workload.ActionLinkDown || record.Target == workload.TargetAllReplicas ||
			strings.HasPrefix(record.Target, "device"):
			restarts = append(restarts, during)
		case record.Action != workload.ActionSetLink:
			failovers = append(failovers, during)
		}
	}
	counted := samples[0].counters.GetKeyframes() + laneCount
	for index, sample := range samples[1:] {
		if sample.term != samples[index].term {
			failovers = append(failovers, timeRange{sample.at, sample.at + settleTime})
		}
		total := max(counted, sample.counters.GetKeyframes())
		if containsTime(failovers, sample.at) && !containsTime(restarts, sample.at) {
			count += total - counted
		}
		counted = total
	}
	return count
}

func countLanes(devices []workload.Device) (count uint64) {
	for _, device := range devices {
		for priority := range schema.Priority(schema.PriorityCount) {
			if slices.ContainsFunc(device.Channels, func(channel schema.Channel) bool {
				return channel.Priority == priority
			}) {
				count++
			}
		}
	}
	return count
}

// checkDivergences fails if more segments diverged from first to last than records have corrupted on devices. A new
// keyframe hides each divergence from clients.
func checkDivergences(
	first, last *apiv1.Counters, records []localcluster.EventRecord, devices []workload.Device,
) error {
	var injectedCount uint64
	for _, record := range records {
		if record.Action == workload.ActionDiverge {
			injectedCount += uint64(len(record.SelectDevices(devices)))
		}
	}
	if last.GetDivergences() > first.GetDivergences()+injectedCount {
		return fmt.Errorf("%d segments diverged, but only %d were corrupted on devices",
			last.GetDivergences()-first.GetDivergences(), injectedCount)
	}
	return nil
}

// addCounters sets the fields of the result that come from the replicas' counters.
func (b *benchmark) addCounters() {
	result := &b.result
	getIncrease := func(get func(*apiv1.Counters) uint64) (total uint64) {
		for _, r := range b.runs {
			total += get(r.statusSamples[len(r.statusSamples)-1].counters) - get(r.statusSamples[0].counters)
		}
		return total
	}
	for _, r := range b.runs {
		first, last, records := r.statusSamples[0], r.statusSamples[len(r.statusSamples)-1], r.site.ListEvents()
		result.FailoverKeyframes += countFailoverKeyframes(r.statusSamples, records, countLanes(r.table.devices))
		result.Elections += last.term - first.term
		result.LocalRepairs += r.localRepairCount
		r.addFailure(checkDivergences(first.counters, last.counters, records, r.table.devices))
	}
	result.Keyframes = getIncrease((*apiv1.Counters).GetKeyframes)
	result.Divergences = getIncrease((*apiv1.Counters).GetDivergences)
	result.BackfillReadings = getIncrease((*apiv1.Counters).GetBackfillReadings)
	if liveCount := getIncrease((*apiv1.Counters).GetReadings); liveCount > 0 {
		result.SuppressedFraction = 1 - float64(getIncrease((*apiv1.Counters).GetCorrections))/float64(liveCount)
	}
	result.PayloadBitsPerReading = result.getBitsPerReading(int64(getIncrease((*apiv1.Counters).GetFrameBytes)))
}
