package api

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/condition"
)

// verdict is a condition's result for one stream. Cursors store its values.
type verdict uint8

const (
	verdictStale verdict = iota
	verdictBadQuality
	verdictStraddle
	verdictTrue
	verdictFalse
)

func (v verdict) newResult(stream string, value *apiv1.Value) *apiv1.ConditionResult {
	result := &apiv1.ConditionResult{Stream: stream, Truth: apiv1.Truth_TRUTH_UNDETERMINED, Value: value}
	switch v {
	case verdictStale:
		result.Cause = apiv1.Cause_CAUSE_STALE
	case verdictBadQuality:
		result.Cause = apiv1.Cause_CAUSE_BAD_QUALITY
	case verdictStraddle:
		result.Cause = apiv1.Cause_CAUSE_STRADDLE
	case verdictTrue:
		result.Truth = apiv1.Truth_TRUTH_TRUE
	case verdictFalse:
		result.Truth = apiv1.Truth_TRUTH_FALSE
	}
	return result
}

func (s *site) evaluateValue(c *condition.Condition, value *liveValue, nowMs int64) verdict {
	if s.isStale(value, nowMs) {
		return verdictStale
	}
	if value.Quality != schema.Good {
		return verdictBadQuality
	}
	switch canHold, canFail := c.Evaluate(value.channel.Kind, value.Value.Value, value.Bound); {
	case !canFail:
		return verdictTrue
	case !canHold:
		return verdictFalse
	}
	return verdictStraddle
}

func (s *Server) parseCondition(ctx context.Context, text string) (*condition.Condition, []*target, error) {
	c, err := condition.Parse(text)
	if err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	targets, err := s.findTargets(ctx, []string{c.Pattern.String()})
	return c, targets, err
}

// EvaluateCondition implements TwinService.
func (s *Server) EvaluateCondition(ctx context.Context, request *apiv1.EvaluateConditionRequest) (*apiv1.EvaluateConditionResponse, error) {
	c, targets, err := s.parseCondition(ctx, request.Condition)
	if err == nil {
		err = s.admitValueReply(ctx, targets)
	}
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.EvaluateConditionRequest, apiv1.EvaluateConditionResponse]{
		request: request, method: failover.Stub.EvaluateCondition,
		answer: func(_ context.Context, local *site, t *target) (*apiv1.EvaluateConditionResponse, error) {
			state, err := local.copySnapshot(t, false)
			if err != nil {
				return nil, err
			}
			response, builder := &apiv1.EvaluateConditionResponse{}, valueBuilder{site: local, nowMs: state.nowMs}
			for value := range state.iterateValues() {
				message := builder.build(&value)
				response.Results = append(response.Results, local.evaluateValue(c, &value, state.nowMs).newResult(message.Stream, message))
			}
			return response, nil
		},
	}.gather(ctx, s, targets)
	if err != nil {
		return nil, err
	}
	results := concatenate(responses, (*apiv1.EvaluateConditionResponse).GetResults)
	return &apiv1.EvaluateConditionResponse{Results: results, UnavailableSites: unavailable}, checkMatched(len(results), targets, unavailable)
}

// WatchCondition implements TwinService. Its events are not coalesced.
func (s *Server) WatchCondition(ctx context.Context, request *apiv1.WatchConditionRequest, stream *connect.ServerStream[apiv1.WatchConditionResponse]) error {
	c, targets, err := s.parseCondition(ctx, request.Condition)
	if err != nil {
		return err
	}
	r := relay[apiv1.WatchConditionRequest, apiv1.WatchConditionResponse]{
		server: s, patterns: []string{c.Pattern.String()}, requestHash: hashRequest(request.Condition),
		method: failover.Stub.WatchCondition, getProgress: (*apiv1.WatchConditionResponse).GetProgress,
		newFeed: func(local *site, t *target) feed[apiv1.WatchConditionResponse] {
			return &conditionFeed{site: local, condition: c, selector: newSelector(t.patterns)}
		},
		newRequest: func(cursors [][]byte) *apiv1.WatchConditionRequest {
			return &apiv1.WatchConditionRequest{Condition: request.Condition, Cursors: cursors}
		},
		newMessage: func(progress *apiv1.Progress) *apiv1.WatchConditionResponse {
			return &apiv1.WatchConditionResponse{Progress: progress}
		},
	}
	return r.serve(ctx, targets, request.Cursors, stream)
}
