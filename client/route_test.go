package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startCountingProxy returns the URL of a proxy to node, and its count of calls other than ListSites.
func startCountingProxy(t *testing.T, node *apitest.Node) (string, *atomic.Int64) {
	var callCount atomic.Int64
	next := httputil.NewSingleHostReverseProxy(expect.Must(url.Parse(node.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The client also measures each node's round trip in the background.
		if strings.Contains(r.URL.Path, "TwinService") && path.Base(r.URL.Path) != "ListSites" {
			callCount.Add(1)
		}
		next.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, &callCount
}

func getError[Result any](_ Result, err error) error { return err }

func TestSingleSiteCallsGoToTheSitesOwnNodes(t *testing.T) {
	c := apitest.NewFleet(t, 3, map[string][]int{site: {0}, "holm": {1, 2}})
	for _, name := range []string{site, "holm"} {
		c.AddDevice(name, "wtg1").Write(readings{"speed": 1.0})
	}
	proxyURL, callCount := startCountingProxy(t, c.Nodes[0])
	reader, ctx := c.NewClient(apitest.ControlToken, proxyURL, c.Nodes[1].URL, c.Nodes[2].URL), t.Context()
	expect.WaitUntil(t, func() bool {
		callCount.Store(0)
		expect.NoError(t, getError(reader.GetValues(ctx, "holm/wtg1/speed")))
		return callCount.Load() == 0
	}, func() string { return "reads still go to the node without a replica" })

	query := client.Query{Patterns: []string{"holm/*/speed"}, From: time.Now().Add(-time.Minute)}
	expect.NoError(t,
		getError(reader.GetValues(ctx, "holm/wtg1/speed", "holm/*/power")),
		getError(reader.GetAggregate(ctx, "holm/*/speed")),
		getError(reader.EvaluateCondition(ctx, " holm/*/speed > 1")),
		getError(reader.GetWindows(ctx, query, time.Minute)),
		getError(reader.GetStatus(ctx, "holm")), getError(reader.GetOverview(ctx, "holm")),
		getError(reader.ListLeases(ctx, "holm")),
		getError(reader.AddGuard(ctx, 2, "holm/wtg1/speed")), getError(reader.ListGuards(ctx, "holm/*/*")),
		reader.ReadAnnouncements(ctx, query, func(*apiv1.Announcement) error { return nil }))
	expect.Equal(t, "calls at the node without a replica", callCount.Load(), 0)

	c.Nodes[1].Stop()
	values, err := reader.GetValues(ctx, "holm/wtg1/speed", "fenmark/wtg1/speed")
	expect.NoError(t, err, getError(reader.GetValues(ctx, "holm/wtg1/speed")))
	expect.Equal(t, "values of two sites", len(values), 2)
}

func TestSubscriptionTurnsToOtherNodesWhenItsSitesHostsAreUnreachable(t *testing.T) {
	c := apitest.NewFleet(t, 4, map[string][]int{site: {0, 1, 2}})
	c.AddDevice(site, "wtg1").Write(readings{"speed": 1.0})
	// Of the client's nodes only the one without a replica runs, as after the replacement of the others.
	reader := c.NewClient(apitest.ReadToken, c.Nodes[0].URL, c.Nodes[1].URL, c.Nodes[3].URL)
	c.Nodes[0].Stop()
	c.Nodes[1].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	errReceived := errors.New("received a row")
	err := reader.NewSubscription(site+"/*/*").Run(ctx, func(update *client.Update) error {
		if len(update.Rows) > 0 {
			return errReceived
		}
		return nil
	})
	expect.Equal(t, "whether a row arrived", errors.Is(err, errReceived), true)
}

func TestWildcardIncludesASiteThatAnIsolatedNodeDoesNotList(t *testing.T) {
	c := apitest.NewFleet(t, 3, map[string][]int{site: {0, 1, 2}, "holm": {0, 1, 2}})
	query := client.Query{Patterns: []string{"*/*/speed"}, From: time.UnixMilli(c.NowMs())}
	for _, name := range []string{site, "holm"} {
		c.AddDevice(name, "wtg1").Write(readings{"speed": 1.0})
		c.Nodes[0].SetMode(name, apitest.Isolated)
	}
	c.Advance(time.Millisecond)
	outdatedTokens := apitest.ListTokens()
	outdatedTokens[0].Sites = []string{site}
	c.Nodes[0].Server.SetAccounts(outdatedTokens, nil)
	sampleCounts := map[string]int{}
	expect.NoError(t, c.NewClient(apitest.ReadToken).ReadHistory(t.Context(), query, func(series *client.Series) error {
		sampleCounts[series.Site] += len(series.Samples)
		return nil
	}))
	expect.Equal(t, "samples by site", sampleCounts, map[string]int{site: 1, "holm": 1})
}

func TestWildcardFollowsTheNodeWithTheLatestRevision(t *testing.T) {
	for _, test := range []struct {
		// Only the first node lists holm.
		revisions []uint64
		expected  map[string]int
	}{
		{[]uint64{1, 2, 2}, map[string]int{site: 1}},
		{[]uint64{2, 1, 1}, map[string]int{site: 1, "holm": 1}},
		{[]uint64{0, 1, 1}, map[string]int{site: 1, "holm": 1}},
	} {
		c := apitest.NewFleet(t, 3, map[string][]int{site: {0, 1, 2}, "holm": {0, 1, 2}})
		query := client.Query{Patterns: []string{"*/*/speed"}, From: time.UnixMilli(c.NowMs())}
		for _, name := range []string{site, "holm"} {
			c.AddDevice(name, "wtg1").Write(readings{"speed": 1.0})
		}
		c.Advance(time.Millisecond)
		narrowedTokens := apitest.ListTokens()
		narrowedTokens[0].Sites = []string{site}
		for index, node := range c.Nodes {
			if node.Server.SetRevision(test.revisions[index]); index > 0 {
				node.Server.SetAccounts(narrowedTokens, nil)
			}
		}
		sampleCounts := map[string]int{}
		err := c.NewClient(apitest.ReadToken).ReadHistory(t.Context(), query, func(series *client.Series) error {
			sampleCounts[series.Site] += len(series.Samples)
			return nil
		})
		expect.NoError(t, err)
		expect.Equal(t, fmt.Sprint("samples with the revisions ", test.revisions), sampleCounts, test.expected)
	}
}

func TestExportIncludesASiteThatOnlyTheLastNodeToAnswerLists(t *testing.T) {
	c := apitest.NewFleet(t, 3, map[string][]int{site: {0, 1, 2}, "holm": {0, 1, 2}})
	query := client.Query{Patterns: []string{"*/*/speed"}, From: time.UnixMilli(c.NowMs())}
	for _, name := range []string{site, "holm"} {
		c.AddDevice(name, "wtg1").Write(readings{"speed": 1.0})
	}
	c.Advance(time.Millisecond)
	outdatedTokens := apitest.ListTokens()
	outdatedTokens[0].Sites = []string{site}
	c.Nodes[0].Server.SetAccounts(outdatedTokens, nil)
	c.Nodes[1].Server.SetAccounts(outdatedTokens, nil)
	distantURL := startDelayProxy(t, c.Nodes[2].URL)
	reader, sites := c.NewClient(apitest.ReadToken, c.Nodes[0].URL, c.Nodes[1].URL, distantURL), map[string]bool{}
	err := reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
		sites[series.Site] = true
		return nil
	})
	expect.Equal(t, "the export is complete, or fails", err != nil || len(sites) == 2, true)
}

// startDelayProxy returns a URL whose connections reach the node at url after 100 ms.
func startDelayProxy(t *testing.T, url string) string {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer func() { _ = connection.Close() }()
				time.Sleep(100 * time.Millisecond)
				if node, err := net.Dial("tcp", strings.TrimPrefix(url, "http://")); err == nil {
					go func() { _, _ = io.Copy(node, connection); _ = node.Close() }()
					_, _ = io.Copy(connection, node)
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestEachSiteNameSelectsOnlyItsOwnHistory(t *testing.T) {
	names := []string{"plant", "plant 2", "plant ", "plant,2", "Rødsand", "100%25"}
	hosts, expected := map[string][]int{}, map[string]float64{}
	for _, name := range names {
		hosts[name] = []int{1}
	}
	c := apitest.NewFleet(t, 2, hosts)
	query := client.Query{Patterns: []string{"*/*/exact"}, From: time.UnixMilli(c.NowMs())}
	for index, name := range names {
		expected[name] = float64(index)
		c.AddDevice(name, "wtg1").Write(readings{"exact": expected[name]})
	}
	c.Advance(time.Millisecond)
	// The first node forwards each request.
	for _, node := range c.Nodes {
		numbers := map[string]float64{}
		reader := c.NewClient(apitest.ReadToken, node.URL)
		err := reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
			for _, sample := range series.Samples {
				numbers[series.Site] = sample.Number.Float()
			}
			return nil
		})
		expect.NoError(t, err)
		expect.Equal(t, "numbers by site", numbers, expected)
	}
}

func TestWildcardWithoutASiteStopsTheDiscoveryOfNoOther(t *testing.T) {
	patterns := expect.Must(pattern.ParseList([]string{"removed*/*/speed", "*/*/speed"}))
	sites, err := apitest.New(t).NewClient(apitest.ReadToken).ListRoutedSites(t.Context(), patterns)
	apitest.ExpectError(t, err, connect.CodeNotFound, "removed*")
	expect.Equal(t, "sites", sites, []string{site})
}
