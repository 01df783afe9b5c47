package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/api/subscription"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	defaultAlarmCount, maxAlarmCount           = 1000, 100_000
	defaultAlarmEventCount, maxAlarmEventCount = 1000, 10_000
	// maxAlarmScanCount ends a page early if the patterns select little of a long journal.
	maxAlarmScanCount = 200_000
)

// ListAlarmRules implements TwinService.
func (s *Server) ListAlarmRules(
	ctx context.Context, request *apiv1.ListAlarmRulesRequest,
) (*apiv1.ListAlarmRulesResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListAlarmRulesRequest, apiv1.ListAlarmRulesResponse]{
		request: request, method: failover.Stub.ListAlarmRules,
		answer: func(_ context.Context, local *localSite, _ *selection.Target) (*apiv1.ListAlarmRulesResponse, error) {
			response := &apiv1.ListAlarmRulesResponse{}
			for _, rule := range local.Twin.ListAlarmRules() {
				response.Rules = append(response.Rules, convert.AlarmRule(local.Name, &rule))
			}
			return response, nil
		},
	}.gather(ctx, s, targets)
	return &apiv1.ListAlarmRulesResponse{
		Rules: concatenate(responses, (*apiv1.ListAlarmRulesResponse).GetRules), UnavailableSites: unavailable,
	}, err
}

// ListAlarms implements TwinService.
func (s *Server) ListAlarms(ctx context.Context, request *apiv1.ListAlarmsRequest) (*apiv1.ListAlarmsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	limit, limitErr := query.ResolveLimit("limit", request.Limit, defaultAlarmCount, maxAlarmCount)
	if err = cmp.Or(err, limitErr); err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListAlarmsRequest, apiv1.ListAlarmsResponse]{
		request: request, method: failover.Stub.ListAlarms,
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.ListAlarmsResponse, error) {
			// A misspelled pattern must not look like a stream without alarms.
			if len(request.Streams) > 0 {
				if _, err := local.FindMembers(t); err != nil {
					return nil, err
				}
			}
			alarms, _ := local.Twin.ListAlarms(t.Patterns, request.All)
			slices.SortStableFunc(alarms, alarm.CompareUrgency)
			return &apiv1.ListAlarmsResponse{
				Alarms: convert.Alarms(local.Name, alarms[:min(limit, len(alarms))]), TotalCount: uint32(len(alarms)),
			}, nil
		},
	}.gather(ctx, s, targets)
	response := &apiv1.ListAlarmsResponse{
		Alarms: concatenate(responses, (*apiv1.ListAlarmsResponse).GetAlarms), UnavailableSites: unavailable,
	}
	for _, part := range responses {
		response.TotalCount += part.TotalCount
	}
	return response, err
}

// WatchAlarms implements TwinService.
func (s *Server) WatchAlarms(
	ctx context.Context, request *apiv1.WatchAlarmsRequest, stream *connect.ServerStream[apiv1.WatchAlarmsResponse],
) error {
	patterns := getPatternsOrAll(request.Streams)
	targets, err := s.findTargets(ctx, patterns)
	if err != nil {
		return err
	}
	r := relay[apiv1.WatchAlarmsRequest, apiv1.WatchAlarmsResponse]{
		server: s, patterns: patterns,
		requestHash: subscription.HashRequest(append([]string{"alarms"}, patterns...)...),
		method:      failover.Stub.WatchAlarms, getProgress: (*apiv1.WatchAlarmsResponse).GetProgress,
		snapshotBytesPerStream: bytesPerPackedValue,
		newFeed: func(local *localSite, t *selection.Target) subscription.Feed[apiv1.WatchAlarmsResponse] {
			return subscription.NewAlarmFeed(local.subscriptions, t)
		},
		newRequest: func(cursors [][]byte) *apiv1.WatchAlarmsRequest {
			return &apiv1.WatchAlarmsRequest{Streams: request.Streams, Cursors: cursors}
		},
		newMessage: func(progress *apiv1.Progress) *apiv1.WatchAlarmsResponse {
			return &apiv1.WatchAlarmsResponse{Progress: progress}
		},
	}
	return r.serve(ctx, targets, request.Cursors, stream)
}

func getPatternsOrAll(patterns []string) []string {
	if len(patterns) == 0 {
		return []string{"*/*/*"}
	}
	return patterns
}

// ListAlarmEvents implements TwinService.
func (s *Server) ListAlarmEvents(
	ctx context.Context, request *apiv1.ListAlarmEventsRequest,
) (*apiv1.ListAlarmEventsResponse, error) {
	target, err := s.findSingleTarget(ctx, getPatternsOrAll(request.Streams))
	size, sizeErr := query.ResolveLimit("page_size", request.PageSize, defaultAlarmEventCount, maxAlarmEventCount)
	span, spanErr := query.ParseRange(request.From, request.To)
	if err = cmp.Or(err, sizeErr, spanErr); err != nil {
		return nil, err
	}
	return siteCall[apiv1.ListAlarmEventsRequest, apiv1.ListAlarmEventsResponse]{
		request: request, method: failover.Stub.ListAlarmEvents, kind: logCall,
		getMemory: chargeFixed(size * bytesPerAnnouncement),
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.ListAlarmEventsResponse, error) {
			response, scanCount := &apiv1.ListAlarmEventsResponse{}, 0
			err := local.Twin.ReadAlarmEvents(request.AfterSequence, span.FromMs, func(event *alarm.Event) bool {
				if event.TimeMs >= span.ToMs {
					return false
				}
				scanCount++
				if len(response.Events) == size || scanCount > maxAlarmScanCount {
					response.NextAfterSequence = event.Sequence - 1
					return false
				}
				if alarm.Selection(t.Patterns).Includes(&event.Alarm) {
					response.Events = append(response.Events, convert.AlarmEvent(local.Name, event))
				}
				return true
			})
			return response, err
		},
	}.run(ctx, s, target)
}
