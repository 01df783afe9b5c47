package failover

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCallLeavesANodeThatLacksASiteWhichAnotherServes(t *testing.T) {
	const silent = -1
	for _, test := range []struct {
		missingCounts []int
		expected      int
		firstDelay    time.Duration
	}{{[]int{1, silent, 0}, 0, 0}, {[]int{1, 2, 1}, 1, 0}, {[]int{1, silent, 1}, 1, SilenceTimeout}} {
		synctest.Test(t, func(t *testing.T) {
			pool := newFakePool(func(index int) bool { return test.missingCounts[index] == silent }, 3)
			start := time.Now()
			method := func(stub Stub, ctx context.Context, _ *int) (*apiv1.GetValuesResponse, error) {
				count := test.missingCounts[slices.Index(pool.stubs, stub)]
				if count == silent {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return &apiv1.GetValuesResponse{UnavailableSites: make([]*apiv1.SiteError, count)}, nil
			}
			for range 3 {
				response := expect.Must(Call(t.Context(), pool, SilenceTimeout, method, new(0)))
				expect.Equal(t, "unavailable sites", len(response.UnavailableSites), test.expected)
			}
			expect.Equal(t, "the delay of all calls", time.Since(start), test.firstDelay)
		})
	}
}

// countSitesMissingFromQuery queries a node that lacks a site, beside one whose full reply takes duration.
func countSitesMissingFromQuery(t *testing.T, duration time.Duration) (count int) {
	synctest.Test(t, func(t *testing.T) {
		pool := newFakePool(nil, 2)
		method := func(stub Stub, ctx context.Context, _ *int) (*apiv1.GetHistoryResponse, error) {
			if stub == pool.stubs[0] {
				return &apiv1.GetHistoryResponse{UnavailableSites: make([]*apiv1.SiteError, 1)}, nil
			}
			time.Sleep(duration)
			return &apiv1.GetHistoryResponse{}, ctx.Err()
		}
		count = len(expect.Must(Call(t.Context(), pool, QueryTimeout, method, new(0))).UnavailableSites)
	})
	return count
}

func TestSlowQueryLeavesANodeThatLacksASite(t *testing.T) {
	expect.Equal(t, "unavailable sites", countSitesMissingFromQuery(t, QueryTimeout/2), 0)
}

func TestQueryBeyondTheTimeoutLeavesANodeThatLacksASite(t *testing.T) {
	expect.Equal(t, "unavailable sites", countSitesMissingFromQuery(t, 2*QueryTimeout), 0)
}

func TestOutageOfOneSiteDoesNotExcuseANodeThatLacksAnother(t *testing.T) {
	pool, missing := newFakePool(nil, 2), []*apiv1.SiteError{{Site: "down"}}
	method := func(stub Stub, _ context.Context, lacksOther *bool) (*apiv1.GetValuesResponse, error) {
		if stub == pool.stubs[0] && *lacksOther {
			return &apiv1.GetValuesResponse{UnavailableSites: []*apiv1.SiteError{missing[0], {Site: "healthy"}}}, nil
		}
		return &apiv1.GetValuesResponse{UnavailableSites: missing}, nil
	}
	for _, lacksOther := range []bool{false, true} {
		response := expect.Must(Call(t.Context(), pool, SilenceTimeout, method, &lacksOther))
		expect.Equal(t, "unavailable sites", listUnavailableSites(response), []string{"down"})
	}
}

// fakeNode answers the probe of waitWhileServing unless it is silent.
type fakeNode struct {
	Stub
	isSilent bool
}

func (n *fakeNode) ListUnmatchedPatterns(
	ctx context.Context, _ *apiv1.ListUnmatchedPatternsRequest,
) (*apiv1.ListUnmatchedPatternsResponse, error) {
	if n.isSilent {
		<-ctx.Done()
	}
	return &apiv1.ListUnmatchedPatternsResponse{}, ctx.Err()
}

func newFakePool(isSilent func(index int) bool, nodeCount int) *Pool {
	pool := &Pool{urls: make([]string, nodeCount)}
	for index := range nodeCount {
		pool.stubs = append(pool.stubs, &fakeNode{isSilent: isSilent != nil && isSilent(index)})
	}
	return pool
}
