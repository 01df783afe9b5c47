package api

import (
	"context"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// GetFleetHealth implements TwinService.
func (s *Server) GetFleetHealth(
	ctx context.Context, request *apiv1.GetFleetHealthRequest,
) (*apiv1.GetFleetHealthResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetFleetHealthRequest, apiv1.GetFleetHealthResponse]{
		request: request, method: failover.Stub.GetFleetHealth,
		answer: answerLive(func(site *live.Site, _ *selection.Target) (*apiv1.GetFleetHealthResponse, error) {
			return site.GetFleetHealth()
		}),
	}.gather(ctx, s, targets)
	return &apiv1.GetFleetHealthResponse{
		Devices:          concatenate(responses, (*apiv1.GetFleetHealthResponse).GetDevices),
		Gateways:         concatenate(responses, (*apiv1.GetFleetHealthResponse).GetGateways),
		UnavailableSites: unavailable,
	}, err
}
