package api

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/condition"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/api/subscription"
)

func parseCondition(text string, requiresMeasured bool) (*condition.Condition, error) {
	c, err := condition.Parse(text)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	c.RequiresMeasured = requiresMeasured
	return c, nil
}

// checkUnits adds the units of results to units, and refuses a condition that meets several.
func checkUnits(c *condition.Condition, units *condition.UnitCheck, results []*apiv1.ConditionResult) error {
	for _, result := range results {
		units.Add(c, result.GetValue().GetUnit())
	}
	if units.Err != nil {
		return connect.NewError(connect.CodeInvalidArgument, units.Err)
	}
	return nil
}

// checkForm refuses c if it is more than one comparison. results holds those of all its sites.
func checkForm(c *condition.Condition, results []*apiv1.ConditionResult) error {
	var matches condition.Matches
	for _, result := range results {
		isRemoved := result.Cause == apiv1.Cause_CAUSE_REMOVED
		matches.HasChannel = matches.HasChannel || isRemoved || result.Value != nil
		matches.HasUnit = matches.HasUnit || result.Value != nil && c.AppliesTo(result.Value.Unit)
	}
	if err := c.CheckForm(matches); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// EvaluateCondition implements TwinService.
func (s *Server) EvaluateCondition(
	ctx context.Context, request *apiv1.EvaluateConditionRequest,
) (*apiv1.EvaluateConditionResponse, error) {
	c, err := parseCondition(request.Condition, request.RequireMeasured)
	if err != nil {
		return nil, err
	}
	targets, err := s.findTargets(ctx, []string{c.Pattern.String()})
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.EvaluateConditionRequest, apiv1.EvaluateConditionResponse]{
		request: request, method: failover.Stub.EvaluateCondition, getMemory: chargePerStream(bytesPerValue),
		answer: func(
			_ context.Context, local *localSite, t *selection.Target,
		) (*apiv1.EvaluateConditionResponse, error) {
			state, err := local.CopySnapshot(t, false)
			if err != nil {
				return nil, err
			}
			response := &apiv1.EvaluateConditionResponse{}
			builder := live.ValueBuilder{Site: local.Site, NowMs: state.NowMs}
			for value := range state.IterateValues() {
				message := builder.Build(&value)
				response.Results = append(response.Results,
					local.EvaluateValue(c, &value, state.NowMs).NewResult(message.Stream, message))
			}
			for _, stream := range state.FormerStreams {
				response.Results = append(response.Results, live.NewRemovedResult(stream))
			}
			for _, stream := range state.UnregisteredStreams {
				response.Results = append(response.Results, live.VerdictStale.NewResult(stream, nil))
			}
			return response, nil
		},
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, []string{c.Pattern.String()}, recordedStreams, unavailable...)
	}
	if err != nil {
		return nil, err
	}
	results := concatenate(responses, (*apiv1.EvaluateConditionResponse).GetResults)
	if err := checkUnits(c, new(condition.UnitCheck), results); err != nil {
		return nil, err
	}
	if err := checkForm(c, results); err != nil && len(unavailable) == 0 && !getCaller(ctx).isForwarded {
		return nil, err
	}
	response := &apiv1.EvaluateConditionResponse{Results: results, UnavailableSites: unavailable}
	return response, checkMatched(len(results), targets, unavailable)
}

// WatchCondition implements TwinService.
func (s *Server) WatchCondition(
	ctx context.Context, request *apiv1.WatchConditionRequest,
	stream *connect.ServerStream[apiv1.WatchConditionResponse],
) error {
	c, err := parseCondition(request.Condition, request.RequireMeasured)
	if err != nil {
		return err
	}
	if len(request.Cursors) == 0 && checkForm(c, nil) != nil {
		// Only the streams of all sites tell an expression from an unusual name or unit.
		_, err := s.EvaluateCondition(ctx, &apiv1.EvaluateConditionRequest{Condition: request.Condition})
		if err != nil {
			return err
		}
	}
	arguments := []string{request.Condition}
	if request.RequireMeasured {
		arguments = append(arguments, "require_measured")
	}
	// Each site's feed checks only its own streams.
	var units condition.UnitCheck
	var unitsMutex sync.Mutex
	requestHash := subscription.HashRequest(arguments...)
	for _, cursor := range request.Cursors {
		units.Add(c, subscription.ReadCursorUnit(cursor, requestHash))
	}
	r := relay[apiv1.WatchConditionRequest, apiv1.WatchConditionResponse]{
		server: s, patterns: []string{c.Pattern.String()}, requestHash: requestHash,
		method: failover.Stub.WatchCondition, getProgress: (*apiv1.WatchConditionResponse).GetProgress,
		snapshotBytesPerStream: bytesPerValue, stateBytesPerStream: bytesPerWatchedStream,
		newFeed: func(local *localSite, t *selection.Target) subscription.Feed[apiv1.WatchConditionResponse] {
			return subscription.NewConditionFeed(local.subscriptions, t, c)
		},
		checkMessage: func(message *apiv1.WatchConditionResponse) error {
			unitsMutex.Lock()
			defer unitsMutex.Unlock()
			return checkUnits(c, &units, message.Events)
		},
		newRequest: func(cursors [][]byte) *apiv1.WatchConditionRequest {
			return &apiv1.WatchConditionRequest{
				Condition: request.Condition, Cursors: cursors, RequireMeasured: request.RequireMeasured,
			}
		},
		newMessage: func(progress *apiv1.Progress) *apiv1.WatchConditionResponse {
			return &apiv1.WatchConditionResponse{Progress: progress}
		},
	}
	return r.serve(ctx, request.Cursors, stream)
}
