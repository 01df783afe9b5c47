package failover

import (
	"context"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// comparisonInterval limits the load and the delay that findFullerReply adds while a site is down on every node.
const comparisonInterval = 5 * time.Second

// outage holds sites that no node served at checkedAt.
type outage struct {
	sites     []string
	checkedAt time.Time
}

// explains reports whether o, which may be nil, is recent and includes all of sites.
func (o *outage) explains(sites []string) bool {
	return o != nil && time.Since(o.checkedAt) < comparisonInterval &&
		!slices.ContainsFunc(sites, func(site string) bool { return !slices.Contains(o.sites, site) })
}

func listUnavailableSites(response any) (sites []string) {
	if partial, ok := response.(interface{ GetUnavailableSites() []*apiv1.SiteError }); ok {
		for _, unavailable := range partial.GetUnavailableSites() {
			sites = append(sites, unavailable.GetSite())
		}
	}
	return sites
}

// findFullerReply returns another node's reply that lacks fewer sites than first, and otherwise first. A node that is
// cut off from its peers cannot know that they serve a site.
func findFullerReply[Request, Response any](
	ctx context.Context, pool *Pool, timeout time.Duration, method Method[Request, Response], request *Request,
	first result[Response],
) result[Response] {
	missing := listUnavailableSites(first.response)
	if len(missing) == 0 || pool.outage.Load().explains(missing) {
		return first
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result[Response], len(pool.stubs))
	for index, stub := range pool.stubs {
		if index == first.index {
			continue
		}
		nodeCtx, cancelNode := context.WithCancel(ctx)
		go func() {
			defer cancelNode()
			waitWhileServing(nodeCtx, stub, missing, timeout)
		}()
		go func() {
			defer cancelNode()
			response, err := method(stub, nodeCtx, request)
			results <- result[Response]{index, response, err}
		}()
	}
	for range len(pool.stubs) - 1 {
		if outcome := <-results; outcome.err == nil && len(listUnavailableSites(outcome.response)) < len(missing) {
			return outcome
		}
	}
	if ctx.Err() == nil {
		pool.outage.Store(&outage{missing, time.Now()})
	}
	return first
}

// waitWhileServing returns after the first period of timeout in which the node of stub answers for none of sites. The
// duration of a read says nothing about its node, so a cheap request tells a busy node from a silent one.
func waitWhileServing(ctx context.Context, stub Stub, sites []string, timeout time.Duration) {
	for isServing := true; isServing && ctx.Err() == nil; {
		periodCtx, cancel := context.WithTimeout(ctx, timeout)
		isServing = slices.ContainsFunc(sites, func(site string) bool {
			_, err := stub.ListUnmatchedPatterns(periodCtx,
				&apiv1.ListUnmatchedPatternsRequest{Streams: []string{site + "/*/*"}})
			return err == nil
		})
		<-periodCtx.Done()
		cancel()
	}
}
