package api_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var overspeedRule = &apiv1.AlarmRule{Name: "overspeed", Condition: "fenmark/*/speed > 13.2", Deadband: 0.1}

func formatAlarmEvents(events []*apiv1.AlarmEvent) (lines []string) {
	for _, event := range events {
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(event.Sequence,
			strings.TrimPrefix(event.Kind.String(), "ALARM_EVENT_KIND_"), event.Alarm.Stream,
			strings.TrimPrefix(event.Alarm.State.String(), "ALARM_STATE_"), event.Token, event.Comment)))
	}
	return lines
}

func readJournal(t *testing.T, twins *client.Client, request *apiv1.ListAlarmEventsRequest) (all []*apiv1.AlarmEvent) {
	expect.NoError(t, twins.ReadAlarmEvents(t.Context(), request, func(events []*apiv1.AlarmEvent) error {
		all = append(all, events...)
		return nil
	}))
	return all
}

func TestAlarmEventsReachWatcherAndJournalOnceAcrossFailover(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	ctx, cancel := context.WithCancel(t.Context())
	updates, done := make(chan *client.AlarmUpdate, 10_000), make(chan error)
	go func() {
		done <- twins.WatchAlarms(ctx, func(update *client.AlarmUpdate) error {
			updates <- update
			return nil
		})
	}()
	defer func() {
		cancel()
		t.Log("the watch ended with", <-done)
	}()
	for !expect.Receive(t, updates).Snapshot {
		continue
	}
	var watched []*apiv1.AlarmEvent
	waitForEvents := func(count int) {
		for len(watched) < count {
			update := expect.Receive(t, updates)
			expect.Equal(t, "missed range", update.Missed, nil)
			watched = append(watched, update.Events...)
		}
	}
	expect.Equal(t, "stream count", expect.Must(twins.SetAlarmRules(ctx, "new", overspeedRule)), 0)
	device := c.AddDevice(site, "a")
	device.Write(apitest.Readings{"speed": 12.0})
	raisedMs := device.Write(apitest.Readings{"speed": 14.0})
	c.Nodes[1].RestoreSnapshot(site)
	c.Nodes[2].RestoreSnapshot(site)
	acknowledge := &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE, Streams: []string{"fenmark/a/*"}, Comment: "gust",
		RequestId: "1",
	}
	expect.Equal(t, "acknowledged", expect.Must(twins.UpdateAlarms(ctx, acknowledge)), 1)
	// The other replicas can resume only a cursor that is later than their snapshots.
	waitForEvents(3)
	c.Nodes[0].Stop()
	expect.Equal(t, "repeated reply", expect.Must(twins.UpdateAlarms(ctx, acknowledge)), 1)
	for _, speed := range []float64{13.15, 13.0, math.NaN()} {
		device.Write(apitest.Readings{"speed": speed})
	}
	expect.NoError(t, twins.RemoveAlarmRules(ctx, "", "", "overspeed"))

	journal := readJournal(t, twins, &apiv1.ListAlarmEventsRequest{PageSize: 2})
	expected := []string{
		"1 RULE_SET fenmark/*/* NORMAL control new", "2 RAISED fenmark/a/speed UNACKNOWLEDGED",
		"3 ACKNOWLEDGED fenmark/a/speed ACKNOWLEDGED control gust", "4 CLEARED fenmark/a/speed NORMAL",
		"5 UNDETERMINED fenmark/a/speed UNDETERMINED", "6 RULE_REMOVED fenmark/*/* NORMAL control",
		"7 REMOVED fenmark/a/speed NORMAL",
	}
	expect.Equal(t, "journal", formatAlarmEvents(journal), expected)
	expect.Equal(t, "raise time", journal[1].EffectiveTime.AsTime().UnixMilli(), raisedMs)
	expect.Equal(t, "journal from the raise", formatAlarmEvents(readJournal(t, twins, &apiv1.ListAlarmEventsRequest{
		From: journal[1].Time, To: timestamppb.New(journal[3].Time.AsTime().Add(-time.Millisecond)),
	})), expected[1:3])
	waitForEvents(len(expected))
	expect.Equal(t, "watched events", formatAlarmEvents(watched), expected)
}

func TestAlarmRuleOwnsItsGuards(t *testing.T) {
	c := apitest.New(t)
	twins := c.NewClient(apitest.ControlToken)
	expect.Must(twins.SetAlarmRules(t.Context(), "", overspeedRule))
	c.AddDevice(site, "a")
	listGuards := func() (lines []string) {
		for _, guard := range expect.Must(twins.ListGuards(t.Context())) {
			lines = append(lines, fmt.Sprint(guard.Threshold, guard.Rules))
		}
		return lines
	}
	expect.Equal(t, "guards", listGuards(), []string{"13.1 [overspeed]", "13.2 [overspeed]"})
	_, err := twins.RemoveGuard(t.Context(), 13.2, "fenmark/*/speed")
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, `belongs to alarm rule "overspeed"`)
	for threshold := range 6 {
		expect.Must(twins.AddGuard(t.Context(), float64(threshold), "fenmark/a/speed"))
	}
	_, err = twins.AddGuard(t.Context(), 7, "fenmark/a/speed")
	apitest.ExpectError(t, err, connect.CodeResourceExhausted, "limit of 8")
	_, err = twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{Name: "trip", Condition: "speed > 15"})
	apitest.ExpectError(t, err, connect.CodeResourceExhausted, "more than 8")
	expect.Must(twins.AddGuard(t.Context(), 13.2, "fenmark/a/speed"))
	expect.NoError(t, twins.RemoveAlarmRules(t.Context(), site, "", "overspeed"))
	expect.Equal(t, "guards after the rule", listGuards()[6:], []string{"13.2 []"})
}

func TestAlarmCommandsRefuseBadInput(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	twins := c.NewClient(apitest.ControlToken)
	_, err := c.NewClient(apitest.ReadToken).SetAlarmRules(t.Context(), "", overspeedRule)
	apitest.ExpectError(t, err, connect.CodePermissionDenied, "needs control")
	for text, rule := range map[string]*apiv1.AlarmRule{
		"built-in":          {Name: "link", Condition: "speed > 1"},
		"must be a pattern": {Name: "a", Condition: "speed"},
		"deadband needs":    {Name: "a", Condition: "code == 1", Deadband: 1},
		"deadband -1":       {Name: "a", Condition: "speed < 1", Deadband: -1},
		"one line":          {Name: "a", Condition: "speed < 1", Message: "a\nb"},
	} {
		_, err := twins.SetAlarmRules(t.Context(), "", rule)
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, text)
	}
	apitest.ExpectError(t, twins.RemoveAlarmRules(t.Context(), "", "", "x"), connect.CodeNotFound, `rule "x"`)
	_, err = twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_SHELVE, Streams: []string{"fenmark/a/*"},
	})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "shelving duration 0s")
	_, err = twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{Streams: []string{"fenmark/a/sped"}})
	apitest.ExpectError(t, err, connect.CodeNotFound, "sped")
}
