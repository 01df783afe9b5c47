package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// heldRead is a client with one point read in flight, whose reply a proxy holds until release.
type heldRead struct {
	*apitest.Cluster
	t            *testing.T
	device       *apitest.Device
	reader       *client.Client
	requestCount atomic.Int64
	release      func()
	first        <-chan string
	cancelFirst  context.CancelFunc
}

func startHeldRead(t *testing.T) *heldRead {
	h := &heldRead{Cluster: apitest.New(t), t: t}
	h.device = h.AddDevice(site, "wtg1")
	h.device.Write(readings{"exact": 1.0, "code": int64(7)})
	next, isHeld := httputil.NewSingleHostReverseProxy(expect.Must(url.Parse(h.Nodes[0].URL))), make(chan struct{})
	releaseCtx, release := context.WithCancel(t.Context())
	next.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	next.ModifyResponse = func(*http.Response) error {
		if h.requestCount.Add(1) == 1 {
			close(isHeld)
			<-releaseCtx.Done()
		}
		return nil
	}
	proxy := httptest.NewServer(next)
	t.Cleanup(proxy.Close)
	ctx, cancel := context.WithCancel(t.Context())
	h.reader = h.NewClient(apitest.ReadToken, proxy.URL)
	h.release = release
	h.cancelFirst = cancel
	h.first = h.startRead(ctx, "exact")
	<-isHeld
	return h
}

// startRead returns a channel that receives the read's number, or its error's code.
func (h *heldRead) startRead(ctx context.Context, channel string) <-chan string {
	result := make(chan string, 1)
	go func() {
		values, err := h.reader.GetValues(ctx, "fenmark/wtg1/"+channel)
		switch {
		case ctx.Err() != nil:
			result <- fmt.Sprint(err)
		case err != nil:
			result <- connect.CodeOf(err).String()
		default:
			result <- values[0].Number.Format(values[0].Kind)
		}
	}()
	return result
}

func (h *heldRead) waitForQueue(expectedCount int) {
	expect.WaitUntil(h.t, func() bool { return h.reader.CountQueuedReads(site) == expectedCount },
		func() string {
			return fmt.Sprint(h.reader.CountQueuedReads(site), " reads are queued, expected ", expectedCount)
		})
}

func TestP4SharedRequestIsSentAfterEachOfItsReadsBegan(t *testing.T) {
	h := startHeldRead(t)
	h.device.Write(readings{"exact": 2.0})
	var results []<-chan string
	for index := range 1001 {
		results = append(results, h.startRead(t.Context(), []string{"exact", "code"}[index%2]))
	}
	h.waitForQueue(len(results))
	h.release()
	expect.Equal(t, "value of the first read", <-h.first, "1")
	for index, result := range results {
		expect.Equal(t, "value of a later read", <-result, []string{"2", "7"}[index%2])
	}
	expect.Equal(t, "request count", h.requestCount.Load(), 3)
}

func TestFailureOfOneReadDoesNotFailOthersInItsBatch(t *testing.T) {
	h := startHeldRead(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := h.startRead(ctx, "code")
	misspelled := h.startRead(t.Context(), "exakt")
	valid := h.startRead(t.Context(), "code")
	h.waitForQueue(3)
	cancel()
	expect.Equal(t, "result of the cancelled read", <-cancelled, "context canceled")
	h.cancelFirst()
	expect.Equal(t, "results", []string{<-h.first, <-misspelled, <-valid},
		[]string{"context canceled", "not_found", "7"})
}

func TestUnavailableSiteFailsASharedRequestOnce(t *testing.T) {
	h := startHeldRead(t)
	first, second := h.startRead(t.Context(), "code"), h.startRead(t.Context(), "exact")
	h.waitForQueue(2)
	h.Nodes[0].SetMode(site, apitest.Isolated)
	h.release()
	expect.Equal(t, "results", []string{<-first, <-second}, []string{"unavailable", "unavailable"})
	expect.Equal(t, "request count", h.requestCount.Load(), 2)
}

func TestCancelledReadsLeaveTheQueue(t *testing.T) {
	h := startHeldRead(t)
	ctx, cancel := context.WithCancel(t.Context())
	var cancelled []<-chan string
	for range 2000 {
		cancelled = append(cancelled, h.startRead(ctx, "exact"))
	}
	h.waitForQueue(len(cancelled))
	remaining := h.startRead(t.Context(), "code")
	h.waitForQueue(len(cancelled) + 1)
	cancel()
	for _, result := range cancelled {
		expect.Equal(t, "result of a cancelled read", <-result, "context canceled")
	}
	expect.Equal(t, "queued read count", h.reader.CountQueuedReads(site), 1)
	h.release()
	expect.Equal(t, "results", []string{<-h.first, <-remaining}, []string{"1", "7"})
	expect.Equal(t, "request count", h.requestCount.Load(), 2)
}
