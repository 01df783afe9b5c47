package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/protocol/failover"
)

// maxBatchStreamCount keeps a shared request among a node's small reads.
const maxBatchStreamCount = 1000

// pointQueues coalesces concurrent reads of single streams, because a stream costs a node far less
// than a request (journal/measurements/point-reads.md). Each site has one request in flight. A read joins only
// a request that is not yet sent, so it presents all that its caller has seen.
type pointQueues struct {
	mutex sync.Mutex
	// bySite has an entry for each site with a request in flight: its unsent batches, in order.
	bySite map[string][]*pointBatch
}

type pointBatch struct {
	streams []string
	// waiterCount is the number of reads that have joined and not left. pointQueues.mutex guards it.
	waiterCount int
	// values and err are valid once done is closed.
	done   chan struct{}
	values map[string]*Value
	err    error
}

// joinBatch returns the batch that will read stream, or nil if the caller must send its own request
// and then call takeNextBatch.
func (p *pointQueues) joinBatch(site, stream string) *pointBatch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batches, isInFlight := p.bySite[site]
	if !isInFlight {
		p.bySite[site] = nil
		return nil
	}
	if len(batches) == 0 || len(batches[len(batches)-1].streams) == maxBatchStreamCount {
		batches = append(batches, &pointBatch{done: make(chan struct{})})
		p.bySite[site] = batches
	}
	batch := batches[len(batches)-1]
	batch.streams = append(batch.streams, stream)
	batch.waiterCount++
	return batch
}

// leaveBatch ends a read's wait before batch is done. An unsent batch without a waiter is dropped, so
// that reads which time out during an outage neither accumulate nor delay those after it.
func (p *pointQueues) leaveBatch(site string, batch *pointBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch.waiterCount--
	if batch.waiterCount > 0 {
		return
	}
	if index := slices.Index(p.bySite[site], batch); index >= 0 {
		p.bySite[site] = slices.Delete(p.bySite[site], index, index+1)
	}
}

// takeNextBatch ends site's request. It returns the batch that the caller must send instead, or nil.
func (p *pointQueues) takeNextBatch(site string) *pointBatch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batches := p.bySite[site]
	if len(batches) == 0 {
		delete(p.bySite, site)
		return nil
	}
	p.bySite[site] = batches[1:]
	return batches[0]
}

// sendBatches sends batch and its successors. No caller's context applies, because others share the request.
func (c *Client) sendBatches(site string, batch *pointBatch) {
	for ; batch != nil; batch = c.pointQueues.takeNextBatch(site) {
		values, err := c.requestValues(context.Background(), batch.streams)
		batch.values, batch.err = make(map[string]*Value, len(values)), err
		for index := range values {
			batch.values[values[index].Stream] = &values[index]
		}
		close(batch.done)
	}
}

// readPoint is GetValues for one stream of site.
func (c *Client) readPoint(ctx context.Context, site, stream string) ([]Value, error) {
	batch := c.pointQueues.joinBatch(site, stream)
	if batch == nil {
		defer func() {
			if next := c.pointQueues.takeNextBatch(site); next != nil {
				go c.sendBatches(site, next)
			}
		}()
		return c.requestValues(ctx, []string{stream})
	}
	waitCtx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	select {
	case <-batch.done:
	case <-waitCtx.Done():
		c.pointQueues.leaveBatch(site, batch)
		return nil, cmp.Or[error](ctx.Err(),
			connect.NewError(connect.CodeUnavailable, fmt.Errorf("no node answered within %v", c.options.Timeout)))
	}
	if value := batch.values[stream]; value != nil {
		return []Value{*value}, nil
	}
	if failover.IsUnavailable(batch.err) {
		return nil, batch.err
	}
	// The error can be another stream's.
	return c.requestValues(ctx, []string{stream})
}
