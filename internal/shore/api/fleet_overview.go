package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

const (
	maxPowerChannelCount = 16
	defaultPowerChannel  = "active_power"
)

// GetFleetOverview implements TwinService.
func (s *Server) GetFleetOverview(
	ctx context.Context, request *apiv1.GetFleetOverviewRequest,
) (*apiv1.GetFleetOverviewResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	siteTimeout, timeoutErr := parseSiteTimeout(request.SiteTimeout)
	if err = cmp.Or(err, timeoutErr); err != nil {
		return nil, err
	}
	powerChannels := request.PowerChannels
	if len(powerChannels) > maxPowerChannelCount {
		return nil, apierror.New(connect.CodeInvalidArgument, "power_channels has %d elements; the limit is %d",
			len(powerChannels), maxPowerChannelCount)
	} else if len(powerChannels) == 0 {
		powerChannels = []string{defaultPowerChannel}
	}
	responses, unavailable, err := siteCall[apiv1.GetFleetOverviewRequest, apiv1.GetFleetOverviewResponse]{
		request: request, method: failover.Stub.GetFleetOverview, siteTimeout: siteTimeout,
		answer: answerLive(func(site *live.Site, _ *selection.Target) (*apiv1.GetFleetOverviewResponse, error) {
			overview, err := site.GetSiteOverview(powerChannels)
			return &apiv1.GetFleetOverviewResponse{Sites: []*apiv1.SiteOverview{overview}}, err
		}),
	}.gather(ctx, s, targets)
	return &apiv1.GetFleetOverviewResponse{
		Sites: concatenate(responses, (*apiv1.GetFleetOverviewResponse).GetSites), UnavailableSites: unavailable,
	}, err
}
