package api

import (
	"cmp"
	"context"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// GetWindows implements TwinService.
func (s *Server) GetWindows(ctx context.Context, request *apiv1.GetWindowsRequest) (*apiv1.GetWindowsResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	windows, err := query.ParseWindowRequest(request)
	if err != nil {
		return nil, err
	} else if request.PageSize != 0 || request.PageToken != "" {
		return s.getWindowPage(ctx, request, windows, targets)
	}
	responses, unavailable, err := newWindowCall(request,
		func(ctx context.Context, site *query.Site, t *selection.Target, span query.TimeRange) (
			*apiv1.GetWindowsResponse, error,
		) {
			series, err := site.ReadWindows(ctx, t, span, windows)
			return &apiv1.GetWindowsResponse{Series: series}, err
		}).gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	series := concatenate(responses, (*apiv1.GetWindowsResponse).GetSeries)
	response := &apiv1.GetWindowsResponse{Series: series, UnavailableSites: unavailable, Progress: 1}
	return response, checkMatched(len(series), targets, unavailable)
}

func newWindowCall(
	request *apiv1.GetWindowsRequest,
	read func(context.Context, *query.Site, *selection.Target, query.TimeRange) (*apiv1.GetWindowsResponse, error),
) siteCall[apiv1.GetWindowsRequest, apiv1.GetWindowsResponse] {
	return siteCall[apiv1.GetWindowsRequest, apiv1.GetWindowsResponse]{
		request: request, method: failover.Stub.GetWindows, kind: historyCall,
		answer: func(ctx context.Context, local *localSite, t *selection.Target) (*apiv1.GetWindowsResponse, error) {
			span, err := local.queries.PrepareQuery(ctx, request.From, request.To)
			if err != nil {
				return nil, err
			}
			response, err := read(ctx, local.queries, t, span)
			return response, query.ConvertError(err)
		},
	}
}

func (s *Server) getWindowPage(
	ctx context.Context, request *apiv1.GetWindowsRequest, windows query.WindowRequest, targets []*selection.Target,
) (*apiv1.GetWindowsResponse, error) {
	size, sizeErr := query.ResolveLimit("page_size", request.PageSize, query.DefaultWindowPageSize,
		query.MaxWindowCount)
	p, err := query.FindPage(targets, request.PageToken)
	if err = cmp.Or(sizeErr, err); err == nil && request.PageToken == "" {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams)
	}
	if err != nil {
		return nil, err
	}
	response, err := newWindowCall(request,
		func(ctx context.Context, site *query.Site, t *selection.Target, span query.TimeRange) (
			*apiv1.GetWindowsResponse, error,
		) {
			return site.ReadWindowPage(ctx, t, span, windows, p.Start, size)
		}).run(ctx, s, p.Target)
	if failover.IsUnavailable(err) && s.maySkipSite(ctx, p.Target.Site, targets) {
		p.SkippedSite = cmp.Or(p.SkippedSite, p.Target.Site)
		response = &apiv1.GetWindowsResponse{UnavailableSites: appendSiteError(nil, p.Target.Site, err), Progress: 1}
	} else if err != nil {
		return nil, err
	}
	response.NextPageToken = p.BuildNextToken(response.NextPageToken)
	response.Progress = (float64(slices.Index(targets, p.Target)) + response.Progress) / float64(len(targets))
	return response, nil
}
