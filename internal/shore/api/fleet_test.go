package api_test

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

type fleet struct {
	*apitest.Cluster
	devices map[string]*apitest.Device
}

// newFleet starts two sites with one device each. Node 0 hosts only fenmark, and node 3 neither.
func newFleet(t *testing.T) fleet {
	f := fleet{apitest.NewFleet(t, 4, map[string][]int{site: {0, 1}, "holm": {1, 2}}), map[string]*apitest.Device{}}
	for name, exact := range map[string]float64{site: 1, "holm": 2} {
		f.devices[name] = f.AddDevice(name, "wtg1")
		f.devices[name].Write(readings{"exact": exact})
	}
	return f
}

func listStreams(values []*apiv1.Value) (streams []string) {
	for _, value := range values {
		streams = append(streams, value.Stream)
	}
	return streams
}

func TestAnyNodeAnswersForAnySite(t *testing.T) {
	f := newFleet(t)
	for _, node := range f.Nodes {
		ctx, stub := node.NewStub(apitest.ControlToken)
		values, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{"*/*/exact"}})
		expect.NoError(t, err)
		expect.Equal(t, "streams", listStreams(values.Values), []string{"fenmark/wtg1/exact", "holm/wtg1/exact"})
		_, err = stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{"*/*/exakt"}})
		apitest.ExpectError(t, err, connect.CodeNotFound, "no stream of any site")

		sum, err := stub.GetAggregate(ctx, &apiv1.GetAggregateRequest{Streams: []string{"*/*/exact"}})
		expect.NoError(t, err)
		expect.Equal(t, "sum, bound, mean and maximum", []float64{
			sum.Sum.Value, sum.Sum.Bound, sum.Mean.Value, sum.Maximum.Value,
		}, []float64{3, 0, 1.5, 2})

		var series []string
		for request := (&apiv1.GetHistoryRequest{
			Streams: []string{"*/*/exact"}, From: timestamppb.New(time.Now().Add(-time.Hour)),
		}); ; {
			page, err := stub.GetHistory(ctx, request)
			expect.NoError(t, err)
			series = append(series, page.Series[0].Stream)
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				break
			}
		}
		expect.Equal(t, "series", series, []string{"fenmark/wtg1/exact", "holm/wtg1/exact"})

		reader, total := f.NewClient(apitest.ControlToken, node.URL), 0.0
		f.Advance(time.Millisecond)
		expect.NoError(t,
			reader.ReadHistory(ctx, client.Query{
				Patterns: []string{"*/*/exact"}, From: time.Now().Add(-time.Hour),
			}, func(series *client.Series) error {
				for _, sample := range series.Samples {
					total += sample.Number.Float()
				}
				return nil
			}))
		expect.Equal(t, "total of history", total, 3)
		_, err = reader.AddGuard(t.Context(), 5, "holm/*/speed")
		expect.NoError(t, err)
		_, err = reader.AddGuard(t.Context(), 5, "*/*/speed")
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, "one site per request")
	}
}

func TestMisspelledPatternOverSeveralSitesIsAnError(t *testing.T) {
	f := newFleet(t)
	f.AddDevice("holm", "mast1").Write(readings{"exact": 3.0})
	f.Advance(time.Millisecond)
	from := time.Now().Add(-time.Hour)
	for _, node := range f.Nodes {
		ctx, stub := node.NewStub(apitest.ReadToken)
		reader := f.NewClient(apitest.ReadToken, node.URL)
		readHistory := func(patterns ...string) error {
			return reader.ReadHistory(ctx, client.Query{Patterns: patterns, From: from}, func(*client.Series) error {
				return nil
			})
		}
		expect.NoError(t, readHistory("*/mast1/exact")) // Only one of the sites has this device.
		for _, patterns := range [][]string{{"*/*/exakt"}, {"*/*/exact", "*/wtg2/*"}} {
			_, pageErr := stub.GetHistory(ctx, &apiv1.GetHistoryRequest{Streams: patterns, From: timestamppb.New(from)})
			for _, err := range []error{
				pageErr, readHistory(patterns...), reader.NewSubscription(patterns...).Run(ctx, nil),
			} {
				apitest.ExpectError(t, err, connect.CodeNotFound,
					patterns[len(patterns)-1]+`" matches no stream of any site`)
			}
		}
		apitest.ExpectError(t, reader.WatchCondition(ctx, "*/*/exakt > 1", nil), connect.CodeNotFound,
			"no stream of any site")
	}
}

func TestP4HoldsThroughForwarding(t *testing.T) {
	f := newFleet(t)
	reader := f.NewClient(apitest.ReadToken, f.Nodes[3].URL)
	for _, modes := range [][2]apitest.Mode{{apitest.Isolated, apitest.Lagging}, {apitest.Lagging, apitest.Frozen}} {
		f.Nodes[1].SetMode("holm", modes[0])
		f.Nodes[2].SetMode("holm", modes[1])
		timeMs := f.devices["holm"].Write(readings{"exact": 3.0})
		values, err := reader.GetValues(t.Context(), "holm/wtg1/exact")
		expect.NoError(t, err)
		expect.Equal(t, "as-of time", values[0].AsOf.UnixMilli(), timeMs)
	}
}

func (f fleet) setHolmMode(mode apitest.Mode) {
	f.Nodes[1].SetMode("holm", mode)
	f.Nodes[2].SetMode("holm", mode)
}

func TestUnavailableSiteIsNamedBesideTheOthers(t *testing.T) {
	f := newFleet(t)
	f.setHolmMode(apitest.Isolated)
	for _, node := range f.Nodes {
		reader := f.NewClient(apitest.ReadToken, node.URL)
		values, err := reader.GetValues(t.Context(), "*/*/exact")
		partial, isPartial := errors.AsType[*client.PartialError](err)
		if !isPartial || partial.Sites[0].Site != "holm" || len(values) != 1 {
			t.Errorf("got %d values and error %v, expected one value and holm unavailable", len(values), err)
		}
		aggregate, _ := reader.GetAggregate(t.Context(), "*/*/exact")
		expect.Equal(t, "stale flag of a partial aggregate", aggregate.Stale, true)
		_, err = reader.GetValues(t.Context(), "holm/*/*")
		apitest.ExpectError(t, err, connect.CodeUnavailable, "no quorum")
	}
}

func TestSubscriptionSpansSitesAndOutlivesAnOutageOfOne(t *testing.T) {
	f := newFleet(t)
	ctx, stub := f.Nodes[0].NewStub(apitest.ReadToken)
	stream, err := stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/exact"}})
	expect.NoError(t, err)
	received := map[string][]float64{}
	elapsedUs := int64(0)
	isOutageReported := false
	waitUntil := func(isDone func() bool) {
		receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool {
			progress := message.Progress
			for _, value := range message.Values {
				received[progress.Site] = append(received[progress.Site], value.GetValue())
			}
			if progress.Unavailable != "" {
				isOutageReported = true
			} else if progress.Site == "holm" {
				if progress.ElapsedUs < elapsedUs {
					t.Errorf("elapsed_us fell from %d to %d", elapsedUs, progress.ElapsedUs)
				}
				elapsedUs = progress.ElapsedUs
			}
			return isDone()
		})
	}
	waitUntil(func() bool { return len(received) == 2 })
	f.setHolmMode(apitest.Frozen)
	f.devices["holm"].Write(readings{"exact": 20.0})
	f.devices[site].Write(readings{"exact": 10.0})
	waitUntil(func() bool { return isOutageReported && len(received[site]) == 2 })
	f.devices["holm"].Write(readings{"exact": 21.0})
	f.setHolmMode(apitest.Healthy)
	waitUntil(func() bool { return len(received["holm"]) >= 3 })
	expect.Equal(t, "samples", received, map[string][]float64{site: {1, 10}, "holm": {2, 20, 21}})
}

func TestNodeWithASlowDiskForwardsReads(t *testing.T) {
	f := newFleet(t)
	from := time.UnixMilli(f.NowMs()).Add(-time.Minute)
	f.Nodes[0].SetMode(site, apitest.SlowDisk)
	f.devices[site].Write(readings{"exact": 5.0})
	streams := []string{site + "/wtg1/exact"}
	ctx, stub := f.Nodes[0].NewStub(apitest.ReadToken)

	values, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: streams})
	expect.NoError(t, err)
	expect.Equal(t, "value", values.Values[0].GetValue(), 5)

	history, err := stub.StreamHistory(ctx, &apiv1.StreamHistoryRequest{Streams: streams, From: timestamppb.New(from)})
	expect.NoError(t, err)
	expect.Equal(t, "history has a message", history.Receive(), true)
	expect.Equal(t, "sample count", len(history.Msg().Chunks[0].Values), 2)
	expect.NoError(t, history.Close())

	subscription, err := stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: streams})
	expect.NoError(t, err)
	expect.Equal(t, "subscription has a message", subscription.Receive(), true)
	expect.Equal(t, "value in the snapshot", subscription.Msg().Values[0].GetValue(), 5)
	expect.NoError(t, subscription.Close())
}
