package api_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNoAnswerLeavesAReplicaThatNoPeerHasVerified(t *testing.T) {
	c := apitest.New(t)
	from, node, streams := time.UnixMilli(c.NowMs()), c.Nodes[0], []string{site + "/wtg1/a"}
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "a", Bound: 1, MaxBound: 2})
	device.Write(readings{"a": 1.0})
	ctx, stub := node.NewStub(apitest.ReadToken)
	subscription := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: streams}))
	expect.Equal(t, "has a first message", subscription.Receive(), true)

	node.SetMode(site, apitest.Unverified)
	device.Write(readings{"a": 9.0})
	for subscription.Receive() {
		expect.Equal(t, "values of the unverified entry", len(subscription.Msg().GetValues()), 0)
	}
	apitest.ExpectError(t, subscription.Err(), connect.CodeUnavailable, "verified")
	history, err := stub.StreamHistory(ctx, &apiv1.StreamHistoryRequest{Streams: streams, From: timestamppb.New(from)})
	expect.Equal(t, "has history", err == nil && history.Receive(), false)
	timeRange := fmt.Sprintf(`, "from": %q`, from.Format(time.RFC3339))
	for method, fields := range map[string]string{
		"GetValues": "", "ListAlarms": "", "ListAnnouncements": "", "GetHistory": timeRange, "GetWindows": timeRange,
		"AddGuard": `, "threshold": 5`,
	} {
		reply := postJSON(t, node, apitest.AdminToken, method, fmt.Sprintf(`{"streams": [%q]%s}`, streams[0], fields))
		expect.Equal(t, "code of "+method, reply["code"], "unavailable")
	}
	expect.Equal(t, "code of GetStatus", postJSON(t, node, apitest.ReadToken, "GetStatus", "{}")["code"], nil)
}
