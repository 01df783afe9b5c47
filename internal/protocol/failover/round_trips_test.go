package failover

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// delayedTransport answers after the delay of the request's host, and refuses other hosts.
type delayedTransport map[string]time.Duration

func (d delayedTransport) Do(request *http.Request) (*http.Response, error) {
	if d[request.URL.Host] == 0 {
		return nil, errors.New("connection refused")
	}
	time.Sleep(d[request.URL.Host])
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestPoolPrefersAClearlyNearerNode(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		delays          delayedTransport
		expectedIndex   int
		expectedLongest time.Duration
	}{
		{delayedTransport{"a": 3 * ms, "b": ms, "c": ms}, 0, 3 * ms},
		{delayedTransport{"a": 60 * ms, "b": 20 * ms, "c": ms}, 2, 60 * ms},
		{delayedTransport{"b": 20 * ms, "c": 25 * ms}, 1, 25 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			urls := []string{"http://a", "http://b", "http://c"}
			pool := NewPool(nil, urls)
			pool.RoundTrips = new(RoundTrips)
			pool.RoundTrips.Measure(t.Context(), test.delays, urls)
			expect.Equal(t, "preferred node", pool.getPreferred(), test.expectedIndex)
			expect.Equal(t, "longest round trip", pool.GetLongestRoundTrip(), test.expectedLongest)
			pool.preferred.Store(1)
			expect.Equal(t, "preferred node after a failover", pool.getPreferred(), 1)
		})
	}
}
