package failover

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	// probeCount probes are sent to each node in turn. The first opens the connection, and the fastest counts.
	probeCount   = 4
	probeTimeout = 1500 * time.Millisecond
	// nearerMargin is by how much a node must be nearer than the preferred one. Nodes on one LAN differ less.
	nearerMargin = 10 * time.Millisecond
)

// RoundTrips holds the measured round trips to a client's nodes. The zero value has none, as has a nil pointer.
type RoundTrips struct {
	table atomic.Pointer[roundTripTable]
}

// roundTripTable is the immutable result of one measurement. It omits the nodes that did not answer.
type roundTripTable struct {
	byURL   map[string]time.Duration
	longest time.Duration
}

// Measure replaces the round trips with those to urls.
func (r *RoundTrips) Measure(ctx context.Context, transport connect.HTTPClient, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	roundTrips := make([]time.Duration, len(urls))
	var group sync.WaitGroup
	for index, url := range urls {
		group.Go(func() { roundTrips[index] = measureRoundTrip(ctx, transport, url) })
	}
	group.Wait()
	table := &roundTripTable{byURL: map[string]time.Duration{}}
	for index, roundTrip := range roundTrips {
		if roundTrip > 0 {
			table.byURL[urls[index]], table.longest = roundTrip, max(table.longest, roundTrip)
		}
	}
	r.table.Store(table)
}

// measureRoundTrip returns 0 unless the node answers on an open connection.
func measureRoundTrip(ctx context.Context, transport connect.HTTPClient, url string) (shortest time.Duration) {
	for attempt := range probeCount {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(url, "/")+"/healthz", nil)
		if err != nil {
			break
		}
		sentAt := time.Now()
		response, err := transport.Do(request)
		if err != nil {
			break
		}
		elapsed := time.Since(sentAt)
		_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // The connection is reused only after the body's end.
		_ = response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return 0
		}
		if attempt == 1 || attempt > 1 && elapsed < shortest {
			shortest = elapsed
		}
	}
	return shortest
}

func (r *RoundTrips) getTable() *roundTripTable {
	if r == nil {
		return nil
	}
	return r.table.Load()
}

// GetLongestRoundTrip returns the longest round trip to any node, which also estimates those between the nodes.
func (p *Pool) GetLongestRoundTrip() time.Duration {
	if table := p.RoundTrips.getTable(); table != nil {
		return table.longest
	}
	return 0
}

// getPreferred returns the node to try first. Each new measurement moves it to the nearest one.
func (p *Pool) getPreferred() int {
	table, preferred := p.RoundTrips.getTable(), int(p.preferred.Load())
	if p.appliedTable.Load() == table || p.appliedTable.Swap(table) == table {
		return preferred
	}
	for index, url := range p.urls {
		shortest, isMeasured := table.byURL[p.urls[preferred]]
		if roundTrip, found := table.byURL[url]; found && (!isMeasured || roundTrip+nearerMargin < shortest) {
			preferred = index
		}
	}
	p.preferred.Store(int32(preferred))
	return preferred
}
