package api

import (
	"context"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// bytesPerCostSample covers a sample's time, quality and value in slices that grow.
const bytesPerCostSample = 40

// GetChannelCosts implements TwinService.
func (s *Server) GetChannelCosts(
	ctx context.Context, request *apiv1.GetChannelCostsRequest,
) (*apiv1.GetChannelCostsResponse, error) {
	target, err := s.findSingleTarget(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	return siteCall[apiv1.GetChannelCostsRequest, apiv1.GetChannelCostsResponse]{
		request: request, method: failover.Stub.GetChannelCosts, kind: historyCall,
		getMemory: chargeFixed(query.MaxCostSampleCount * bytesPerCostSample),
		answer: func(
			ctx context.Context, local *localSite, t *selection.Target,
		) (*apiv1.GetChannelCostsResponse, error) {
			span, err := local.queries.PrepareQuery(ctx, request.From, request.To)
			if err != nil {
				return nil, err
			}
			response, err := local.queries.MeasureCosts(ctx, t, span)
			return response, query.ConvertError(err)
		},
	}.run(ctx, s, target)
}
