package api

import (
	"context"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// The values of ListUnmatchedPatternsRequest.IncludeFormer.
const liveStreams, recordedStreams = false, true

// checkSpanningPatterns fails if every site refuses a pattern that spans several, or several labeled devices, which no
// single one can tell. It ignores the site header, because the Go client asks each site
// separately. A site that is unavailable or has no devices yet may still match. It asks the sites only for patterns
// that no ready replica on this node matches, all at once, and none of unavailable.
func (s *Server) checkSpanningPatterns(
	ctx context.Context, texts []string, includeFormer bool, unavailable ...*apiv1.SiteError,
) error {
	c, placements := getCaller(ctx), s.backend.ListSites()
	if c.isForwarded {
		return nil
	}
	var unmatched []pattern.Pattern
	for _, text := range texts {
		if !strings.Contains(text, "*") {
			continue // It names one stream.
		}
		p, err := pattern.Parse(text)
		if err != nil {
			continue // findTargets has reported it.
		}
		if p.Device.HasLabels() && p.Channel != "*" {
			unmatched = append(unmatched, p)
		}
		if p = p.DropLabels(); p.Site.IsLiteral() || p.Device == "*" && p.Channel == "*" {
			continue
		}
		if matches, _ := matchSites(c, placements, p.Site); len(matches) > 1 {
			unmatched = append(unmatched, p)
		}
	}
	// dropMatched takes the patterns that site has refused.
	dropMatched := func(site string, refused []string) {
		slices.Sort(refused)
		unmatched = slices.DeleteFunc(unmatched, func(p pattern.Pattern) bool {
			_, isRefused := slices.BinarySearch(refused, p.String())
			return p.Site.Match(site) && !isRefused
		})
	}
	for _, site := range unavailable {
		dropMatched(site.Site, nil)
	}
	var targets []*selection.Target
	for _, placement := range placements {
		if len(unmatched) == 0 {
			return nil
		}
		t := &selection.Target{Site: placement.Site, Patterns: selectBySite(unmatched, placement.Site)}
		if len(t.Patterns) == 0 || !c.mayAccess(t.Site) {
			continue
		}
		targets = append(targets, t)
		// Even an outdated match shows that the pattern is not misspelled, so it needs no barrier.
		if local, found := s.findSite(t.Site); found && local.Replica.MayReadLocally() {
			dropMatched(t.Site, s.listUnmatchedLocally(local, t, includeFormer))
		}
	}
	if len(unmatched) == 0 {
		return nil
	}
	responses := make([]*apiv1.ListUnmatchedPatternsResponse, len(targets))
	var group sync.WaitGroup
	for index, t := range targets {
		// A site that fails refuses nothing.
		group.Go(func() { responses[index], _ = s.listUnmatchedPatterns(ctx, t, includeFormer) })
	}
	group.Wait()
	for index, t := range targets {
		dropMatched(t.Site, responses[index].GetStreams())
	}
	if len(unmatched) > 0 {
		return newNoMatchError(unmatched[0])
	}
	return nil
}

// selectBySite returns the patterns that select site.
func selectBySite(patterns []pattern.Pattern, site string) (selected []pattern.Pattern) {
	for _, p := range patterns {
		if p.Site.Match(site) {
			selected = append(selected, p)
		}
	}
	return selected
}

// ListUnmatchedPatterns implements TwinService.
func (s *Server) ListUnmatchedPatterns(
	ctx context.Context, request *apiv1.ListUnmatchedPatternsRequest,
) (*apiv1.ListUnmatchedPatternsResponse, error) {
	t, err := s.findSingleTarget(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	return s.listUnmatchedPatterns(ctx, &selection.Target{Site: t.Site, Patterns: t.ListUnresolved()},
		request.IncludeFormer)
}

// listUnmatchedLocally takes a target whose label selectors are unresolved.
func (s *Server) listUnmatchedLocally(local *localSite, t *selection.Target, includeFormer bool) []string {
	return formatPatterns(selection.ListUnmatched(t.Patterns, local.Twin, s.GetLabels().GetSite(t.Site), includeFormer))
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
			return &apiv1.ListUnmatchedPatternsResponse{Streams: s.listUnmatchedLocally(local, t, includeFormer)}, nil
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
