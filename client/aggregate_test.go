package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestP2DelayedAggregateIsAged(t *testing.T) {
	const delay = 600 * time.Millisecond
	c := apitest.New(t)
	proxy := httputil.NewSingleHostReverseProxy(expect.Must(url.Parse(c.Nodes[0].URL)))
	proxy.ModifyResponse = func(*http.Response) error {
		time.Sleep(delay)
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	reader := c.NewClient(apitest.ReadToken, server.URL)
	c.AddDevice(site, "wtg1").Write(readings{"speed": 12.0})
	c.Advance(2*time.Second - delay)
	aggregate := expect.Must(reader.GetAggregate(t.Context(), "fenmark/*/speed"))
	if !aggregate.Stale || aggregate.FreshFor.AsDuration() != 0 || aggregate.MaxAge.AsDuration() < 2*time.Second {
		t.Errorf("the aggregate is %v, expected a stale one with an age of at least 2 s", aggregate)
	}
}

func TestOverviewAgesOnItsWayToTheClient(t *testing.T) {
	const delay = 20 * time.Millisecond
	server := httptest.NewServer(connect.NewUnaryHandlerSimple(twinsyncv1connect.TwinServiceGetOverviewProcedure,
		func(context.Context, *apiv1.GetOverviewRequest) (*apiv1.GetOverviewResponse, error) {
			time.Sleep(delay)
			return &apiv1.GetOverviewResponse{Devices: []*apiv1.DeviceOverview{{
				FreshFor: durationpb.New(delay), MaxAge: durationpb.New(0),
			}}}, nil
		}))
	defer server.Close()
	reader := expect.Must(client.New(client.Options{URLs: []string{server.URL}}))
	defer reader.Close()
	device := expect.Must(reader.GetOverview(t.Context(), site))[0]
	if device.FreshFor.AsDuration() != 0 || device.MaxAge.AsDuration() < delay || device.HighLag != nil {
		t.Errorf("overview is %v, expected one that has aged by %v", device, delay)
	}
}
