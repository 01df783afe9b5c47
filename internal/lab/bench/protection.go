package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	queryInterval = 200 * time.Millisecond
	windowLength  = 10 * time.Second
	// leaseDivisor is how much tighter than nominal the leased bound is.
	leaseDivisor = 4
)

// protection is the load of a protection job on one channel of every device: a condition as a
// query and as a subscription, a guard at its threshold on every second device, a lease on the
// first device, and an aggregate.
type protection struct {
	*run
	// streams holds the channel's stream of each device that has it, and channels its index by
	// device, or -1.
	streams   []check.Stream
	channels  []int
	pattern   string
	threshold float64
	condition *check.Condition
	client    *client.Client
	// observer checks the reads that bracket an aggregate.
	observer *check.Client

	conditionLatency, aggregateLatency *latencyRecorder
	eventCount, leasedCount            atomic.Int64
	guardedCount                       int
}

// ProtectionCounts shows that the protection checks had something to check.
type ProtectionCounts struct {
	Condition       string `json:"condition"`
	ConditionEvents int64  `json:"condition_events"`
	GuardsApplied   int    `json:"guards_applied"`
	LeasedValues    int64  `json:"leased_values"`
}

// newProtection picks the first device's most important inexact channel. The threshold is its
// median, which the readings cross often.
func newProtection(r *run) (*protection, error) {
	channels, selected := r.table.devices[0].Channels, -1
	for index, channel := range channels {
		if channel.Bound > 0 && (selected < 0 || channel.Priority < channels[selected].Priority) {
			selected = index
		}
	}
	if selected < 0 {
		return nil, errors.New("the protection load needs a channel with a bound above 0 on the first device")
	}
	p := &protection{
		run:              r,
		pattern:          r.table.formatStream("*", channels[selected].Name),
		observer:         r.checker.AddReader("protection job"),
		conditionLatency: newLatencyRecorder(),
		aggregateLatency: newLatencyRecorder(),
	}
	for _, device := range r.table.devices {
		stream, exists := r.table.findChannel(device.Name, channels[selected].Name)
		p.channels = append(p.channels, -1)
		if exists {
			p.streams, p.channels[stream.Device] = append(p.streams, stream), stream.Channel
		}
	}
	var err error
	p.threshold, err = findMedian(r.site.Workload, selected)
	p.condition = r.checker.AddCondition(p.streams, p.threshold)
	if err == nil {
		p.client, err = r.newClient(r.site.ReaderURLs, 0)
	}
	return p, err
}

// findMedian returns the median reading of a channel of the first device.
func findMedian(w *workload.Workload, channel int) (float64, error) {
	source, err := w.OpenSource(0)
	if err != nil {
		return 0, err
	}
	readings := []float64{0}
	var row schema.RowTable
	for err = source.Next(&row); err == nil; err = source.Next(&row) {
		readings = append(readings, row.Values[channel].Float())
	}
	if !errors.Is(err, io.EOF) {
		return 0, err
	}
	slices.Sort(readings)
	return readings[len(readings)/2], nil
}

func (p *protection) formatCondition() string {
	return p.pattern + " > " + strconv.FormatFloat(p.threshold, 'g', -1, 64)
}

func (p *protection) start(ctx context.Context, group *errgroup.Group) {
	group.Go(func() error { return p.watchCondition(ctx) })
	group.Go(func() error {
		if err := p.addGuards(ctx); err != nil {
			return err
		}
		return p.requestLease(ctx)
	})
	requestCount := 0
	group.Go(func() error {
		return repeatUntilDone(ctx, queryInterval, func() error {
			requestCount++
			requestCtx, cancel := context.WithTimeout(ctx, 4*readTimeout)
			defer cancel()
			replica := requestCount % len(p.site.Replicas)
			return errors.Join(p.evaluateCondition(requestCtx), p.checkAggregate(requestCtx, replica))
		})
	})
}

func (p *protection) observeLiveSample(stream check.Stream, sample *check.Sample) {
	if p.channels[stream.Device] != stream.Channel {
		return
	}
	p.condition.ObserveLiveSample(stream, sample)
	if stream == p.streams[0] && sample.Quality == schema.Good &&
		sample.Bound == p.table.getChannel(stream).Bound/leaseDivisor {
		p.leasedCount.Add(1)
	}
}

// parseResult returns false for a result that the checker has no truth for.
func (p *protection) parseResult(
	result *client.ConditionResult,
) (stream check.Stream, asOfMs int64, verdict check.Verdict, isKnown bool) {
	stream, isKnown = p.table.findStream(result.Stream)
	switch {
	case result.Truth == apiv1.Truth_TRUTH_TRUE:
		verdict = check.True
	case result.Truth == apiv1.Truth_TRUTH_FALSE:
		verdict = check.False
	case result.Cause == apiv1.Cause_CAUSE_STRADDLE:
		verdict = check.Straddling
	case result.Cause == apiv1.Cause_CAUSE_DECIMATED:
		verdict = check.Decimated
	case result.Cause == apiv1.Cause_CAUSE_BAD_QUALITY && result.Value.Quality != schema.Absent:
		verdict = check.BadQuality
	default:
		return stream, 0, check.Stale, isKnown
	}
	asOfMs = result.Value.AsOf.UnixMilli()
	return stream, asOfMs, verdict, isKnown && !p.isFromEarlierRun(asOfMs)
}

func (p *protection) evaluateCondition(ctx context.Context) error {
	start := time.Now()
	results, err := p.client.EvaluateCondition(ctx, p.formatCondition())
	p.conditionLatency.record(start, err)
	if err := p.truth.catchUp(time.Now()); err != nil {
		return err
	}
	for index := range results {
		if stream, asOfMs, verdict, isKnown := p.parseResult(&results[index]); isKnown {
			p.condition.CheckResult(stream, asOfMs, verdict)
		}
	}
	return nil
}

func (p *protection) watchCondition(ctx context.Context) error {
	defer p.client.Close()
	err := p.client.WatchCondition(ctx, p.formatCondition(), func(update *client.ConditionUpdate) error {
		if err := p.truth.catchUp(time.Now()); err != nil {
			return err
		}
		for index := range update.Events {
			if stream, asOfMs, verdict, isKnown := p.parseResult(&update.Events[index]); isKnown {
				p.condition.ObserveEvent(stream, asOfMs, verdict, update.Snapshot)
				p.eventCount.Add(1)
			}
		}
		return nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("watch a condition: %w", err)
}

// retryOnReplicas calls request on each replica in turn, until it succeeds, ctx ends or a reply shows a defect.
func (p *protection) retryOnReplicas(ctx context.Context, request func(context.Context, int) error) error {
	for attempt := 0; p.cluster.SleepUntil(ctx, time.Since(p.cluster.StartTime)+queryInterval); attempt++ {
		requestCtx, cancel := context.WithTimeout(ctx, 4*readTimeout)
		err := request(requestCtx, attempt%len(p.site.Replicas))
		cancel()
		if isServerDefect(err) {
			return fmt.Errorf("a command of the protection job: %w", err)
		}
		if err == nil {
			break
		}
	}
	return nil
}

// addGuards holds each guard to its promise from when the twin reports it applied.
func (p *protection) addGuards(ctx context.Context) error {
	request := &apiv1.GuardRequest{Threshold: &p.threshold, RequestId: fmt.Sprint("bench-guard-", p.startMs)}
	for index := 0; index < len(p.streams); index += 2 {
		request.Streams = append(request.Streams, p.table.getName(p.streams[index]))
	}
	if err := p.retryOnReplicas(ctx, func(ctx context.Context, replica int) error {
		_, err := p.site.Replicas[replica].AddGuard(ctx, request)
		return err
	}); err != nil {
		return err
	}
	return p.retryOnReplicas(ctx, func(ctx context.Context, replica int) error {
		response, err := p.site.Replicas[replica].ListGuards(ctx,
			&apiv1.ListGuardsRequest{Streams: []string{p.pattern}})
		if err != nil {
			return err
		}
		p.guardedCount = 0
		for _, guard := range response.GetGuards() {
			if stream, isKnown := p.table.findStream(guard.GetStream()); isKnown && guard.GetApplied() &&
				guard.GetThreshold() == p.threshold {
				p.condition.MarkGuarded(stream, time.Now().UnixMilli())
				p.guardedCount++
			}
		}
		if p.guardedCount < len(request.GetStreams()) {
			return errors.New("some guards are not applied yet")
		}
		return nil
	})
}

// requestLease asks until the link has spare capacity. The subscribers check the lease's announcements.
func (p *protection) requestLease(ctx context.Context) error {
	request := &apiv1.RequestLeaseRequest{
		Streams: []string{p.table.getName(p.streams[0])}, Bound: p.table.getChannel(p.streams[0]).Bound / leaseDivisor,
		Duration: durationpb.New(min(p.duration/2, time.Hour)),
	}
	return p.retryOnReplicas(ctx, func(ctx context.Context, replica int) error {
		_, err := p.site.Replicas[replica].RequestLease(ctx, request)
		return err
	})
}

func (p *protection) addResults(result *Result) {
	result.addRequests("condition", p.conditionLatency)
	result.addRequests("aggregate", p.aggregateLatency)
	result.Protection = &ProtectionCounts{
		p.formatCondition(), p.eventCount.Load(), p.guardedCount, p.leasedCount.Load(),
	}
}
