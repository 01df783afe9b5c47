package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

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
