package client

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// SetAlarmRules adds or replaces rules of one site, and returns the sum of their present stream counts.
// comment goes to the journal.
func (c *Client) SetAlarmRules(ctx context.Context, comment string, rules ...*apiv1.AlarmRule) (int, error) {
	response, err := c.SendAlarmRules(ctx, comment, rules...)
	return int(response.GetStreamCount()), err
}

// SendAlarmRules is SetAlarmRules with the whole response, which warns of rules that cannot fire at present.
func (c *Client) SendAlarmRules(
	ctx context.Context, comment string, rules ...*apiv1.AlarmRule,
) (*apiv1.SetAlarmRulesResponse, error) {
	var selections []string
	for _, rule := range rules {
		selections = append(selections, strings.TrimSpace(rule.GetCondition()))
	}
	return call(ctx, c, failover.Stub.SetAlarmRules,
		&apiv1.SetAlarmRulesRequest{Rules: rules, Comment: comment, RequestId: rand.Text()}, selections...)
}

// RemoveAlarmRules removes rules with their alarms and guards. site can be empty if there is only one.
func (c *Client) RemoveAlarmRules(ctx context.Context, site, comment string, names ...string) error {
	_, err := call(ctx, c, failover.Stub.RemoveAlarmRules,
		&apiv1.RemoveAlarmRulesRequest{Site: site, Names: names, Comment: comment, RequestId: rand.Text()}, site)
	return err
}

// ListAlarmRules returns the rules of the sites that match site; "" matches all.
func (c *Client) ListAlarmRules(ctx context.Context, site string) ([]*apiv1.AlarmRule, error) {
	response, err := call(ctx, c, failover.Stub.ListAlarmRules, &apiv1.ListAlarmRulesRequest{Site: site}, site)
	return response.GetRules(), checkComplete(response, err)
}

// ListAlarms returns the alarms that are not normal, the most urgent first.
func (c *Client) ListAlarms(ctx context.Context, request *apiv1.ListAlarmsRequest) (*apiv1.ListAlarmsResponse, error) {
	response, err := call(ctx, c, failover.Stub.ListAlarms, request, request.GetStreams()...)
	return response, checkComplete(response, err)
}

// UpdateAlarms acknowledges or silences alarms, or changes the service of devices, and returns the number that changed.
func (c *Client) UpdateAlarms(ctx context.Context, request *apiv1.UpdateAlarmsRequest) (int, error) {
	response, err := c.SendAlarmAction(ctx, request)
	return int(response.GetAlarmCount()), err
}

// SendAlarmAction is UpdateAlarms with the whole response, which also counts the alarms that remain unacknowledged.
func (c *Client) SendAlarmAction(
	ctx context.Context, request *apiv1.UpdateAlarmsRequest,
) (*apiv1.UpdateAlarmsResponse, error) {
	if request.GetRequestId() == "" {
		request = proto.CloneOf(request)
		request.RequestId = rand.Text()
	}
	streams := request.GetStreams()
	if len(request.GetAlarms()) > 0 {
		streams = []string{request.GetAlarms()[0].GetStream()}
	}
	return call(ctx, c, failover.Stub.UpdateAlarms, request, streams...)
}

// maxSeenAlarmCount is the limit of UpdateAlarmsRequest.Alarms.
const maxSeenAlarmCount = 1000

// UpdateListedAlarms applies the action, the duration and the comment of request to alarms of any number of sites, as
// ListAlarms has returned them. An alarm that has been raised again since is not acknowledged or shelved. After an
// error, the response counts the alarms before the failed part.
func (c *Client) UpdateListedAlarms(
	ctx context.Context, request *apiv1.UpdateAlarmsRequest, alarms []*apiv1.Alarm,
) (*apiv1.UpdateAlarmsResponse, error) {
	total, seenBySite := &apiv1.UpdateAlarmsResponse{}, map[string][]*apiv1.SeenAlarm{}
	for _, alarm := range alarms {
		site, _, _ := strings.Cut(alarm.GetStream(), "/")
		seenBySite[site] = append(seenBySite[site],
			&apiv1.SeenAlarm{Rule: alarm.GetRule(), Stream: alarm.GetStream(), RaiseSequence: alarm.GetRaiseSequence()})
	}
	for _, site := range slices.Sorted(maps.Keys(seenBySite)) {
		for part := range slices.Chunk(seenBySite[site], maxSeenAlarmCount) {
			response, err := c.SendAlarmAction(ctx, &apiv1.UpdateAlarmsRequest{
				Action: request.GetAction(), Duration: request.GetDuration(), Comment: request.GetComment(),
				Alarms: part,
			})
			if err != nil {
				return total, err
			}
			total.AlarmCount += response.GetAlarmCount()
			total.UnacknowledgedCount += response.GetUnacknowledgedCount()
		}
	}
	return total, nil
}

// SummarizeAlarmEvents returns the counts and the newest entries of a range of the journals.
func (c *Client) SummarizeAlarmEvents(
	ctx context.Context, request *apiv1.SummarizeAlarmEventsRequest,
) (*apiv1.SummarizeAlarmEventsResponse, error) {
	response, err := callWithDelay(ctx, c, failover.QueryTimeout, failover.Stub.SummarizeAlarmEvents, request,
		request.GetStreams()...)
	return response, checkComplete(response, err)
}

// GetFleetOverview returns each site's power, freshness, links and worst alarms.
func (c *Client) GetFleetOverview(
	ctx context.Context, request *apiv1.GetFleetOverviewRequest,
) (*apiv1.GetFleetOverviewResponse, error) {
	response, err := call(ctx, c, failover.Stub.GetFleetOverview, request, request.GetSite())
	return response, checkComplete(response, err)
}

// ReadAlarmEvents calls handle with each page of one site's journal, oldest first.
func (c *Client) ReadAlarmEvents(
	ctx context.Context, request *apiv1.ListAlarmEventsRequest, handle func([]*apiv1.AlarmEvent) error,
) error {
	for {
		response, err := callWithDelay(ctx, c, failover.QueryTimeout, failover.Stub.ListAlarmEvents, request,
			request.GetStreams()...)
		if err != nil {
			return err
		}
		if err := handle(response.GetEvents()); err != nil || response.GetNextAfterSequence() == 0 {
			return err
		}
		// A hedged call can still be reading the previous request.
		request = proto.CloneOf(request)
		request.AfterSequence = response.GetNextAfterSequence()
	}
}

// AlarmUpdate is the next part of one site's WatchAlarms.
type AlarmUpdate struct {
	Site string
	// Unavailable, if not nil, says why no node serves the site. Its alarms are unknown until the next update.
	Unavailable error
	// Snapshot means that Alarms holds every alarm that is not normal, and replaces what the caller holds.
	Snapshot bool
	Alarms   []*apiv1.Alarm
	// Missed is set on a snapshot that replaces events. ReadAlarmEvents returns them, after the previous
	// update's Sequence, unless EpochChanged says that the site was restored or recovered.
	Missed       *apiv1.Missed
	EpochChanged bool
	// Events holds the journal's new events, in order. A heartbeat has none.
	Events []*apiv1.AlarmEvent
	// Sequence is that of the site's last event that the update accounts for.
	Sequence uint64
}

// WatchAlarms follows the alarms of the streams, or of all streams if there is no pattern, until ctx ends,
// handle fails or a node refuses the request. It calls handle for one update at a time. Across a failover no
// event is lost or repeated, unless AlarmUpdate.Missed says so.
func (c *Client) WatchAlarms(ctx context.Context, handle func(*AlarmUpdate) error, patterns ...string) error {
	if len(patterns) == 0 {
		patterns = []string{"*/*/*"}
	}
	parsed, err := pattern.ParseList(patterns)
	if err != nil {
		return err
	}
	deliver := serializeHandler(&sync.Mutex{}, handle)
	return streamKind[apiv1.WatchAlarmsRequest, apiv1.WatchAlarmsResponse]{
		method: failover.Stub.WatchAlarms, getProgress: (*apiv1.WatchAlarmsResponse).GetProgress, isSharable: true,
		emptySnapshot: &apiv1.WatchAlarmsResponse{Progress: &apiv1.Progress{Snapshot: true}},
		newRequest: func(patterns []string, cursors [][]byte) *apiv1.WatchAlarmsRequest {
			return &apiv1.WatchAlarmsRequest{Streams: patterns, Cursors: cursors}
		},
		newHandler: func(site string, _ bool) siteHandler[apiv1.WatchAlarmsResponse] {
			return siteHandler[apiv1.WatchAlarmsResponse]{
				handle: func(message *apiv1.WatchAlarmsResponse, _ time.Duration) error {
					progress := message.GetProgress()
					return deliver(&AlarmUpdate{
						Site: site, Snapshot: progress.GetSnapshot(), Alarms: message.GetAlarms(),
						Missed: progress.GetMissed(), EpochChanged: progress.GetEpochChanged(),
						Events: message.GetEvents(), Sequence: message.GetSequence(),
					})
				},
				handleOutage: func(err error) error { return deliver(&AlarmUpdate{Site: site, Unavailable: err}) },
			}
		},
	}.follow(ctx, c, parsed)
}
