package failover

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// comparisonInterval limits the load and the delay that findFullerReply adds while a site is down on every node.
const comparisonInterval = 5 * time.Second

func countUnavailableSites(response any) int {
	if partial, ok := response.(interface{ GetUnavailableSites() []*apiv1.SiteError }); ok {
		return len(partial.GetUnavailableSites())
	}
	return 0
}

// findFullerReply returns another node's reply that lacks fewer sites than first, if one arrives within
// timeout, and otherwise first. A node that is cut off from its peers cannot know that they serve a site.
func findFullerReply[Request, Response any](
	ctx context.Context, pool *Pool, timeout time.Duration, method Method[Request, Response], request *Request,
	first result[Response],
) result[Response] {
	missingCount, comparedAt := countUnavailableSites(first.response), pool.comparedAt.Load()
	if missingCount == 0 || comparedAt != nil && time.Since(*comparedAt) < comparisonInterval ||
		!pool.comparedAt.CompareAndSwap(comparedAt, new(time.Now())) {
		return first
	}
	defer func() { pool.comparedAt.Store(new(time.Now())) }()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan result[Response], len(pool.stubs))
	for index, stub := range pool.stubs {
		if index != first.index {
			go func() {
				response, err := method(stub, ctx, request)
				results <- result[Response]{index, response, err}
			}()
		}
	}
	for range len(pool.stubs) - 1 {
		if outcome := <-results; outcome.err == nil && countUnavailableSites(outcome.response) < missingCount {
			return outcome
		}
	}
	return first
}
