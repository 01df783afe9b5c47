package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// GetHistory implements TwinService.
func (s *Server) GetHistory(ctx context.Context, request *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	size, sizeErr := query.ResolveLimit("page_size", request.PageSize, query.DefaultHistoryPageSize,
		query.MaxHistoryPageSize)
	p, err := query.FindPage(targets, request.PageToken)
	if err = cmp.Or(sizeErr, err); err != nil {
		return nil, err
	}
	if request.PageToken == "" {
		if err := s.checkSpanningPatterns(ctx, request.Streams, recordedStreams); err != nil {
			return nil, err
		}
	}
	response, err := siteCall[apiv1.GetHistoryRequest, apiv1.GetHistoryResponse]{
		request: request, method: failover.Stub.GetHistory, kind: historyCall,
		getMemory: chargeFixed(size * bytesPerSample),
		answer: func(ctx context.Context, local *localSite, t *selection.Target) (*apiv1.GetHistoryResponse, error) {
			span, err := local.queries.PrepareQuery(ctx, request.From, request.To)
			if err != nil {
				return nil, err
			}
			return local.queries.ReadPage(ctx, t, span, p.Start, size)
		},
	}.run(ctx, s, p.Target)
	if failover.IsUnavailable(err) && s.maySkipSite(ctx, p.Target.Site, targets) {
		p.SkippedSite = cmp.Or(p.SkippedSite, p.Target.Site)
		response, err = &apiv1.GetHistoryResponse{UnavailableSites: appendSiteError(nil, p.Target.Site, err)}, nil
	}
	if err == nil {
		response.NextPageToken = p.BuildNextToken(response.NextPageToken)
	}
	return response, err
}

// StreamHistory implements TwinService.
func (s *Server) StreamHistory(
	ctx context.Context, request *apiv1.StreamHistoryRequest, stream *connect.ServerStream[apiv1.StreamHistoryResponse],
) error {
	t, err := s.findSingleTarget(ctx, request.Streams)
	if err == nil && request.FirstDevice == "" {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams)
	}
	if err != nil {
		return err
	}
	c := getCaller(ctx)
	return serveStream(ctx, s, s.historyStreams, t.Site, stream,
		func(ctx context.Context, write func(*apiv1.StreamHistoryResponse) error) error {
			send := func(message *apiv1.StreamHistoryResponse) error {
				if len(message.Chunks) == 0 {
					return write(message) // A heartbeat must not wait for a core.
				}
				if err := c.admission.Reserve(admission.Streams, t.Site,
					streamBytes+c.measureMessage(message)); err != nil {
					return err
				}
				if err := c.admission.AcquireEncodingCore(ctx, t.Site); err != nil {
					return err
				}
				return write(message)
			}
			if local, found := s.findSiteForRead(ctx, t.Site); found {
				err := local.queries.StreamHistory(ctx, t, request, verifyBeforeSending(ctx, local, send))
				// Only its barrier, which precedes the first message, can fail in this way.
				if !shouldForward(ctx, t, err) {
					return query.ConvertError(err)
				}
			}
			ctx, pool, err := s.prepareForward(ctx, t)
			if err != nil {
				return err
			}
			follower := failover.Follower[apiv1.StreamHistoryRequest, apiv1.StreamHistoryResponse]{
				Pool: pool, Method: failover.Stub.StreamHistory, Timeout: failover.QueryTimeout,
			}
			// Only the client can resume a stream that has started.
			for hasStarted := false; ; {
				err := follower.Receive(ctx, request, func(message *apiv1.StreamHistoryResponse) error {
					hasStarted = true
					return send(message)
				})
				if hasStarted || !failover.IsUnavailable(err) || follower.HasTriedAll() {
					return err
				}
			}
		})
}
