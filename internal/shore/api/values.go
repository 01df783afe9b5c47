package api

import (
	"context"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// GetAggregate implements TwinService.
func (s *Server) GetAggregate(
	ctx context.Context, request *apiv1.GetAggregateRequest,
) (*apiv1.GetAggregateResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	parts, unavailable, err := siteCall[apiv1.GetAggregateRequest, apiv1.GetAggregateResponse]{
		request: request, method: failover.Stub.GetAggregate, answer: answerLive(live.GetAggregate),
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
	response, err := live.MergeAggregates(parts, unavailable)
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
		request: request, method: failover.Stub.GetSnapshot, answer: answerLive(live.GetSnapshot),
		getMemory: chargePerStream(bytesPerPackedValue),
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, liveStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	response := &apiv1.GetSnapshotResponse{
		Sites: concatenate(responses, (*apiv1.GetSnapshotResponse).GetSites), UnavailableSites: unavailable,
	}
	deviceCount := 0
	for _, message := range response.Sites {
		deviceCount += len(message.Devices)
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
		request: request, method: failover.Stub.GetValues, answer: answerLive(live.GetValues),
		getMemory: chargePerStream(bytesPerValue),
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, liveStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	values := concatenate(responses, (*apiv1.GetValuesResponse).GetValues)
	response := &apiv1.GetValuesResponse{Values: values, UnavailableSites: unavailable}
	return response, checkMatched(len(values), targets, unavailable)
}
