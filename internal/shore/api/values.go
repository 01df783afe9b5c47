package api

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// GetAggregate implements TwinService.
func (s *Server) GetAggregate(
	ctx context.Context, request *apiv1.GetAggregateRequest,
) (*apiv1.GetAggregateResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err == nil {
		err = s.checkGroupNames(getCaller(ctx), request.GroupBy)
	}
	if err != nil {
		return nil, err
	}
	parts, unavailable, err := siteCall[apiv1.GetAggregateRequest, apiv1.GetAggregateResponse]{
		request: request, method: failover.Stub.GetAggregate,
		answer: answerLive(func(site *live.Site, t *selection.Target) (*apiv1.GetAggregateResponse, error) {
			return live.GetAggregate(site, t, request.GroupBy)
		}),
		getMemory: chargePerStream(bytesPerPackedValue),
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, liveStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	if len(targets) == 1 {
		return parts[0], nil
	}
	response, err := live.MergeAggregates(parts, request.GroupBy, unavailable)
	if err != nil {
		return nil, err
	}
	return response, checkMatched(int(response.MemberCount)+len(response.BadMembers), targets, unavailable)
}

// GetOverview implements TwinService.
func (s *Server) GetOverview(
	ctx context.Context, request *apiv1.GetOverviewRequest,
) (*apiv1.GetOverviewResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetOverviewRequest, apiv1.GetOverviewResponse]{
		request: request, method: failover.Stub.GetOverview, answer: answerLive(live.GetOverview),
	}.gather(ctx, s, targets)
	return &apiv1.GetOverviewResponse{
		Devices: concatenate(responses, (*apiv1.GetOverviewResponse).GetDevices), UnavailableSites: unavailable,
	}, err
}

// GetSnapshot implements TwinService.
func (s *Server) GetSnapshot(ctx context.Context, request *apiv1.GetValuesRequest) (*apiv1.GetSnapshotResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetValuesRequest, apiv1.GetSnapshotResponse]{
		request: request, method: failover.Stub.GetSnapshot, answer: answerValues(live.GetSnapshot),
		getMemory: chargePerStream(bytesPerPackedValue), positions: indexPositions(request.Positions),
		isLocalOnly: request.LocalOnly,
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, liveStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	response := &apiv1.GetSnapshotResponse{
		Sites: concatenate(responses, (*apiv1.GetSnapshotResponse).GetSites), UnavailableSites: unavailable,
		Positions: concatenate(responses, (*apiv1.GetSnapshotResponse).GetPositions),
	}
	deviceCount := 0
	for _, message := range response.Sites {
		deviceCount += len(message.Devices)
	}
	if request.LocalOnly {
		return response, nil
	}
	return response, checkMatched(deviceCount, targets, unavailable)
}

// GetValues implements TwinService.
func (s *Server) GetValues(ctx context.Context, request *apiv1.GetValuesRequest) (*apiv1.GetValuesResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetValuesRequest, apiv1.GetValuesResponse]{
		request: request, method: failover.Stub.GetValues, answer: answerValues(live.GetValues),
		getMemory: chargePerStream(bytesPerValue), positions: indexPositions(request.Positions),
		isLocalOnly: request.LocalOnly,
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, liveStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	values := concatenate(responses, (*apiv1.GetValuesResponse).GetValues)
	response := &apiv1.GetValuesResponse{
		Values: values, UnavailableSites: unavailable,
		Positions: concatenate(responses, (*apiv1.GetValuesResponse).GetPositions),
	}
	if request.LocalOnly {
		return response, nil
	}
	return response, checkMatched(len(values), targets, unavailable)
}

// answerValues adapts a read of values to siteCall.answer.
func answerValues[Response any](
	read func(*live.Site, *selection.Target, func() time.Duration) (*Response, error),
) func(context.Context, *localSite, *selection.Target) (*Response, error) {
	return func(ctx context.Context, local *localSite, t *selection.Target) (*Response, error) {
		return read(local.Site, t, getCaller(ctx).getElapsed)
	}
}

func indexPositions(positions []*apiv1.ReadPosition) map[string]*apiv1.ReadPosition {
	if len(positions) == 0 {
		return nil
	}
	bySite := make(map[string]*apiv1.ReadPosition, len(positions))
	for _, position := range positions {
		bySite[position.Site] = position
	}
	return bySite
}
