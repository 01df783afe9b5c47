package failover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	retryDelay = 50 * time.Millisecond
	// maxTimeoutDoublings limits the growth of the silence timeout.
	maxTimeoutDoublings = 4
)

// StreamMethod is a server-streaming method of Stub, such as Stub.Subscribe.
type StreamMethod[Request, Message any] func(
	Stub, context.Context, *Request,
) (*connect.ServerStreamForClient[Message], error)

// Follower carries one logical stream from node to node. It is not safe for concurrent use.
type Follower[Request, Message any] struct {
	Pool   *Pool
	Method StreamMethod[Request, Message]
	// Timeout is the silence after which the stream is abandoned. It doubles each time that every
	// node has exceeded it, so that a slow network or an overloaded cluster still makes progress.
	Timeout time.Duration
	// HasGap, if set, reports whether a message skips data. A stream that starts with such a message is
	// first tried on the other nodes, because one that has restarted holds less than they do.
	HasGap func(*Message) bool

	// failureCount and timeoutCount count attempts since the last message.
	failureCount, timeoutCount int
	// searchCount counts the attempts since the node at searchStart offered a gap, that one included.
	// It is 0 outside such a search.
	searchStart, searchCount int
}

// HasTriedAll reports whether every node has failed since the last message.
func (f *Follower[Request, Message]) HasTriedAll() bool { return f.failureCount >= len(f.Pool.stubs) }

// Receive opens the stream on the preferred node and passes its messages to handle, until the
// stream ends or handle fails. After an unavailable error the next call uses the next node.
func (f *Follower[Request, Message]) Receive(ctx context.Context, request *Request, handle func(*Message) error) error {
	nodeCount := len(f.Pool.stubs)
	if f.failureCount > 0 && f.failureCount%nodeCount == 0 {
		if err := WaitToRetry(ctx); err != nil {
			return err
		}
	}
	if f.searchCount == 0 {
		f.searchStart = f.Pool.getPreferred()
	}
	// Other streams change the preferred node, so a search keeps its own order.
	index := (f.searchStart + f.searchCount) % nodeCount
	timeout := f.Timeout << min(f.timeoutCount/nodeCount, maxTimeoutDoublings)
	streamCtx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(timeout+StartRoundTripCount*f.Pool.GetLongestRoundTrip(), cancel)
	defer watchdog.Stop()
	defer cancel()

	stream, err := f.Method(f.Pool.stubs[index], streamCtx, request)
	if err == nil {
		// Close reads to the end of the stream unless the request is cancelled first.
		defer func() { cancel(); _ = stream.Close() }()
		for isFirst := true; stream.Receive(); isFirst = false {
			watchdog.Stop()
			f.failureCount, f.timeoutCount = 0, 0
			if isFirst && f.searchCount < nodeCount-1 && f.HasGap != nil && f.HasGap(stream.Msg()) {
				f.searchCount++
				return f.Pool.classifyError(index, errors.New("the node does not hold the cursor's position"))
			}
			f.searchCount = 0
			if err := handle(stream.Msg()); err != nil {
				return err
			}
			watchdog.Reset(timeout + answerRoundTripCount*f.Pool.GetLongestRoundTrip())
		}
		err = stream.Err()
	}
	waitForReportedDeadline(ctx, err)
	switch {
	case err == nil || ctx.Err() != nil:
		return ctx.Err()
	case streamCtx.Err() != nil:
		f.timeoutCount++
		err = fmt.Errorf("no message for %v", timeout)
	}
	if err = f.Pool.classifyError(index, err); IsUnavailable(err) {
		f.failureCount++
		if f.searchCount > 0 {
			f.searchCount++
		}
		f.Pool.preferred.CompareAndSwap(int32(index), int32((index+1)%nodeCount))
	}
	return err
}

// WaitToRetry pauses between rounds of failed attempts. It returns ctx's error if ctx ends first.
func WaitToRetry(ctx context.Context) error {
	clock.Sleep(ctx, retryDelay)
	return ctx.Err()
}
