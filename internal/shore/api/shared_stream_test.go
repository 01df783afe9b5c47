package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const sharedSiteCount = 30

func getSharedSite(index int) string { return fmt.Sprintf("site%02d", index) }

// newSharedFleet returns sites whose one stream has the value 0.
func newSharedFleet(t *testing.T, overrides ...func(int, *api.Options)) fleet {
	hosts := map[string][]int{}
	for index := range sharedSiteCount {
		hosts[getSharedSite(index)] = []int{0, 1, 2}
	}
	f := fleet{apitest.NewFleet(t, 3, hosts, overrides...), map[string]*apitest.Device{}}
	for name := range hosts {
		f.devices[name] = f.AddDevice(name, "wtg1", schema.Channel{Name: "a"})
	}
	f.writeAll(0)
	return f
}

func (f fleet) writeAll(number float64) {
	f.Advance(time.Millisecond)
	for _, device := range f.devices {
		device.Write(readings{"a": number})
	}
	f.AdvanceWithoutEntry(0) // No idle replica then needs a barrier.
}

// fleetLog records what a subscription delivers of each site: its numbers, and its outages' codes.
type fleetLog struct {
	t      *testing.T
	mutex  sync.Mutex
	bySite map[string]string
}

func subscribeToFleet(t *testing.T, f fleet) *fleetLog { return subscribeToPatterns(t, f, "*/*/a") }

func subscribeToPatterns(t *testing.T, f fleet, patterns ...string) *fleetLog {
	log, done := &fleetLog{t: t, bySite: map[string]string{}}, make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	subscription := f.NewClient(apitest.ReadToken).NewSubscription(patterns...)
	go func() {
		done <- subscription.Run(ctx, func(update *client.Update) error {
			log.mutex.Lock()
			defer log.mutex.Unlock()
			if update.Unavailable != nil {
				log.bySite[update.Site] += connect.CodeOf(update.Unavailable).String() + " "
			}
			for _, row := range update.Rows {
				log.bySite[update.Site] += fmt.Sprint(new(row.GetValue(0)).GetFloat(), " ")
			}
			return nil
		})
	}()
	t.Cleanup(func() { cancel(); _ = expect.Receive(t, done) })
	return log
}

// waitForSites waits until each site's log is expected, or that in exceptions.
func (l *fleetLog) waitForSites(expected string, exceptions map[string]string) {
	l.t.Helper()
	var difference string
	expect.WaitUntil(l.t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for index := range sharedSiteCount {
			name := getSharedSite(index)
			own, isException := exceptions[name]
			if !isException {
				own = expected
			}
			if l.bySite[name] != own {
				difference = fmt.Sprintf("%s has %q, expected %q", name, l.bySite[name], own)
				return false
			}
		}
		return true
	}, func() string { return difference })
}

func TestOneBarrierAndOneHeartbeatServeAllSitesOfAStream(t *testing.T) {
	f := newSharedFleet(t)
	ctx, stub := f.Nodes[0].NewStub(apitest.ReadToken)
	stream := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/a"}}))
	countBySite := map[string]int{}
	for isBusy := false; !isBusy || len(countBySite) < sharedSiteCount; {
		expect.Equal(t, "has a message", stream.Receive(), true)
		site := stream.Msg().Progress.Site
		countBySite[site]++
		isBusy = isBusy || countBySite[site] == 12
	}
	busyCount := 0
	for _, count := range countBySite {
		if count > 6 {
			busyCount++
		}
	}
	expect.Equal(t, "count of sites that send heartbeats", busyCount, 1)
	if count := f.Nodes[0].BarrierCount.Load(); count > 3*sharedSiteCount {
		t.Errorf("the node passed %d barriers, expected one per site and one per heartbeat", count)
	}
	// Every site renews its cursor.
	for clear(countBySite); len(countBySite) < sharedSiteCount; countBySite[stream.Msg().Progress.Site]++ {
		expect.Equal(t, "has a message", stream.Receive(), true)
	}
}

func TestSharedStreamLosesAndRepeatsNothingThroughFaults(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToFleet(t, f)
	log.waitForSites("0 ", nil)

	// Other nodes serve the site, so that is no outage.
	f.Nodes[0].SetMode("site07", apitest.Isolated)
	f.writeAll(1)
	log.waitForSites("0 1 ", nil)

	f.Nodes[1].Stop()
	f.Nodes[0].SetMode("site07", apitest.Healthy)
	f.writeAll(2)
	log.waitForSites("0 1 2 ", nil)

	for _, node := range f.Nodes {
		node.SetMode("site08", apitest.Isolated)
	}
	f.writeAll(3)
	log.waitForSites("0 1 2 3 ", map[string]string{"site08": "0 1 2 unavailable "})
	for _, node := range f.Nodes {
		node.SetMode("site08", apitest.Healthy)
	}
	log.waitForSites("0 1 2 3 ", map[string]string{"site08": "0 1 2 unavailable 3 "})
}

func TestSharedStreamReportsARemovedSiteAndItsReturn(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToFleet(t, f)
	log.waitForSites("0 ", nil)
	f.RemoveSite("site03")
	for _, node := range f.Nodes {
		node.SetMode("site03", apitest.Isolated)
	}
	log.waitForSites("0 ", map[string]string{"site03": "0 not_found "})
	for _, node := range f.Nodes {
		node.SetMode("site03", apitest.Healthy)
	}
	f.AddRemovedSites()
	log.waitForSites("0 ", map[string]string{"site03": "0 not_found 0 "})
}

func TestStreamPicksUpANewSite(t *testing.T) {
	for token, expected := range map[string]bool{apitest.ReadToken: true, apitest.ScopedToken: false} {
		f := newFleet(t)
		f.RemoveSite("holm")
		ctx, stub := f.Nodes[1].NewStub(token)
		stream := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/exact"}}))
		expect.Equal(t, "has a message", stream.Receive(), true)
		f.AddRemovedSites()
		hasSite := false
		// 30 heartbeats take three times as long as the search for new sites.
		for count := 0; count < 30 && !hasSite && stream.Receive(); count++ {
			hasSite = stream.Msg().Progress.Site == "holm" && len(stream.Msg().Values) == 1
		}
		expect.Equal(t, "has the new site's snapshot", hasSite, expected)
	}
}

func TestReadOfAllSitesWithPositionsPassesNoBarrier(t *testing.T) {
	f := newSharedFleet(t)
	reader, node := f.NewClient(apitest.ReadToken, f.Nodes[0].URL), f.Nodes[0]
	expect.WaitUntil(t, func() bool {
		node.BarrierCount.Store(0)
		expect.Equal(t, "value count", len(expect.Must(reader.GetValues(t.Context(), "*/*/a"))), sharedSiteCount)
		return node.BarrierCount.Load() == 0
	}, func() string { return fmt.Sprint("each read passes ", node.BarrierCount.Load(), " barriers") })
	_, err := reader.GetValues(t.Context(), "*/*/a", "*/*/b")
	apitest.ExpectError(t, err, connect.CodeNotFound, "no stream of any site")
}

func TestSharedStreamOutlivesTheRemovalOfAllItsSites(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToFleet(t, f)
	log.waitForSites("0 ", nil)
	setModes := func(mode apitest.Mode) {
		for site := range f.devices {
			for _, node := range f.Nodes {
				node.SetMode(site, mode)
			}
		}
	}
	for site := range f.devices {
		f.RemoveSite(site)
	}
	setModes(apitest.Isolated)
	log.waitForSites("0 not_found ", nil)
	time.Sleep(time.Second) // The silent stream is opened again, and refused.
	setModes(apitest.Healthy)
	f.AddRemovedSites()
	log.waitForSites("0 not_found 0 ", nil)
}

func listNamedPatterns() (patterns []string) {
	for index := range sharedSiteCount {
		patterns = append(patterns, getSharedSite(index)+"/wtg1/a")
	}
	return patterns
}

func TestNamedSitesShareAStreamThatOutlivesTheRemovalOfOne(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToPatterns(t, f, listNamedPatterns()...)
	log.waitForSites("0 ", nil)
	_, metrics := sendRequest(t, "GET", f.Nodes[0].URL+"/metrics", "", "Authorization", "Bearer "+apitest.ReadToken)
	if !strings.Contains(metrics, `open_streams{method="Subscribe"} 1`+"\n") {
		t.Error("the sites do not share one stream")
	}

	f.RemoveSite("site03")
	f.Nodes[0].Stop()
	removed := map[string]string{"site03": "0 not_found "}
	log.waitForSites("0 ", removed)
	f.writeAll(1)
	log.waitForSites("0 1 ", removed)
	f.AddRemovedSites()
	log.waitForSites("0 1 ", map[string]string{"site03": "0 not_found 1 "})
}

func TestSharedStreamRefusesAMisspelledPatternOfANamedSite(t *testing.T) {
	f := newSharedFleet(t)
	// The other sites send their snapshots before a failover, and only the next node can check the pattern.
	f.Nodes[0].SetMode("site05", apitest.Isolated)
	for _, misspelled := range []string{"site05/wtg1/b", "site99/wtg1/a"} {
		ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
		err := f.NewClient(apitest.ReadToken).NewSubscription(append(listNamedPatterns(), misspelled)...).Run(ctx, nil)
		cancel()
		apitest.ExpectError(t, err, connect.CodeNotFound, misspelled[:6])
	}
}

func TestLocalOnlyReadLeavesOutTheSitesThatNeedABarrier(t *testing.T) {
	f := newSharedFleet(t)
	ctx, stub := f.Nodes[0].NewStub(apitest.ReadToken)
	request := &apiv1.GetValuesRequest{Streams: listNamedPatterns()[:4]}
	request.Positions = expect.Must(stub.GetValues(ctx, request)).Positions[1:]
	f.AdvanceWithoutEntry(time.Second / 10)
	f.Nodes[0].SetMode("site01", apitest.Frozen)
	f.Nodes[0].BarrierCount.Store(0)
	request.Streams[2], request.LocalOnly = "site02/wtg1/b", true
	response := expect.Must(stub.GetValues(ctx, request))
	expect.Equal(t, "counts of values, positions and barriers",
		[]int{len(response.Values), len(response.Positions), int(f.Nodes[0].BarrierCount.Load())}, []int{1, 1, 0})
	expect.Equal(t, "stream", response.Values[0].Stream, "site03/wtg1/a")
}

func TestConcurrentReadsOfManySitesShareRequestsAndOutlastOneSite(t *testing.T) {
	f := newSharedFleet(t)
	var requestCount atomic.Int64
	isOpen := make(chan struct{})
	var gate atomic.Pointer[chan struct{}]
	proxy := httputil.NewSingleHostReverseProxy(expect.Must(url.Parse(f.Nodes[0].URL)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if closed := gate.Load(); closed != nil {
			requestCount.Add(1)
			<-*closed
		}
		proxy.ServeHTTP(w, r)
	}))
	defer server.Close()
	reader := f.NewClient(apitest.ReadToken, server.URL)
	f.writeAll(1)
	// A client's time is ahead by its request's delay, which on a busy machine can exceed the tolerance.
	expect.WaitUntil(t, func() bool {
		f.AdvanceWithoutEntry(0)
		f.Nodes[0].BarrierCount.Store(0)
		expect.Must(reader.GetValues(t.Context(), "*/*/a"))
		return f.Nodes[0].BarrierCount.Load() == 0
	}, func() string { return "each read passes a barrier" })
	f.AdvanceWithoutEntry(time.Second / 10)
	f.Nodes[0].SetMode("site07", apitest.Isolated)

	gate.Store(&isOpen)
	var reads sync.WaitGroup
	for _, stream := range listNamedPatterns() {
		reads.Go(func() {
			values, err := reader.GetValues(t.Context(), stream)
			if stream == "site07/wtg1/a" {
				expect.Equal(t, "code", connect.CodeOf(err), connect.CodeUnavailable)
			} else if err != nil || len(values) != 1 || values[0].Stream != stream || values[0].GetFloat() != 1 {
				t.Errorf("%s has %+v and the error %v; expected the value 1", stream, values, err)
			}
		})
	}
	expect.WaitUntil(t, func() bool { return requestCount.Load() > 0 }, func() string { return "no request" })
	time.Sleep(200 * time.Millisecond) // The other reads join the next request.
	close(isOpen)
	reads.Wait()
	if count := requestCount.Load(); count > sharedSiteCount/2 {
		t.Errorf("%d reads took %d requests; expected about 3", sharedSiteCount, count)
	}
}

func TestTokenGetsNinetySubscriptionsToAllSites(t *testing.T) {
	// The sites and the memory are a tenth of 300 and of the default.
	f := newSharedFleet(t, func(_ int, options *api.Options) { options.MemoryBytes = 768 << 20 / 10 })
	ctx, stub := f.Nodes[0].NewStub(apitest.ReadToken)
	for range 90 {
		stream := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/a"}, Packed: true}))
		for hasSnapshot := map[string]bool{}; len(hasSnapshot) < sharedSiteCount; {
			if !stream.Receive() || stream.Msg().Progress.Unavailable != "" {
				t.Fatalf("the stream has %v and the error %v", stream.Msg(), stream.Err())
			}
			hasSnapshot[stream.Msg().Progress.Site] = true
		}
	}
}

func TestServingCheckOfReadySitesPassesOneBarrier(t *testing.T) {
	f := newSharedFleet(t)
	node := f.Nodes[0]
	node.BarrierCount.Store(0)
	status, _ := sendRequest(t, "GET", node.URL+"/servingz", "")
	expect.Equal(t, "status and barriers", []int{status, int(node.BarrierCount.Load())}, []int{http.StatusOK, 1})
	node.SetMode("site09", apitest.Rebuilding)
	status, _ = sendRequest(t, "GET", node.URL+"/servingz", "")
	expect.Equal(t, "status", status, http.StatusServiceUnavailable)
}

func TestSharedStreamOutlivesTheLastSiteOfAWildcard(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToPatterns(t, f, "site0*/*/a", "site1*/*/a", "site2*/*/a", "site03*/wtg1/a")
	log.waitForSites("0 ", nil)
	f.RemoveSite("site03")
	f.Nodes[0].Stop()
	removed := map[string]string{"site03": "0 not_found "}
	log.waitForSites("0 ", removed)
	f.writeAll(1)
	log.waitForSites("0 1 ", removed)
}

func TestSharedStreamReportsASiteThatLeavesTheTokensScope(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToFleet(t, f)
	log.waitForSites("0 ", nil)
	tokens := apitest.ListTokens()
	for index := range sharedSiteCount - 1 {
		tokens[0].Sites = append(tokens[0].Sites, getSharedSite(index))
	}
	for _, node := range f.Nodes {
		node.Server.SetAccounts(tokens, nil)
	}
	log.waitForSites("0 ", map[string]string{getSharedSite(sharedSiteCount - 1): "0 not_found "})
}

func TestPlainStreamMarksARemovedSiteWhenOpenAndWhenResumed(t *testing.T) {
	f := newSharedFleet(t)
	ctx, stub := f.Nodes[0].NewStub(apitest.ReadToken)
	request := &apiv1.SubscribeRequest{Streams: listNamedPatterns()[:2]}
	stream, cursors := expect.Must(stub.Subscribe(ctx, request)), map[string][]byte{}
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool {
		cursors[message.Progress.Site] = message.Progress.Cursor
		return len(cursors) == 2
	})
	f.RemoveSite("site01")
	isRemoval := func(message *apiv1.SubscribeResponse) bool {
		return message.Progress.Removed && message.Progress.Site == "site01"
	}
	receiveUntil(t, stream, isRemoval)
	request.Cursors = [][]byte{cursors["site00"], cursors["site01"]}
	receiveUntil(t, expect.Must(stub.Subscribe(ctx, request)), isRemoval)
	request.Cursors = request.Cursors[:1]
	stream = expect.Must(stub.Subscribe(ctx, request))
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool { return message.Progress.Site == "site00" })
	f.AddRemovedSites()
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool { return message.Progress.Site == "site01" })
}

func TestStreamLeavesANodeThatAloneReportsARemovedSite(t *testing.T) {
	f := newSharedFleet(t)
	log := subscribeToFleet(t, f)
	log.waitForSites("0 ", nil)
	outdatedTokens := apitest.ListTokens()
	for index := range sharedSiteCount - 1 {
		outdatedTokens[0].Sites = append(outdatedTokens[0].Sites, getSharedSite(index))
	}
	// The stream leaves the first node, and meets the second.
	f.Nodes[1].Server.SetAccounts(outdatedTokens, nil)
	f.Nodes[0].Stop()
	f.writeAll(1)
	log.waitForSites("0 1 ", nil)
}
