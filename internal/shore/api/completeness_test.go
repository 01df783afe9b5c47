package api_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestHistoryPagesAreCompleteAcrossAChangedChannelList(t *testing.T) {
	listChannels := func(names string) (channels []schema.Channel) {
		for _, name := range names {
			channels = append(channels, schema.Channel{Name: string(name)})
		}
		return channels
	}
	for _, names := range []string{"xbcd", "axcd", "dcba", "cd", "ad"} {
		c := apitest.New(t)
		device := c.AddDevice(site, "wtg1", listChannels("abcd")...)
		row := readings{"a": 1.0, "b": 2.0, "c": 3.0, "d": 4.0}
		request := &apiv1.GetHistoryRequest{
			Streams: []string{"fenmark/wtg1/*"}, From: timestamppb.New(time.UnixMilli(device.Write(row))), PageSize: 15,
		}
		for range 9 {
			request.To = timestamppb.New(time.UnixMilli(device.Write(row) + 1))
		}
		ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
		page, sampleCounts := expect.Must(stub.GetHistory(ctx, request)), map[string]int{}
		for _, series := range page.Series {
			sampleCounts[series.Stream] += len(series.Samples)
		}
		device.Restart(listChannels(names))
		request.PageToken = page.NextPageToken
		remaining, _ := readPages(t, c.Nodes[0], request)
		for _, name := range "abcd" {
			stream := "fenmark/wtg1/" + string(name)
			expect.Equal(t, "samples of "+stream+" after "+names, sampleCounts[stream]+len(remaining[stream]), 10)
		}
	}
}

func TestAggregateAndConditionNameAnUnregisteredPlannedDevice(t *testing.T) {
	c := apitest.New(t)
	c.CommitConfig(site, twin.SiteConfig{Devices: apitest.ListPlannedDevices("t1", "t2", "mast")})
	channel := schema.Channel{Name: "power", Interval: time.Hour}
	c.AddDevice(site, "t1", channel).Write(readings{"power": 1000.0})
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	request := &apiv1.GetAggregateRequest{Streams: []string{"fenmark/t*/power"}}
	aggregate := expect.Must(stub.GetAggregate(ctx, request))
	expect.Equal(t, "stale and badMembers", []any{aggregate.Stale, aggregate.BadMembers},
		[]any{true, []string{"fenmark/t2/power"}})

	const condition = "fenmark/t*/power > 5"
	evaluation := expect.Must(stub.EvaluateCondition(ctx, &apiv1.EvaluateConditionRequest{Condition: condition}))
	watch := expect.Must(stub.WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: condition}))
	expect.Equal(t, "the watch has a snapshot", watch.Receive(), true)
	for _, results := range [][]*apiv1.ConditionResult{evaluation.Results, watch.Msg().Events} {
		last := results[len(results)-1]
		expect.Equal(t, "the last result", []any{last.Stream, last.Truth, last.Cause},
			[]any{"fenmark/t2/power", apiv1.Truth_TRUTH_UNDETERMINED, apiv1.Cause_CAUSE_STALE})
	}
	_ = watch.Close()

	c.AddDevice(site, "t2", channel).Write(readings{"power": 1000.0})
	expect.Equal(t, "stale after the registration", expect.Must(stub.GetAggregate(ctx, request)).Stale, false)
}

func TestOverviewListsAnUnregisteredPlannedDeviceAsStale(t *testing.T) {
	c := apitest.New(t)
	c.CommitConfig(site, twin.SiteConfig{Devices: apitest.ListPlannedDevices("t1", "t2")})
	c.AddDevice(site, "t2", schema.Channel{Name: "power", Interval: time.Hour}).Write(readings{"power": 1.0})
	var actual []any
	for _, device := range expect.Must(c.NewClient(apitest.ReadToken, c.Nodes[0].URL).GetOverview(t.Context(), site)) {
		actual = append(actual, device.Device, device.FreshFor.AsDuration() > 0)
	}
	expect.Equal(t, "devices and their freshness", actual, []any{"t1", false, "t2", true})
}
