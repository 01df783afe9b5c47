package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// maxSpanningCheckCount limits the patterns that checkSpanningPatterns checks, because each costs
// up to one read per site.
const maxSpanningCheckCount = 64

// checkSpanningPatterns fails if every site of a pattern that spans several refuses it, which no
// single site can tell. It ignores the site header, because the Go client asks each site
// separately. A site that is unavailable or has no devices yet may still match.
func (s *Server) checkSpanningPatterns(ctx context.Context, texts []string) error {
	c, checkCount := getCaller(ctx), 0
	patterns, err := pattern.ParseList(texts)
	if err != nil || c.isForwarded {
		return err
	}
	for _, p := range patterns {
		if p.Site.IsLiteral() || p.Device == "*" && p.Channel == "*" {
			continue
		}
		placements, err := matchSites(c, s.backend.ListSites(), p.Site)
		if err != nil {
			return err
		}
		if len(placements) > 1 &&
			!slices.ContainsFunc(placements, func(placement Placement) bool { return s.mayMatch(ctx, placement, p) }) {
			return newNoMatchError(p)
		}
		checkCount++
		if checkCount == maxSpanningCheckCount {
			break
		}
	}
	return nil
}

// mayMatch reports whether the site does not refuse p as a pattern for that site alone.
func (s *Server) mayMatch(ctx context.Context, placement Placement, p pattern.Pattern) bool {
	p.Site = pattern.Glob(placement.Site)
	// An aggregate has the smallest reply of the methods that resolve a pattern.
	_, err := siteCall[apiv1.GetAggregateRequest, apiv1.GetAggregateResponse]{
		request: &apiv1.GetAggregateRequest{Streams: []string{p.String()}}, method: failover.Stub.GetAggregate,
		answer: func(_ context.Context, local *localSite, t *selection.Target) (*apiv1.GetAggregateResponse, error) {
			_, err := local.FindMembers(t)
			return nil, err
		},
	}.run(ctx, s,
		&selection.Target{Site: placement.Site, Patterns: []pattern.Pattern{p}, Required: []pattern.Pattern{p}})
	return connect.CodeOf(err) != connect.CodeNotFound
}

func newNoMatchError(p pattern.Pattern) error {
	return apierror.New(connect.CodeNotFound, "pattern %q matches no stream of any site", p)
}
