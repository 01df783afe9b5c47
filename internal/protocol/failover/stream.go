package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// Timeout is the silence after which the next node is tried. It doubles each time that every
	// node has exceeded it, so that a slow network or an overloaded cluster still makes progress.
	Timeout time.Duration
	// HasGap, if set, reports whether a message skips data. A stream that starts with such a message is
	// first tried on the other nodes, because one that has restarted holds less than they do.
	HasGap func(*Message) bool
	// IsHedged leaves a silent stream open until any node sends a message, since its node may only be electing a leader
	// or be slow to start. Receive can then resume an earlier call's stream and handler. Call Close at the end.
	IsHedged bool

	// failureCount and timeoutCount count attempts since the last message.
	failureCount, timeoutCount int
	// searchCount counts the attempts since a node offered a gap, that one included. It is 0 outside such a search.
	searchCount int
	// order holds the nodes in the order of their next attempts. It is nil unless the last attempt has failed.
	order []int
	// refusing holds the nodes that have ended a stream since the last message, in the order of their first failure.
	refusing []int
	// hasTimedOut means that silence has ended the last call of Receive.
	hasTimedOut bool
	// attempts holds the open streams by node. All continue after the last message that was handled.
	attempts map[int]*attempt[Message]
	events   chan streamEvent[Message]
}

// attempt is a request to the node at index.
type attempt[Message any] struct {
	index      int
	handle     func(*Message) error
	cancel     context.CancelFunc
	hasMessage bool
}

// streamEvent is a message of source. If message is nil, source has ended with err, which can be nil.
type streamEvent[Message any] struct {
	source  *attempt[Message]
	message *Message
	err     error
}

// HasTriedAll reports whether every node has failed since the last message.
func (f *Follower[Request, Message]) HasTriedAll() bool { return f.failureCount >= len(f.Pool.stubs) }

// Close ends the streams that IsHedged has left open.
func (f *Follower[Request, Message]) Close() { f.closeOtherAttempts(nil) }

func (f *Follower[Request, Message]) closeOtherAttempts(kept *attempt[Message]) {
	for _, other := range f.attempts {
		if other != kept {
			f.closeAttempt(other)
		}
	}
}

func (f *Follower[Request, Message]) closeAttempt(closed *attempt[Message]) {
	closed.cancel()
	delete(f.attempts, closed.index)
}

// openAttempts sends request to the next node, and returns that attempt. While nodes are silent, it also repeats one
// that has refused, which may have been electing a leader, and would otherwise wait for a timeout on each of them.
func (f *Follower[Request, Message]) openAttempts(
	ctx context.Context, request *Request, handle func(*Message) error,
) *attempt[Message] {
	if f.attempts == nil {
		f.attempts, f.events = map[int]*attempt[Message]{}, make(chan streamEvent[Message])
	}
	index := f.Pool.getPreferred()
	if f.order != nil {
		index = f.order[0]
	}
	next := f.openAttempt(ctx, index, request, handle)
	position := slices.IndexFunc(f.refusing, func(other int) bool { return f.attempts[other] == nil })
	if f.IsHedged && f.hasTimedOut && position >= 0 {
		f.openAttempt(ctx, f.refusing[position], request, handle)
	}
	f.hasTimedOut = false
	return next
}

// openAttempt sends request to the node at index, in place of any earlier request to it.
func (f *Follower[Request, Message]) openAttempt(
	ctx context.Context, index int, request *Request, handle func(*Message) error,
) *attempt[Message] {
	if previous := f.attempts[index]; previous != nil {
		f.closeAttempt(previous)
	}
	ctx, cancel := context.WithCancel(ctx)
	opened := &attempt[Message]{index: index, handle: handle, cancel: cancel}
	f.attempts[index] = opened
	report := func(message *Message, err error) bool {
		select {
		case f.events <- streamEvent[Message]{opened, message, err}:
			return true
		case <-ctx.Done():
			return false
		}
	}
	go func() {
		stream, err := f.Method(f.Pool.stubs[index], ctx, request)
		if err == nil {
			// Close reads to the end of the stream unless the request is cancelled first.
			defer func() { cancel(); _ = stream.Close() }()
			for stream.Receive() {
				if !report(stream.Msg(), nil) {
					return
				}
			}
			err = stream.Err()
		}
		report(nil, err)
	}()
	return opened
}

// Receive opens the stream on the preferred node and passes its messages to handle, until the
// stream ends or handle fails. After an unavailable error the next call uses the next node.
func (f *Follower[Request, Message]) Receive(ctx context.Context, request *Request, handle func(*Message) error) error {
	nodeCount := len(f.Pool.stubs)
	if f.failureCount > 0 && f.failureCount%nodeCount == 0 {
		if err := WaitToRetry(ctx); err != nil {
			return err
		}
	}
	timeout := f.Timeout << min(f.timeoutCount/nodeCount, maxTimeoutDoublings)
	watchdog := time.NewTimer(timeout + StartRoundTripCount*f.Pool.GetLongestRoundTrip())
	defer watchdog.Stop()
	for current := f.openAttempts(ctx, request, handle); ctx.Err() == nil; {
		var event streamEvent[Message]
		select {
		case <-ctx.Done():
			continue
		case <-watchdog.C:
			if f.timeoutCount, f.hasTimedOut = f.timeoutCount+1, true; !f.IsHedged {
				f.closeAttempt(current)
			}
			return f.recordFailure(current.index, fmt.Errorf("no message for %v", timeout))
		case event = <-f.events:
		}
		switch source := event.source; {
		case f.attempts[source.index] != source:
		case event.message == nil:
			if !slices.Contains(f.refusing, source.index) {
				f.refusing = append(f.refusing, source.index)
			}
			if f.closeAttempt(source); source == current {
				return f.handleEnd(ctx, source.index, event.err)
			}
		case !source.hasMessage && f.searchCount < nodeCount-1 && f.HasGap != nil && f.HasGap(event.message):
			if f.closeAttempt(source); source == current {
				f.failureCount, f.timeoutCount, f.searchCount = 0, 0, f.searchCount+1
				f.rotateOrder(source.index)
				return f.Pool.classifyError(source.index, errors.New("the node does not hold the cursor's position"))
			}
		default:
			current = source
			if err := f.handleMessage(source, event.message); err != nil {
				return err
			}
			watchdog.Reset(timeout + answerRoundTripCount*f.Pool.GetLongestRoundTrip())
		}
	}
	return ctx.Err()
}

// handleMessage makes source the only stream.
func (f *Follower[Request, Message]) handleMessage(source *attempt[Message], message *Message) error {
	if f.order != nil {
		f.closeOtherAttempts(source)
		f.Pool.preferred.Store(int32(source.index))
	}
	f.failureCount, f.timeoutCount, f.searchCount, source.hasMessage = 0, 0, 0, true
	f.order, f.refusing = nil, nil
	err := source.handle(message)
	if err != nil {
		f.Close()
	}
	return err
}

// handleEnd takes the error, or nil, with which the node at index has ended its stream.
func (f *Follower[Request, Message]) handleEnd(ctx context.Context, index int, err error) error {
	waitForReportedDeadline(ctx, err)
	if err != nil && ctx.Err() == nil && IsUnavailable(f.Pool.classifyError(index, err)) {
		return f.recordFailure(index, err)
	}
	// The caller may now discard the state that the other streams continue.
	f.Close()
	f.order, f.refusing = nil, nil
	return cmp.Or(ctx.Err(), err)
}

// recordFailure turns to the node after the one at index, and returns cause as an unavailable error.
func (f *Follower[Request, Message]) recordFailure(index int, cause error) error {
	f.failureCount++
	if f.searchCount > 0 {
		f.searchCount++
	}
	f.rotateOrder(index)
	f.Pool.preferred.CompareAndSwap(int32(index), int32(f.order[0]))
	return f.Pool.classifyError(index, cause)
}

// rotateOrder follows an attempt at index that has failed. Other streams change the preferred node, so each keeps its
// own order.
func (f *Follower[Request, Message]) rotateOrder(index int) {
	if f.order == nil {
		f.order = f.Pool.listNodesFrom(index)
	}
	f.order = append(f.order[1:], index)
}

// WaitToRetry pauses between rounds of failed attempts. It returns ctx's error if ctx ends first.
func WaitToRetry(ctx context.Context) error {
	clock.Sleep(ctx, retryDelay)
	return ctx.Err()
}
