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

// The values of ListUnmatchedPatternsRequest.IncludeFormer.
const liveStreams, recordedStreams = false, true

// checkSpanningPatterns fails if every site of a pattern that spans several refuses it, which no
// single site can tell. It ignores the site header, because the Go client asks each site
// separately. A site that is unavailable or has no devices yet may still match. It asks each site
// at most once, and none of unavailable.
func (s *Server) checkSpanningPatterns(
	ctx context.Context, texts []string, includeFormer bool, unavailable ...*apiv1.SiteError,
) error {
	c, placements := getCaller(ctx), s.backend.ListSites()
	if c.isForwarded || len(placements) < 2 {
		return nil
	}
	var unmatched []pattern.Pattern
	for _, text := range texts {
		p, err := pattern.Parse(text)
		if err != nil || p.Site.IsLiteral() || p.Device == "*" && p.Channel == "*" {
			continue // findTargets has reported an error.
		}
		if matches, _ := matchSites(c, placements, p.Site); len(matches) > 1 {
			unmatched = append(unmatched, p)
		}
	}
	for _, placement := range placements {
		t := &selection.Target{Site: placement.Site}
		for _, p := range unmatched {
			if c.mayAccess(t.Site) && p.Site.Match(t.Site) {
				t.Patterns = append(t.Patterns, p)
			}
		}
		if len(t.Patterns) == 0 {
			continue
		}
		isRefused := map[string]bool{}
		if !slices.ContainsFunc(unavailable, func(e *apiv1.SiteError) bool { return e.Site == t.Site }) {
			response, _ := s.listUnmatchedPatterns(ctx, t, includeFormer) // A site that fails refuses nothing.
			for _, text := range response.GetStreams() {
				isRefused[text] = true
			}
		}
		unmatched = slices.DeleteFunc(unmatched, func(p pattern.Pattern) bool {
			return p.Site.Match(t.Site) && !isRefused[p.String()]
		})
	}
	if len(unmatched) > 0 {
		return newNoMatchError(unmatched[0])
	}
	return nil
}

// ListUnmatchedPatterns implements TwinService.
func (s *Server) ListUnmatchedPatterns(
	ctx context.Context, request *apiv1.ListUnmatchedPatternsRequest,
) (*apiv1.ListUnmatchedPatternsResponse, error) {
	t, err := s.findSingleTarget(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	return s.listUnmatchedPatterns(ctx, t, request.IncludeFormer)
}

func (s *Server) listUnmatchedPatterns(
	ctx context.Context, t *selection.Target, includeFormer bool,
) (*apiv1.ListUnmatchedPatternsResponse, error) {
	return siteCall[apiv1.ListUnmatchedPatternsRequest, apiv1.ListUnmatchedPatternsResponse]{
		request: &apiv1.ListUnmatchedPatternsRequest{Streams: formatPatterns(t.Patterns), IncludeFormer: includeFormer},
		method:  failover.Stub.ListUnmatchedPatterns,
		answer: func(
			_ context.Context, local *localSite, t *selection.Target,
		) (*apiv1.ListUnmatchedPatternsResponse, error) {
			unmatched := selection.ListUnmatched(t.Patterns, local.Twin, includeFormer)
			return &apiv1.ListUnmatchedPatternsResponse{Streams: formatPatterns(unmatched)}, nil
		},
	}.run(ctx, s, t)
}

func formatPatterns(patterns []pattern.Pattern) (texts []string) {
	for _, p := range patterns {
		texts = append(texts, p.String())
	}
	return texts
}

func newNoMatchError(p pattern.Pattern) error {
	return apierror.New(connect.CodeNotFound, "pattern %q matches no stream of any site", p)
}
