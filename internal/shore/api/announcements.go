package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// ListAnnouncements implements TwinService.
func (s *Server) ListAnnouncements(
	ctx context.Context, request *apiv1.ListAnnouncementsRequest,
) (*apiv1.ListAnnouncementsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	size, sizeErr := query.ResolveLimit("page_size", request.PageSize, query.DefaultAnnouncementPageSize,
		query.MaxAnnouncementPageSize)
	span, spanErr := query.ParseRange(request.From, request.To)
	p, err := query.FindPage(targets, request.PageToken)
	if err = cmp.Or(sizeErr, spanErr, err); err != nil {
		return nil, err
	}
	if request.PageToken == "" {
		if err := s.checkSpanningPatterns(ctx, request.Streams, recordedStreams); err != nil {
			return nil, err
		}
	}
	filter := twin.AnnouncementQuery{FromMs: span.FromMs, ToMs: span.ToMs, NewestFirst: request.NewestFirst}
	response, err := siteCall[apiv1.ListAnnouncementsRequest, apiv1.ListAnnouncementsResponse]{
		request: request, method: failover.Stub.ListAnnouncements, kind: logCall,
		getMemory: chargeFixed(size * bytesPerAnnouncement),
		answer: func(
			_ context.Context, local *localSite, t *selection.Target,
		) (*apiv1.ListAnnouncementsResponse, error) {
			return local.queries.ListAnnouncements(t, filter, p.Start, size)
		},
	}.run(ctx, s, p.Target)
	if failover.IsUnavailable(err) && s.maySkipSite(ctx, p.Target.Site, targets) {
		p.SkippedSite = cmp.Or(p.SkippedSite, p.Target.Site)
		unavailable := appendSiteError(nil, p.Target.Site, err)
		response, err = &apiv1.ListAnnouncementsResponse{UnavailableSites: unavailable}, nil
	}
	if err == nil {
		response.NextPageToken = p.BuildNextToken(response.NextPageToken)
	}
	return response, err
}

// ListDecisions implements TwinService.
func (s *Server) ListDecisions(
	ctx context.Context, request *apiv1.ListDecisionsRequest,
) (*apiv1.ListDecisionsResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	limit, limitErr := query.ResolveLimit("limit", request.Limit, query.DefaultDecisionCount, query.MaxDecisionCount)
	span, spanErr := query.ParseRange(request.From, request.To)
	if err = cmp.Or(err, limitErr, spanErr); err != nil {
		return nil, err
	}
	if request.InForce && (request.From != nil || request.To != nil || request.Limit != 0) {
		return nil, apierror.New(connect.CodeInvalidArgument, "in_force is set; expected no from, to or limit")
	}
	responses, unavailable, err := siteCall[apiv1.ListDecisionsRequest, apiv1.ListDecisionsResponse]{
		request: request, method: failover.Stub.ListDecisions, kind: logCall,
		getMemory: chargeFixed(limit * bytesPerAnnouncement),
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.ListDecisionsResponse, error) {
			if request.InForce {
				return local.queries.ListStandingDecisions(t), nil
			}
			return local.queries.ListDecisions(t, span, limit)
		},
	}.gather(ctx, s, targets)
	decisions := concatenate(responses, (*apiv1.ListDecisionsResponse).GetDecisions)
	// Each site's decisions are already in this order, which keeps that of each lane.
	slices.SortStableFunc(decisions, func(a, b *apiv1.Decision) int {
		return b.GetLastTime().AsTime().Compare(a.GetLastTime().AsTime())
	})
	return &apiv1.ListDecisionsResponse{Decisions: decisions, UnavailableSites: unavailable}, err
}
