package api

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// ListStreams implements TwinService.
func (s *Server) ListStreams(
	ctx context.Context, request *apiv1.ListStreamsRequest,
) (*apiv1.ListStreamsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	span, err := query.ParseRange(request.From, request.To)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListStreamsRequest, apiv1.ListStreamsResponse]{
		request: request, method: failover.Stub.ListStreams, kind: logCall,
		getMemory: chargePerStream(bytesPerListedStream),
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.ListStreamsResponse, error) {
			devices, err := local.queries.ListStreams(t, span)
			return &apiv1.ListStreamsResponse{Devices: devices}, err
		},
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams, unavailable...)
	}
	return &apiv1.ListStreamsResponse{
		Devices: concatenate(responses, (*apiv1.ListStreamsResponse).GetDevices), UnavailableSites: unavailable,
	}, err
}

// GetSteps implements TwinService.
func (s *Server) GetSteps(ctx context.Context, request *apiv1.GetStepsRequest) (*apiv1.GetStepsResponse, error) {
	t, err := s.findSingleTarget(ctx, []string{request.Site + "/*/*"})
	if err != nil {
		return nil, err
	}
	return siteCall[apiv1.GetStepsRequest, apiv1.GetStepsResponse]{
		request: request, method: failover.Stub.GetSteps, kind: historyCall,
		answer: func(ctx context.Context, local *localSite, _ *selection.Target) (*apiv1.GetStepsResponse, error) {
			return local.queries.ReadSteps(ctx, request)
		},
	}.run(ctx, s, t)
}

// getClusterTime returns the time of a replica on this node, or the node's own if none knows it.
func (s *Server) getClusterTime() time.Time {
	for _, site := range s.listLocalSites() {
		if nowMs, isKnown := site.Replica.NowMs(); isKnown {
			return time.UnixMilli(nowMs)
		}
	}
	return time.Now()
}
