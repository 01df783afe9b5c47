package api

import (
	"context"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// maySkipSite reports whether a paged read of targets continues without site. That needs this node to answer for
// another of them, and no replica to answer for site. Otherwise the read fails, so that its client tries another node.
func (s *Server) maySkipSite(ctx context.Context, site string, targets []*selection.Target) bool {
	if len(targets) < 2 {
		return false
	}
	// This is the cheapest request that passes a barrier.
	probe := siteCall[apiv1.ListUnmatchedPatternsRequest, apiv1.ListUnmatchedPatternsResponse]{
		request: &apiv1.ListUnmatchedPatternsRequest{Streams: []string{"*/*/*"}},
		method:  failover.Stub.ListUnmatchedPatterns, kind: statusCall,
		answer: func(
			ctx context.Context, local *localSite, _ *selection.Target,
		) (*apiv1.ListUnmatchedPatternsResponse, error) {
			return nil, local.WaitForQuorum(ctx)
		},
	}
	_, unavailable, _ := probe.gather(ctx, s, targets) // It lists none if no site answers.
	if !slices.ContainsFunc(unavailable, func(e *apiv1.SiteError) bool { return e.Site == site }) {
		return false
	}
	if _, isLocal := s.findSite(site); !isLocal {
		return true
	}
	_, err := probe.forward(ctx, s, &selection.Target{Site: site})
	return err != nil
}
