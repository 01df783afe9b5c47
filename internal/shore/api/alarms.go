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
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	defaultAlarmCount, maxAlarmCount           = 1000, 100_000
	defaultAlarmEventCount, maxAlarmEventCount = 1000, 10_000
	// transitionsPerAlarmEvent transitions take the memory of one event. The last event of a page can exceed
	// its size by as many as maxAlarmEventWeight.
	transitionsPerAlarmEvent = 8
	maxAlarmEventWeight      = 512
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
			for _, rule := range local.Twin.GetAlarms().ListRules() {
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
	filter, filterErr := newAlarmFilter(request)
	siteTimeout, timeoutErr := parseSiteTimeout(request.SiteTimeout)
	if err = cmp.Or(err, limitErr, filterErr, timeoutErr); err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListAlarmsRequest, apiv1.ListAlarmsResponse]{
		request: request, method: failover.Stub.ListAlarms, siteTimeout: siteTimeout,
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.ListAlarmsResponse, error) {
			// A misspelled pattern must not look like a stream without alarms.
			if len(request.Streams) > 0 && len(t.Required) > 0 {
				if _, err := local.FindMembers(local.exemptDeviceAlarms(t)); err != nil {
					return nil, err
				}
			}
			response, matcher := &apiv1.ListAlarmsResponse{}, filter.newMatcher(local.Name)
			var alarms []*alarm.Alarm
			view := local.Twin.GetAlarms()
			for _, entry := range view.OutOfService {
				if alarm.Selection(t.Patterns).Includes(entry.Device, "") {
					response.OutOfService = append(response.OutOfService, convert.OutOfService(local.Name, entry))
				}
			}
			for a := range view.IterateAlarms(t.Patterns, request.All) {
				response.UnfilteredCount++
				if a.IsUnacknowledged {
					response.UnacknowledgedCount++
				}
				if matcher.matches(a) {
					alarms = append(alarms, a)
				}
			}
			slices.SortFunc(alarms, alarm.CompareUrgency)
			response.Alarms = convert.Alarms(local.Name, alarms[:min(limit, len(alarms))])
			response.TotalCount = uint32(len(alarms))
			return response, nil
		},
	}.gather(ctx, s, targets)
	if err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams, unavailable...)
	}
	response := &apiv1.ListAlarmsResponse{
		Alarms: concatenate(responses, (*apiv1.ListAlarmsResponse).GetAlarms), UnavailableSites: unavailable,
		OutOfService: concatenate(responses, (*apiv1.ListAlarmsResponse).GetOutOfService),
	}
	if request.TotalLimit > 0 {
		if len(responses) > 1 {
			slices.SortStableFunc(response.Alarms, compareUrgency)
		}
		response.Alarms = response.Alarms[:min(int(request.TotalLimit), len(response.Alarms))]
	}
	for _, part := range responses {
		response.TotalCount += part.TotalCount
		response.UnfilteredCount += part.UnfilteredCount
		response.UnacknowledgedCount += part.UnacknowledgedCount
	}
	return response, err
}

// compareUrgency is alarm.CompareUrgency for several sites, whose sequences have no common order.
func compareUrgency(a, b *apiv1.Alarm) int {
	getRank := func(a *apiv1.Alarm) int {
		return alarm.GetUrgencyRank(a.Active, a.Unacknowledged, a.State >= apiv1.AlarmState_ALARM_STATE_SHELVED)
	}
	if order := cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(b.Severity, a.Severity)); order != 0 {
		return order
	}
	return b.RaiseTime.AsTime().Compare(a.RaiseTime.AsTime())
}

// WatchAlarms implements TwinService.
func (s *Server) WatchAlarms(
	ctx context.Context, request *apiv1.WatchAlarmsRequest, stream *connect.ServerStream[apiv1.WatchAlarmsResponse],
) error {
	patterns := getPatternsOrAll(request.Streams)
	r := relay[apiv1.WatchAlarmsRequest, apiv1.WatchAlarmsResponse]{
		server: s, patterns: patterns, heartbeat: subscription.NewSharedHeartbeat(),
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
	return r.serve(ctx, request.Cursors, stream)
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
	filter, filterErr := newEventFilter(request.Filter)
	if err = cmp.Or(err, sizeErr, spanErr, filterErr); err == nil {
		err = s.checkSpanningPatterns(ctx, request.Streams, recordedStreams)
	}
	if err != nil {
		return nil, err
	}
	return siteCall[apiv1.ListAlarmEventsRequest, apiv1.ListAlarmEventsResponse]{
		request: request, method: failover.Stub.ListAlarmEvents, kind: logCall,
		getMemory: chargeFixed((size + maxAlarmEventWeight) * bytesPerAnnouncement),
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.ListAlarmEventsResponse, error) {
			if last := local.Twin.GetAlarms().Sequence; request.AfterSequence > last {
				return nil, connect.NewError(connect.CodeOutOfRange,
					alarm.NewUnknownSequenceError("after_sequence", request.AfterSequence, last))
			}
			if err := local.checkAlarmPatterns(t); err != nil {
				return nil, err
			}
			response, weight := &apiv1.ListAlarmEventsResponse{}, 0
			var err error
			response.NextAfterSequence, err = local.Twin.SearchAlarmEvents(twin.AlarmQuery{
				Selection: t.Patterns, AfterSequence: request.AfterSequence, FromMs: span.FromMs, ToMs: span.ToMs,
			}, func(event *alarm.Event) bool {
				if !filter.matches(local.Name, event) {
					return true
				}
				if weight >= size {
					return false
				}
				message := convert.AlarmEvent(local.Name, event)
				if request.Transitions {
					message.Transitions = convert.AlarmTransitions(event.Summary)
				}
				response.Events = append(response.Events, message)
				weight += 1 + len(message.Transitions)/transitionsPerAlarmEvent
				return true
			})
			return response, query.ConvertError(err)
		},
	}.run(ctx, s, target)
}
