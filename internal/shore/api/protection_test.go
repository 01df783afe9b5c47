package api_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func describeResults(results []*apiv1.ConditionResult) (lines []string) {
	for _, result := range results {
		line := fmt.Sprint(strings.Split(result.Stream, "/")[1], " ", result.Truth, " ", result.Cause)
		lines = append(lines,
			strings.NewReplacer("TRUTH_UNDETERMINED ", "", " CAUSE_UNSPECIFIED", "", "TRUTH_", "", "CAUSE_",
				"").Replace(line))
	}
	return lines
}

func TestConditionIsUndeterminedUnlessTheWholeIntervalAgrees(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a").Write(readings{"speed": 20.0})
	c.Advance(2 * time.Second)
	for name, speed := range map[string]float64{"b": 13.0, "c": 13.2, "d": 13.4, "e": math.NaN()} {
		c.AddDevice(site, name).Write(readings{"speed": speed})
	}
	c.AddDevice(site, "f")
	guarded := c.AddDevice(site, "g")
	guarded.Parameters[schema.High] = schema.Parameters{
		Level: 2, Overrides: []schema.Override{{Guards: []float64{13.2}}},
	}
	guarded.Write(readings{"speed": math.Nextafter(13.2, 14)})
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	response, err := stub.EvaluateCondition(ctx, &apiv1.EvaluateConditionRequest{Condition: "speed > 13.2"})
	expect.NoError(t, err)
	expect.Equal(t, "results", describeResults(response.Results), []string{
		"a STALE", "b FALSE", "c STRADDLE", "d TRUE", "e BAD_QUALITY", "f STALE", "g TRUE",
	})
}

// watchCondition returns the events up to the log's current end, and the cursor there.
func watchCondition(t *testing.T, c *apitest.Cluster, node int, cursors ...[]byte) ([]string, *apiv1.Progress) {
	t.Helper()
	return watchConditionText(t, c, "fenmark/*/speed > 13.2", node, cursors...)
}

func watchConditionText(
	t *testing.T, c *apitest.Cluster, text string, node int, cursors ...[]byte,
) (events []string, last *apiv1.Progress) {
	t.Helper()
	ctx, stub := c.Nodes[node].NewStub(apitest.ReadToken)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := stub.WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: text, Cursors: cursors})
	expect.NoError(t, err)
	replica, _ := c.Nodes[node].GetReplica(site)
	last = receiveUntil(t, stream, func(message *apiv1.WatchConditionResponse) bool {
		events = append(events, describeResults(message.Events)...)
		return message.Progress.Index == replica.GetStatus().AppliedIndex
	}).Progress
	return events, last
}

func TestConditionEventsDoNotDependOnWhereTheWatchResumes(t *testing.T) {
	c := apitest.New(t)
	a, b := c.AddDevice(site, "a"), c.AddDevice(site, "b")
	a.Write(readings{"speed": 13.0})
	steps := []struct {
		action   func()
		expected []string
	}{
		{func() { a.Write(readings{"speed": 12.0}) }, nil},
		{func() {
			// One entry holds an excursion of one sample.
			c.Advance(10 * time.Millisecond)
			nowMs := c.NowMs()
			c.Commit(site, twin.Input{
				Messages: append(a.EncodeRow(nowMs-1, readings{"speed": 14.0}),
					a.EncodeRow(nowMs, readings{"speed": 12.0})...),
			})
		}, []string{"a TRUE", "a FALSE"}},
		{
			func() { c.Advance(2 * time.Second); b.Write(readings{"speed": math.NaN()}) },
			[]string{"a STALE", "b BAD_QUALITY"},
		},
		{func() { c.AddDevice(site, "c").Write(readings{"speed": 13.2}) }, []string{"c STALE", "c STRADDLE"}},
		{func() { b.SetParameters(schema.High, schema.Parameters{Shed: true}) }, []string{"b STALE"}},
		{func() { c.Advance(2 * time.Second); a.Write(readings{"speed": 15.0}) }, []string{"c STALE", "a TRUE"}},
	}
	events, first := watchCondition(t, c, 0)
	expect.Equal(t, "snapshot", events, []string{"a FALSE", "b STALE"})
	var all []string
	progress := first
	for index, step := range steps {
		step.action()
		events, progress = watchCondition(t, c, (index+1)%3, progress.Cursor)
		expect.Equal(t, fmt.Sprint("events of step ", index), events, step.expected)
		all = append(all, events...)
	}
	events, last := watchCondition(t, c, 1, first.Cursor)
	expect.Equal(t, "events without interruption", events, all)
	expect.Equal(t, "cursor", last.Cursor, progress.Cursor)
}

func TestConditionFollowsAChangedChannelList(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a")
	device.Write(readings{"speed": 14.0})
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	stream, err := stub.WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: "fenmark/*/speed > 13.2"})
	expect.NoError(t, err)
	expect.Equal(t, "first Receive", stream.Receive(), true)
	cursor := stream.Msg().Progress.Cursor
	device.Restart(apitest.ListChannels()[:2])
	device.Write(readings{"speed": 12.0})
	var events []string
	receiveUntil(t, stream, func(message *apiv1.WatchConditionResponse) bool {
		events = append(events, describeResults(message.Events)...)
		return len(events) > 0
	})
	expect.Equal(t, "events", events, []string{"a FALSE"})

	events, progress := watchCondition(t, c, 1, cursor)
	expect.Equal(t, "events after a resume across the change", events, []string{"a FALSE"})
	expect.Equal(t, "presence of the missed range", progress.Missed != nil, false)
}

func TestAggregateContainsTheTruthAndNamesWeakMembers(t *testing.T) {
	c := apitest.New(t)
	oldestMs := c.AddDevice(site, "a").Write(readings{"power": 100.25})
	c.Advance(2 * time.Second)
	for name, power := range map[string]float64{"b": -30.5, "c": 2000.75, "d": math.Inf(1)} {
		c.AddDevice(site, name).Write(readings{"power": power, "counter": uint64(1<<53 + 1)})
	}
	reader := c.NewClient(apitest.ReadToken)
	a, err := reader.GetAggregate(t.Context(), "fenmark/*/power")
	expect.NoError(t, err)
	for estimate, expected := range map[*apiv1.Estimate][2]float64{
		a.Sum: {2070.5, 1.5}, a.Mean: {2070.5 / 3, 0.5}, a.Minimum: {-30.5, 0.5}, a.Maximum: {2000.75, 0.5},
	} {
		if math.Abs(estimate.Value-expected[0]) > estimate.Bound || math.Abs(estimate.Bound-expected[1]) > 1e-9 {
			t.Errorf("estimate is %v, expected %v", estimate, expected)
		}
	}
	expect.Equal(t, "members", []any{
		a.MemberCount, a.Stale, a.StaleMembers, a.BadMembers, a.OldestAsOf.AsTime().UnixMilli(),
	},
		[]any{uint32(3), true, []string{"fenmark/a/power"}, []string{"fenmark/d/power"}, oldestMs})
	expect.Equal(t, "fresh_for with a stale member", a.FreshFor.AsDuration(), 0)

	a, err = reader.GetAggregate(t.Context(), "fenmark/b/counter")
	expect.NoError(t, err)
	if a.Stale || a.FreshFor.AsDuration() <= 0 || a.Sum.Bound < 1 {
		t.Errorf("aggregate is %v, expected a fresh one whose bound covers the rounding of 2^53+1", a)
	}
}

func TestLeaseIsListedAsExpiredBeforeAnEntrySaysSo(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	c.Commit(site, twin.Input{
		Gateways: []protocol.GatewayStatus{{Name: "gateway", DeviceCount: 1, LeasesAllowed: true}},
	})
	controller := c.NewClient(apitest.ControlToken)
	_, err := controller.RequestLease(t.Context(), 0.001, time.Minute, "fenmark/a/speed")
	expect.NoError(t, err)
	c.Advance(time.Minute - 200*time.Millisecond)
	time.Sleep(210 * time.Millisecond) // Unlike Advance, this commits no entry.
	leases, err := controller.ListLeases(t.Context(), "")
	expect.NoError(t, err)
	expect.Equal(t, "state", leases[0].State, apiv1.LeaseState_LEASE_STATE_EXPIRED)
}

func TestGuardsAndLeases(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	c.AddDevice(site, "b")
	ctx, controller := t.Context(), c.NewClient(apitest.ControlToken)
	count, err := controller.AddGuard(ctx, 0, "fenmark/*/speed")
	expect.NoError(t, err)
	expect.Equal(t, "guarded stream count", count, 2)
	_, err = controller.RemoveGuard(ctx, 0, "fenmark/a/speed")
	expect.NoError(t, err)
	for pattern, expected := range map[string]int{"*/*/*": 1, "fenmark/a/*": 0, "fenmark/b/power": 0} {
		guards, err := controller.ListGuards(ctx, pattern)
		expect.NoError(t, err)
		expect.Equal(t, "guard count of "+pattern, len(guards), expected)
	}

	reportCapacity := func(hasSpareCapacity bool) {
		c.Commit(site, twin.Input{
			Gateways: []protocol.GatewayStatus{{Name: "gateway", DeviceCount: 2, LeasesAllowed: hasSpareCapacity}},
		})
	}
	reportCapacity(false)
	_, err = controller.RequestLease(ctx, 0.001, time.Minute, "fenmark/a/speed")
	apitest.ExpectError(t, err, connect.CodeResourceExhausted, "no spare capacity")
	reportCapacity(true)
	for _, node := range c.Nodes {
		reply := postJSON(t, node, apitest.ControlToken, "RequestLease",
			`{"streams": ["fenmark/a/speed"], "bound": 0.001, "duration": "60s", "requestId": "once"}`)
		expect.Equal(t, "lease ID", reply["lease"].(map[string]any)["id"], any("fenmark/once"))
	}
	expect.NoError(t, controller.ReleaseLease(ctx, "fenmark/once"))
	leases, err := controller.ListLeases(ctx, "")
	expect.NoError(t, err)
	if len(leases) != 1 || leases[0].State != apiv1.LeaseState_LEASE_STATE_RELEASED {
		t.Errorf("leases are %v, expected one that is released", leases)
	}
}
