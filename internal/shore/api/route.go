package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// findTargets validates a request's patterns and splits them by site. It leaves out the sites in which only label
// selectors apply, and find no device, unless the request has a site header.
func (s *Server) findTargets(ctx context.Context, texts []string) ([]*selection.Target, error) {
	targets, err := s.splitBySite(ctx, texts)
	if err == nil {
		err = s.checkSelectors(getCaller(ctx), texts)
	}
	if err != nil {
		return nil, err
	}
	if len(getCaller(ctx).sites) == 0 && slices.ContainsFunc(targets, hasDevices) {
		targets = slices.DeleteFunc(targets, (*selection.Target).IsEmpty)
	}
	for _, t := range targets {
		t.HasOtherSites = len(targets) > 1
	}
	return targets, nil
}

func hasDevices(t *selection.Target) bool { return !t.IsEmpty() }

// splitBySite returns a target for each site that matches a pattern's site segment.
func (s *Server) splitBySite(ctx context.Context, texts []string) ([]*selection.Target, error) {
	patterns, err := pattern.ParseList(texts)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	c, placements := getCaller(ctx), s.backend.ListSites()
	var targets []*selection.Target
	for _, p := range patterns {
		matches, err := matchSites(c, placements, p.Site)
		if err != nil {
			return nil, err
		}
		if len(matches) > 1 {
			if err := c.chargeRequest(int64(len(matches)) * bytesPerSitePattern); err != nil {
				return nil, err
			}
		}
		for _, placement := range matches {
			if !c.concerns(placement.Site) {
				continue
			}
			index, found := slices.BinarySearchFunc(targets, placement.Site,
				func(t *selection.Target, site string) int { return cmp.Compare(t.Site, site) })
			if !found {
				targets = slices.Insert(targets, index, &selection.Target{Site: placement.Site})
			}
			t := targets[index]
			t.Patterns = append(t.Patterns, p)
			if len(matches) == 1 {
				t.Required = append(t.Required, p)
			}
		}
	}
	if len(targets) == 0 {
		return nil, cmp.Or(s.checkRevision("the site", ""), apierror.New(connect.CodeNotFound,
			"no pattern selects site %.200q of the header %s", strings.Join(c.sites, ","), publicapi.SiteHeader))
	}
	for index, t := range targets {
		targets[index] = s.resolveLabels(t)
		if addedCount := len(targets[index].Patterns) - len(t.Patterns); addedCount > 0 {
			if err := c.chargeRequest(int64(addedCount) * bytesPerSitePattern); err != nil {
				return nil, err
			}
		}
	}
	return targets, nil
}

// matchSites returns the sites within the caller's scope that match glob: at least one.
func matchSites(c *caller, placements []Placement, glob pattern.Glob) ([]Placement, error) {
	if glob.IsLiteral() && !c.mayAccess(string(glob)) {
		if err := c.server.checkRevision("the access to the site", ""); err != nil {
			return nil, err
		}
		return nil, c.newDenial("has no access to site %q", glob)
	}
	if glob.IsLiteral() {
		placements = findPlacement(placements, string(glob))
	}
	var matches []Placement
	for _, placement := range placements {
		if glob.Match(placement.Site) && c.mayAccess(placement.Site) {
			matches = append(matches, placement)
		}
	}
	if len(matches) == 0 {
		return nil, cmp.Or(c.server.checkRevision("the site", ""),
			apierror.New(connect.CodeNotFound, "no site matches %q; ListSites returns the sites", glob))
	}
	return matches, nil
}

// findSiteTargets is findTargets for a request that names sites; "" selects all of them.
func (s *Server) findSiteTargets(ctx context.Context, site string) ([]*selection.Target, error) {
	return s.findTargets(ctx, []string{cmp.Or(site, "*") + "/*/*"})
}

// findOptionalTargets is findTargets for a request in which no pattern selects every stream.
func (s *Server) findOptionalTargets(ctx context.Context, texts []string) ([]*selection.Target, error) {
	if len(texts) == 0 {
		return s.findSiteTargets(ctx, "")
	}
	return s.findTargets(ctx, texts)
}

// findSingleTarget is findTargets for a request that cannot span sites.
func (s *Server) findSingleTarget(ctx context.Context, texts []string) (*selection.Target, error) {
	targets, err := s.findTargets(ctx, texts)
	if err != nil {
		return nil, err
	}
	if len(targets) > 1 {
		return nil, apierror.New(connect.CodeInvalidArgument,
			"the patterns select the sites %q and %q; this method takes one site per request",
			targets[0].Site, targets[1].Site)
	}
	return targets[0], nil
}
