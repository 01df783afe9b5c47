// Package failover spreads API calls over the nodes that can answer them. The public client uses
// it, and so does a node that forwards a request for a site that it does not host.
package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
)

const (
	// SilenceTimeout is how long a node may stay silent before the next one is tried.
	SilenceTimeout = 300 * time.Millisecond
	// QueryTimeout replaces SilenceTimeout for requests that read history.
	QueryTimeout = 5 * time.Second

	// answerRoundTripCount round trips extend a timeout: to the node, and from there to its quorum.
	answerRoundTripCount = 2
	// StartRoundTripCount adds, for a new stream, those of TCP, TLS and the verification by a peer.
	StartRoundTripCount = 5

	maxResponseSize = 256 << 20
)

// Stub is the generated client of one node.
type Stub = twinsyncv1connect.TwinServiceClient

type headerKey struct{}

// WithHeader returns a context whose requests carry header, in addition to their own.
func WithHeader(ctx context.Context, header http.Header) context.Context {
	return context.WithValue(ctx, headerKey{}, header)
}

// Pool is a list of equivalent nodes. It prefers the nearest one, and after a failure the one that answered last.
type Pool struct {
	// RoundTrips can be set before the first call.
	RoundTrips   *RoundTrips
	appliedTable atomic.Pointer[roundTripTable]
	// HostCount can be set before the first call. That many of the first nodes have a replica, and the others forward.
	HostCount int

	urls      []string
	stubs     []Stub
	preferred atomic.Int32
	// outage is the last one that findFullerReply has found.
	outage atomic.Pointer[outage]
}

// NewPool returns a pool of the nodes at urls, which must not be empty. The first is preferred.
func NewPool(transport connect.HTTPClient, urls []string) *Pool {
	pool := &Pool{urls: urls}
	for _, url := range urls {
		// Compression would cost more CPU than everything else that a subscription does.
		pool.stubs = append(pool.stubs, twinsyncv1connect.NewTwinServiceClient(transport, url,
			connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxResponseSize)))
	}
	return pool
}

// Select returns a new pool of the nodes at urls, all of which p has. It shares their stubs, which take tens of
// kilobytes each, and RoundTrips.
func (p *Pool) Select(urls []string) *Pool {
	selected := &Pool{RoundTrips: p.RoundTrips, urls: urls}
	for _, url := range urls {
		selected.stubs = append(selected.stubs, p.stubs[slices.Index(p.urls, url)])
	}
	return selected
}

// Len returns the number of nodes.
func (p *Pool) Len() int { return len(p.stubs) }

// SkipPreferred makes the next node the preferred one.
func (p *Pool) SkipPreferred() { p.preferred.Store(int32((p.getPreferred() + 1) % len(p.stubs))) }

// listNodesFrom returns first, and then the others in the order in which to try them. Hosts precede, because they are
// in different zones, and a node that forwards may have failed with first or be waiting for it.
func (p *Pool) listNodesFrom(first int) []int {
	order := make([]int, len(p.stubs))
	for offset := range order {
		order[offset] = (first + offset) % len(order)
	}
	getRank := func(index int) int { return min(max(index+1-p.HostCount, 0), 1) }
	slices.SortStableFunc(order[1:], func(a, b int) int { return getRank(a) - getRank(b) })
	return order
}

// GetKey returns a text that is equal for pools of the same nodes in the same order.
func (p *Pool) GetKey() string { return strings.Join(p.urls, " ") }

// HasURLs reports whether the pool was created with urls.
func (p *Pool) HasURLs(urls []string) bool { return slices.Equal(p.urls, urls) }

// IsUnavailable reports whether another node, or a later attempt, might succeed.
func IsUnavailable(err error) bool { return connect.CodeOf(err) == connect.CodeUnavailable }

// GetMessage returns the text of err without its code.
func GetMessage(err error) string {
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		return connectErr.Message()
	}
	return err.Error()
}

// classifyError makes a failure an unavailable error, unless the node returned it or the reply is too large.
func (p *Pool) classifyError(index int, err error) error {
	isFinal := connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeResourceExhausted
	if isFinal && !IsUnavailable(err) {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s: %s", p.urls[index], GetMessage(err)))
}

// deadlineMargin exceeds the rounding of a request's timeout header, and the drift of two clocks during a call.
const deadlineMargin = 50 * time.Millisecond

// waitForReportedDeadline waits for the end of ctx if err is a node's report of ctx's own deadline. That can arrive
// before the local timer fires, and callers recognize their timeout by ctx.Err.
func waitForReportedDeadline(ctx context.Context, err error) {
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline && connect.CodeOf(err) == connect.CodeDeadlineExceeded && time.Until(deadline) < deadlineMargin {
		<-ctx.Done()
	}
}

// Method is a unary method of Stub, such as Stub.GetValues.
type Method[Request, Response any] func(Stub, context.Context, *Request) (*Response, error)

// result is the outcome of a request to the node at index.
type result[Response any] struct {
	index    int
	response *Response
	err      error
}

// Call sends an idempotent request to the preferred node, and to one more node each time that one
// is unavailable or hedgeDelay passes. It returns the first answer, or an error once every node has failed.
// While the last nodes are silent, it repeats the failed ones, one per hedgeDelay.
func Call[Request, Response any](
	ctx context.Context, pool *Pool, hedgeDelay time.Duration, method Method[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedgeDelay += answerRoundTripCount * pool.GetLongestRoundTrip()
	results := make(chan result[Response], len(pool.stubs))
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	first := pool.getPreferred()
	// idle holds the nodes without a request in flight, in the order of their next attempt.
	idle, failures := pool.listNodesFrom(first), make([]string, len(pool.stubs))
	for isDue := false; slices.Contains(failures, ""); {
		if len(idle) > 0 && (isDue || failures[idle[0]] == "") {
			index := idle[0]
			idle, isDue = idle[1:], false
			hedge.Reset(hedgeDelay)
			go func() {
				response, err := method(pool.stubs[index], ctx, request)
				results <- result[Response]{index, response, err}
			}()
		}
		select {
		case <-hedge.C:
			isDue = true
		case outcome := <-results:
			if outcome.err == nil {
				outcome = findFullerReply(ctx, pool, hedgeDelay, method, request, outcome)
				// A concurrent call's partial reply must not undo a change of the preferred node.
				pool.preferred.CompareAndSwap(int32(first), int32(outcome.index))
				return outcome.response, nil
			}
			err := pool.classifyError(outcome.index, outcome.err)
			if !IsUnavailable(err) {
				waitForReportedDeadline(ctx, err)
				return nil, err
			}
			idle = append(idle, outcome.index)
			failures[outcome.index] = cmp.Or(failures[outcome.index], GetMessage(err))
		}
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New(strings.Join(failures, "; ")))
}
