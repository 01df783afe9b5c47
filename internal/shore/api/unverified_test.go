package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestUnverifiedRequestsShowTheLastStateWithoutAQuorum(t *testing.T) {
	c := apitest.NewFleet(t, 4, map[string][]int{site: {0, 1, 2}})
	ctx, query := t.Context(), client.Query{Patterns: []string{localStream}, From: time.UnixMilli(c.NowMs())}
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "a", Interval: time.Hour})
	expect.Must(c.NewClient(apitest.ControlToken).SetAlarmRules(ctx, "",
		&apiv1.AlarmRule{Name: "high", Condition: localStream + " > 1"}))
	device.Write(readings{"a": 2.0})
	c.Nodes[0].Stop()
	c.Nodes[1].SetMode(site, apitest.Rebuilding)
	c.Nodes[2].SetMode(site, apitest.Isolated)
	_, err := c.NewClient(apitest.ReadToken).GetValues(ctx, localStream)
	apitest.ExpectError(t, err, connect.CodeUnavailable, "no quorum")

	newReader := func(urls ...string) *client.Client {
		reader := expect.Must(client.New(client.Options{URLs: urls, Token: apitest.ControlToken, Unverified: true}))
		t.Cleanup(reader.Close)
		return reader
	}
	// The last node has no replica, and forwards.
	for _, reader := range []*client.Client{newReader(c.ListURLs()...), newReader(c.Nodes[3].URL)} {
		value := expect.Must(reader.GetValues(ctx, localStream))[0]
		expect.Equal(t, "value", []any{value.GetFloat(), value.IsStale(), value.IsUnverified}, []any{2.0, true, true})
		sampleCount := 0
		expect.NoError(t, reader.ReadHistory(ctx, query, func(series *client.Series) error {
			expect.Equal(t, "history is unverified", series.IsUnverified, true)
			sampleCount += len(series.Samples)
			return nil
		}))
		expect.Equal(t, "sample count", sampleCount, 1)
		alarms := expect.Must(reader.ListAlarms(ctx, &apiv1.ListAlarmsRequest{Words: []string{"high"}}))
		expect.Equal(t, "alarms", []any{len(alarms.Alarms), alarms.Unverified}, []any{1, true})
		expect.Equal(t, "stale count", expect.Must(reader.GetOverview(ctx, site))[0].StaleCount, 1)

		_, err = reader.EvaluateCondition(ctx, localStream+" > 1")
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, "needs a quorum")
		err = reader.RemoveAlarmRules(ctx, site, "", "high")
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, "needs a quorum")
		err = reader.NewSubscription(localStream).Run(ctx, nil)
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, "needs a quorum")
	}
	_, err = newReader(c.Nodes[1].URL).GetValues(ctx, localStream)
	apitest.ExpectError(t, err, connect.CodeUnavailable, "not caught up")

	_, stub := c.Nodes[2].NewStub(apitest.ReadToken)
	request := &apiv1.GetValuesRequest{Streams: query.Patterns}
	header := map[string][]string{"Authorization": {"Bearer " + apitest.ReadToken}, "Twinsync-Unverified": {"true"}}
	response := expect.Must(stub.GetValues(failover.WithHeader(ctx, header), request))
	expect.Equal(t, "marks", []any{response.Unverified, response.Values[0].Unverified, response.Values[0].Stale,
		len(response.Positions)}, []any{true, true, true, 0})
	header["Twinsync-Unverified"] = []string{"maybe"}
	_, err = stub.GetValues(failover.WithHeader(ctx, header), request)
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "expected true or false")
}
