package api

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// SetRevision states the revision that the accounts and the backend's sites follow.
func (s *Server) SetRevision(number uint64) { s.revision.Store(number) }

// ListSites implements TwinService.
func (s *Server) ListSites(ctx context.Context, _ *apiv1.ListSitesRequest) (*apiv1.ListSitesResponse, error) {
	principal := getCaller(ctx).principal
	response := &apiv1.ListSitesResponse{
		CanControl: principal.GetHighestRole().Includes(config.RoleControl), Caller: principal.Name,
		Revision: s.revision.Load(),
	}
	if !principal.Expiry.IsZero() {
		response.ExpiresIn = durationpb.New(time.Until(principal.Expiry))
	}
	for _, placement := range s.backend.ListSites() {
		if getCaller(ctx).mayAccess(placement.Site) {
			response.Sites = append(response.Sites, &apiv1.Site{
				Name: placement.Site, Urls: placement.URLs, Labels: s.GetLabels().GetSite(placement.Site).Labels,
				Role: string(principal.GetRole(placement.Site)),
			})
		}
	}
	return response, nil
}

// GetStatus implements TwinService.
func (s *Server) GetStatus(ctx context.Context, request *apiv1.GetStatusRequest) (*apiv1.GetStatusResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetStatusRequest, apiv1.GetStatusResponse]{
		request: request, method: failover.Stub.GetStatus, kind: statusCall,
		answer: func(_ context.Context, local *localSite, _ *selection.Target) (*apiv1.GetStatusResponse, error) {
			return &apiv1.GetStatusResponse{Sites: []*apiv1.SiteStatus{local.GetStatus()}}, nil
		},
	}.gather(ctx, s, targets)
	for _, site := range s.backend.ListUnreadyRemovedSites() {
		if c := getCaller(ctx); request.Site == "" && len(c.sites) == 0 && c.mayAccess(site.GetSite()) {
			unavailable = append(unavailable, site)
		}
	}
	return &apiv1.GetStatusResponse{
		Sites: concatenate(responses, (*apiv1.GetStatusResponse).GetSites), UnavailableSites: unavailable,
	}, err
}
