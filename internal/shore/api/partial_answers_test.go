package api_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newTwoSites(t *testing.T) (*apitest.Cluster, client.Query) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0}, "holm": {1}})
	query := client.Query{Patterns: []string{"*/*/*"}, From: time.UnixMilli(c.NowMs())}
	c.AddDevice(site, "wtg1", schema.Channel{Name: "a"}).Write(readings{"a": 1.0})
	device := c.AddDevice("holm", "wtg1", schema.Channel{Name: "former"})
	device.Write(readings{"former": 1.0})
	device.Restart([]schema.Channel{{Name: "b", Bound: 1, MaxBound: 2}})
	device.Write(readings{"b": 2.0})
	device.SetParameters(schema.High, schema.Parameters{Level: 1})
	return c, query
}

func TestEachPatternThatSpansSitesMustMatch(t *testing.T) {
	c, query := newTwoSites(t)
	from := fmt.Sprintf(`, "from": %q`, query.From.Format(time.RFC3339))
	for method, fields := range map[string]string{
		"GetValues": "", "GetSnapshot": "", "GetAggregate": "", "ListGuards": "", "ListAnnouncements": "",
		"ListAlarms": "", "ListStreams": from, "GetWindows": from, "GetHistory": from,
	} {
		getCode := func(last string) any {
			return postJSON(t, c.Nodes[0], apitest.ReadToken, method,
				fmt.Sprintf(`{"streams": [%s%q]%s}`, strings.Repeat(`"*/*/a", `, 100), last, fields))["code"]
		}
		expect.Equal(t, method+" with a channel of the other site", getCode("*/*/b"), nil)
		expect.Equal(t, method+" with a misspelled channel", getCode("*/*/B"), "not_found")
		if fields != "" {
			expect.Equal(t, method+" with a former channel", getCode("*/*/former"), nil)
		}
	}
}

func TestPagedReadsContinueAfterAnUnavailableSite(t *testing.T) {
	c, query := newTwoSites(t)
	c.Nodes[0].SetMode(site, apitest.Isolated)
	ctx, stub := c.Nodes[1].NewStub(apitest.ReadToken)
	request := &apiv1.GetHistoryRequest{Streams: query.Patterns, From: timestamppb.New(query.From)}
	page, err := stub.GetHistory(ctx, request)
	expect.NoError(t, err)
	expect.Equal(t, "unavailable site", page.UnavailableSites[0].Site, site)
	request.PageToken = page.NextPageToken
	expect.Equal(t, "next stream", expect.Must(stub.GetHistory(ctx, request)).Series[0].Stream, "holm/wtg1/b")

	reader, visited := c.NewClient(apitest.ReadToken), [2]string{}
	for _, err := range []error{
		reader.ReadHistory(ctx, query, func(series *client.Series) error { visited[0] = series.Site; return nil }),
		reader.ReadAnnouncements(ctx, query, func(a *apiv1.Announcement) error { visited[1] = a.Site; return nil }),
	} {
		if partial, isPartial := errors.AsType[*client.PartialError](err); !isPartial || partial.Sites[0].Site != site {
			t.Errorf("error is %v, expected a PartialError for %s", err, site)
		}
	}
	expect.Equal(t, "visited sites", visited, [2]string{"holm", "holm"})
}

func TestWindowsBeyondTheRangeOfTimestampsAreRefused(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	for _, span := range []string{
		`"from": "0001-01-01T00:00:00Z", "to": "0001-01-01T01:00:00Z"`,
		`"from": "9999-12-31T23:00:00Z", "to": "9999-12-31T23:59:59Z"`,
	} {
		expect.Equal(t, span, postJSON(t, c.Nodes[0], apitest.ReadToken, "GetWindows",
			`{"streams": ["fenmark/wtg1/speed"], "length": "604800s", `+span+"}")["code"], "invalid_argument")
	}
}

func TestAlarmJournalAndActionsRefuseAMisspelledPattern(t *testing.T) {
	c, _ := newTwoSites(t)
	ctx, stub := c.Nodes[0].NewStub(apitest.ControlToken)
	expect.Must(stub.SetAlarmRules(ctx,
		&apiv1.SetAlarmRulesRequest{Rules: []*apiv1.AlarmRule{{Name: "hot", Condition: "holm/*/b > 90"}}}))
	for last, isTypo := range map[string]bool{"holm/WTG1/*": true, "holm/wtg1/B": true, "holm/wtg1/former": false} {
		streams := []string{"holm/wtg1/b", last}
		_, journalErr := stub.ListAlarmEvents(ctx, &apiv1.ListAlarmEventsRequest{Streams: streams})
		_, actionErr := stub.UpdateAlarms(ctx,
			&apiv1.UpdateAlarmsRequest{Action: apiv1.AlarmAction_ALARM_ACTION_SUPPRESS, Streams: streams})
		if isTypo {
			apitest.ExpectError(t, journalErr, connect.CodeNotFound, last)
			apitest.ExpectError(t, actionErr, connect.CodeNotFound, last)
		} else {
			expect.NoError(t, journalErr, actionErr)
		}
	}
}

func TestPagedReadsFailOverFromANodeWithoutAQuorum(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0, 1}, "holm": {0, 1}})
	for _, name := range []string{site, "holm"} {
		c.Nodes[0].SetMode(name, apitest.Isolated)
		for _, method := range []string{"GetHistory", "ListAnnouncements"} {
			expect.Equal(t, method+" without "+name, postJSON(t, c.Nodes[0], apitest.ReadToken, method,
				`{"streams": ["*/*/*"], "from": "2020-01-01T00:00:00Z"}`)["code"], "unavailable")
		}
	}
}

func TestPagedReadsThatSkipASiteEndWithAnError(t *testing.T) {
	for index, skippedSite := range []string{site, "holm"} {
		c, query := newTwoSites(t)
		c.Nodes[index].SetMode(skippedSite, apitest.Isolated)
		for _, method := range []string{"GetHistory", "ListAnnouncements"} {
			for token := ""; ; {
				page := postJSON(t, c.Nodes[1-index], apitest.ReadToken, method,
					fmt.Sprintf(`{"streams": ["*/*/*"], "from": %q, "pageSize": 1, "pageToken": %q}`,
						query.From.Format(time.RFC3339), token))
				if token, _ = page["nextPageToken"].(string); token == "" {
					expect.Equal(t, "last code of "+method+" without "+skippedSite, page["code"], "aborted")
					break
				}
			}
		}
	}
}

func TestReadAcrossSitesGetsARebuildingSiteFromItsPeer(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0, 1}, "holm": {0, 1}})
	for _, name := range []string{site, "holm"} {
		c.AddDevice(name, "wtg1").Write(apitest.Readings{"speed": 1.0})
	}
	c.Nodes[0].SetMode(site, apitest.Rebuilding)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	streams := []string{"*/wtg1/speed"}
	values := expect.Must(stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: streams}))
	expect.Equal(t, "value count", len(values.Values), 2)

	subscription := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: streams}))
	defer func() { _ = subscription.Close() }()
	var progress *apiv1.Progress
	for progress.GetSite() != site && subscription.Receive() {
		progress = subscription.Msg().GetProgress()
	}
	expect.Equal(t, "the site's first message is a snapshot", progress.GetSnapshot(), true)
}
