package api_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func listPowerChannels(unit string) []schema.Channel {
	return []schema.Channel{{Name: "power", Unit: unit, Interval: time.Hour}}
}

// watchUntilError calls afterSnapshot once, and returns the error that ends the watch.
func watchUntilError(t *testing.T, c *apitest.Cluster, condition string, afterSnapshot func()) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	return c.NewClient(apitest.ReadToken).WatchCondition(ctx, condition, func(update *client.ConditionUpdate) error {
		if update.Snapshot && afterSnapshot != nil {
			afterSnapshot()
		}
		return nil
	})
}

func TestConditionOverSeveralUnitsNeedsItsOwn(t *testing.T) {
	for name, otherSite := range map[string]string{"one site": site, "two sites": "holm"} {
		t.Run(name, func(t *testing.T) {
			c := apitest.NewFleet(t, 3, map[string][]int{site: {0, 1, 2}, "holm": {0, 1, 2}})
			c.AddDevice(site, "a", listPowerChannels("kW")...).Write(readings{"power": 4000.0})
			c.AddDevice(otherSite, "b", listPowerChannels("MW")...).Write(readings{"power": 4.0})
			c.AddDevice("holm", "c", listPowerChannels("")...)
			ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
			_, err := stub.EvaluateCondition(ctx, &apiv1.EvaluateConditionRequest{Condition: "power > 3000"})
			apitest.ExpectError(t, err, connect.CodeInvalidArgument, `"MW" and "kW"`)
			response := expect.Must(
				stub.EvaluateCondition(ctx, &apiv1.EvaluateConditionRequest{Condition: "power > 3000 kW"}))
			expect.Equal(t, "results", describeResults(response.Results)[:2], []string{"a TRUE", "b OTHER_UNIT"})
			stream := expect.Must(stub.WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: "power > 3000"}))
			for messageCount := 0; stream.Receive(); messageCount++ {
				if messageCount == 50 {
					t.Fatal("the watch continues, expected an error")
				}
			}
			apitest.ExpectError(t, stream.Err(), connect.CodeInvalidArgument, `"MW" and "kW"`)
			apitest.ExpectError(t, watchUntilError(t, c, "power > 3000", nil), connect.CodeInvalidArgument,
				`"MW" and "kW"`)
		})
	}
}

func TestWatchWithoutAUnitEndsWhenAStreamsUnitChanges(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a", listPowerChannels("kW")...)
	device.Write(readings{"power": 1000.0})
	err := watchUntilError(t, c, "power > 3000", func() { device.Restart(listPowerChannels("MW")) })
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, `"MW" and "kW"`)
}

func TestWatchWithAUnitIsUndeterminedWhileAStreamHasAnother(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a", listPowerChannels("kW")...)
	device.Write(readings{"power": 1000.0})
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	stream := expect.Must(stub.WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: "power > 3000 kW"}))
	receiveEvents := func() (events []string) {
		receiveUntil(t, stream, func(message *apiv1.WatchConditionResponse) bool {
			events = describeResults(message.Events)
			return len(events) > 0
		})
		return events
	}
	expect.Equal(t, "snapshot", receiveEvents(), []string{"a FALSE"})
	device.Restart(listPowerChannels("MW"))
	expect.Equal(t, "events of the new unit", receiveEvents(), []string{"a OTHER_UNIT"})
	device.Write(readings{"power": 4.0})
	device.Restart(listPowerChannels("kW"))
	expect.Equal(t, "events of the former unit", receiveEvents(), []string{"a STALE"})
}

func TestAlarmRuleComparesOnlyStreamsInItsUnit(t *testing.T) {
	c := apitest.New(t)
	a := c.AddDevice(site, "a", listPowerChannels("kW")...)
	ctx, stub := c.Nodes[0].NewStub(apitest.ControlToken)
	setRule := func(name, condition string) error {
		_, err := stub.SetAlarmRules(ctx,
			&apiv1.SetAlarmRulesRequest{Rules: []*apiv1.AlarmRule{{Name: name, Condition: condition}}})
		return err
	}
	// The first rule takes the unit of the streams that it finds.
	expect.NoError(t, setRule("first", "fenmark/*/power < 100"))
	b := c.AddDevice(site, "b", listPowerChannels("MW")...)
	apitest.ExpectError(t, setRule("mixed", "fenmark/*/power < 100"), connect.CodeInvalidArgument, `"MW" and "kW"`)
	expect.NoError(t, setRule("stated", "fenmark/*/power < 5 MW"))
	c.Nodes[0].RestoreSnapshot(site)
	a.Write(readings{"power": 4.0})
	b.Write(readings{"power": 4.0})
	var actual []string
	for _, alarm := range expect.Must(stub.ListAlarms(ctx, &apiv1.ListAlarmsRequest{})).Alarms {
		actual = append(actual, fmt.Sprint(alarm.Rule, " ", alarm.Stream, " ", alarm.Active, " ", alarm.Cause))
	}
	slices.Sort(actual)
	expect.Equal(t, "alarms", actual, []string{
		"first fenmark/a/power true CAUSE_UNSPECIFIED", "first fenmark/b/power false CAUSE_OTHER_UNIT",
		"stated fenmark/a/power false CAUSE_OTHER_UNIT", "stated fenmark/b/power true CAUSE_UNSPECIFIED",
	})
}

func TestResumedWatchRefusesAnotherUnitOnAnotherSite(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "holm": {0}})
	c.AddDevice(site, "a", listPowerChannels("kW")...).Write(readings{"power": 6000.0})
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	request := &apiv1.WatchConditionRequest{Condition: "*/*/power > 5000"}
	receiveUntil(t, expect.Must(stub.WatchCondition(ctx, request)), func(message *apiv1.WatchConditionResponse) bool {
		request.Cursors = [][]byte{message.Progress.Cursor}
		return len(message.Events) > 0
	})
	c.AddDevice("holm", "b", listPowerChannels("MW")...).Write(readings{"power": 6.0})
	stream := expect.Must(stub.WatchCondition(ctx, request))
	for stream.Receive() {
		if len(stream.Msg().Events) > 0 {
			t.Fatalf("the watch continues with %v, expected an error", stream.Msg().Events)
		}
	}
	apitest.ExpectError(t, stream.Err(), connect.CodeInvalidArgument, `"MW" and "kW"`)
}
