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
// than a request (journal/measurements/point-reads.md). Each queue has one request in flight. A read joins
// only a request that is not yet sent, so it presents all that its caller has seen.
type pointQueues struct {
	mutex sync.Mutex
	// byKey has an entry for each queue with a request in flight: its unsent batches, in order.
	byKey map[queueKey][]*pointBatch
}

// queueKey has either a site, or the key of a pool. The reads of all of that pool's sites then share requests that wait
// for no barrier, so that one site delays no other.
type queueKey struct{ site, pool string }

func (k queueKey) isLocalOnly() bool { return k.site == "" }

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
func (p *pointQueues) joinBatch(key queueKey, stream string) *pointBatch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batches, isInFlight := p.byKey[key]
	if !isInFlight {
		p.byKey[key] = nil
		return nil
	}
	if len(batches) == 0 || len(batches[len(batches)-1].streams) == maxBatchStreamCount {
		batches = append(batches, &pointBatch{done: make(chan struct{})})
		p.byKey[key] = batches
	}
	batch := batches[len(batches)-1]
	batch.streams = append(batch.streams, stream)
	batch.waiterCount++
	return batch
}

// leaveBatch ends a read's wait before batch is done. An unsent batch without a waiter is dropped, so
// that reads which time out during an outage neither accumulate nor delay those after it.
func (p *pointQueues) leaveBatch(key queueKey, batch *pointBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch.waiterCount--
	if batch.waiterCount > 0 {
		return
	}
	if index := slices.Index(p.byKey[key], batch); index >= 0 {
		p.byKey[key] = slices.Delete(p.byKey[key], index, index+1)
	}
}

// takeNextBatch ends the queue's request. It returns the batch that the caller must send instead, or nil.
func (p *pointQueues) takeNextBatch(key queueKey) *pointBatch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batches := p.byKey[key]
	if len(batches) == 0 {
		delete(p.byKey, key)
		return nil
	}
	p.byKey[key] = batches[1:]
	return batches[0]
}

// sendBatches sends batch and its successors. No caller's context applies, because others share the request.
func (c *Client) sendBatches(key queueKey, batch *pointBatch) {
	for ; batch != nil; batch = c.pointQueues.takeNextBatch(key) {
		slices.Sort(batch.streams)
		values, err := c.requestValues(context.Background(), slices.Compact(batch.streams), key.isLocalOnly())
		batch.values, batch.err = make(map[string]*Value, len(values)), err
		for index := range values {
			batch.values[values[index].Stream] = &values[index]
		}
		close(batch.done)
	}
}

// readPoint is GetValues for one stream of site.
func (c *Client) readPoint(ctx context.Context, site, stream string) ([]Value, error) {
	if !c.options.Linearizable && c.session.ExpectsLocalRead(site) {
		values, err := c.readInQueue(ctx, queueKey{pool: c.findPool([]string{stream}).GetKey()}, stream)
		if len(values) > 0 || err != nil {
			return values, err
		}
	}
	values, err := c.readInQueue(ctx, queueKey{site: site}, stream)
	if len(values) > 0 || err != nil {
		return values, err
	}
	return c.requestValues(ctx, []string{stream}, false)
}

// readInQueue returns neither a value nor an error if a shared reply lacks stream, or has an error that can be another
// stream's.
func (c *Client) readInQueue(ctx context.Context, key queueKey, stream string) ([]Value, error) {
	batch := c.pointQueues.joinBatch(key, stream)
	if batch == nil {
		defer func() {
			if next := c.pointQueues.takeNextBatch(key); next != nil {
				go c.sendBatches(key, next)
			}
		}()
		return c.requestValues(ctx, []string{stream}, key.isLocalOnly())
	}
	waitCtx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	select {
	case <-batch.done:
	case <-waitCtx.Done():
		c.pointQueues.leaveBatch(key, batch)
		return nil, cmp.Or[error](ctx.Err(),
			connect.NewError(connect.CodeUnavailable, fmt.Errorf("no node answered within %v", c.options.Timeout)))
	}
	if value := batch.values[stream]; value != nil {
		return []Value{*value}, nil
	}
	if failover.IsUnavailable(batch.err) {
		return nil, batch.err
	}
	return nil, nil
}
