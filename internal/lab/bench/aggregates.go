package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/check"
)

func parseEstimate(estimate *apiv1.Estimate) check.Estimate {
	return check.Estimate{Value: estimate.GetValue(), Bound: estimate.GetBound()}
}

// statisticsMessage is an aggregate or a window.
type statisticsMessage interface {
	GetMean() *apiv1.Estimate
	GetMinimum() *apiv1.Estimate
	GetMaximum() *apiv1.Estimate
	GetMeanStatus() apiv1.MeanStatus
}

func parseStatistics(message statisticsMessage) check.Statistics {
	statistics := check.Statistics{
		Minimum: parseEstimate(message.GetMinimum()), Maximum: parseEstimate(message.GetMaximum()),
		IsCircular: message.GetMeanStatus() == apiv1.MeanStatus_MEAN_STATUS_CIRCULAR,
	}
	if message.GetMeanStatus() != apiv1.MeanStatus_MEAN_STATUS_DISPERSED {
		statistics.Mean = new(parseEstimate(message.GetMean()))
	}
	return statistics
}

// checkAggregate reads the members before and after the aggregate. Reads are linearizable, so
// each member's as-of time in the aggregate lies between those two.
func (p *protection) checkAggregate(ctx context.Context, replica int) error {
	before, beforeErr := p.getValues(ctx, replica, p.pattern)
	start := time.Now()
	aggregate, err := p.site.Replicas[replica].GetAggregate(ctx,
		&apiv1.GetAggregateRequest{Streams: []string{p.pattern}})
	p.aggregateLatency.record(start, err)
	after, afterErr := p.getValues(ctx, replica, p.pattern)
	if beforeErr != nil || err != nil || afterErr != nil || aggregate.GetSum() == nil || len(before) != len(after) {
		return nil
	}
	if err := p.checkValues(p.observer, after, start); err != nil {
		return err
	}
	var members []check.Member
	for index, value := range before {
		stream, isKnown := p.table.findStream(value.GetStream())
		fromMs := value.GetAsOf().AsTime().UnixMilli()
		if !isKnown || p.isFromEarlierRun(fromMs) {
			return nil
		}
		if !slices.Contains(aggregate.GetBadMembers(), value.GetStream()) {
			members = append(members, check.Member{
				Stream: stream, FromMs: fromMs, ToMs: after[index].GetAsOf().AsTime().UnixMilli(),
			})
		}
	}
	statistics := parseStatistics(aggregate)
	statistics.Sum = new(parseEstimate(aggregate.GetSum()))
	p.checker.CheckAggregate(members, statistics)
	return nil
}

// checkWindows checks the device's history windows of the protection job's channel.
func (p *protection) checkWindows(ctx context.Context, replica, deviceIndex int, truth *check.Truth) error {
	stream := check.Stream{Device: deviceIndex, Channel: p.channels[deviceIndex]}
	if stream.Channel < 0 {
		return nil
	}
	response, err := p.site.Replicas[replica].GetWindows(ctx, &apiv1.GetWindowsRequest{
		Streams: []string{p.table.getName(stream)}, Length: durationpb.New(windowLength),
		From: timestamppb.New(p.cluster.StartTime), To: timestamppb.New(p.cluster.StartTime.Add(p.duration)),
	})
	if err != nil {
		return fmt.Errorf("read windows: %w", err)
	}
	for _, series := range response.GetSeries() {
		for _, window := range series.GetWindows() {
			member := check.Member{
				Stream: stream, FromMs: window.GetFrom().AsTime().UnixMilli(),
				ToMs: window.GetTo().AsTime().UnixMilli() - 1,
			}
			if window.GetGoodCount() > 0 && !p.isFromEarlierRun(member.FromMs) {
				p.checker.CheckWindow(member, truth, parseStatistics(window))
			}
		}
	}
	return nil
}
