package api

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// siteDiscoveryInterval is how often a stream looks for new sites.
const siteDiscoveryInterval = time.Second

// siteSet runs a goroutine for each site of one stream, also for those that join the plan later.
type siteSet struct {
	group *errgroup.Group
	// follow returns nil once its site has left the plan.
	follow func(*selection.Target) error
	// running holds the names of the sites whose follow has not returned.
	running sync.Map
	// spansSites means that the stream continues while a site is unavailable.
	spansSites atomic.Bool
}

func (s *siteSet) startSite(t *selection.Target) {
	s.running.Store(t.Site, nil)
	s.group.Go(func() error {
		defer s.running.Delete(t.Site)
		return s.follow(t)
	})
}

// startNewSites runs until ctx ends, unless the request names each of its sites.
func (s *siteSet) startNewSites(ctx context.Context, backend Backend, patternTexts []string) {
	c := getCaller(ctx)
	patterns, _ := pattern.ParseList(patternTexts) // findTargets has accepted them.
	if len(c.sites) == 1 || !s.spansSites.Load() &&
		!slices.ContainsFunc(patterns, func(p pattern.Pattern) bool { return !p.Site.IsLiteral() }) {
		return
	}
	for clock.Sleep(ctx, siteDiscoveryInterval) {
		for _, placement := range backend.ListSites() {
			if _, isRunning := s.running.Load(placement.Site); isRunning {
				continue
			}
			t := &selection.Target{Site: placement.Site, Patterns: selectBySite(patterns, placement.Site)}
			if len(t.Patterns) > 0 && c.mayAccess(t.Site) && c.concerns(t.Site) {
				s.spansSites.Store(true)
				s.startSite(t)
			}
		}
	}
}

// omitRemovedSites returns those of texts that still select a site, so that a stream outlasts one of its sites. It
// returns all of texts for a first request without a site header, or if none would remain.
func (s *Server) omitRemovedSites(c *caller, texts []string, isResumed bool) []string {
	placements := s.backend.ListSites()
	remaining := slices.DeleteFunc(slices.Clone(texts), func(text string) bool {
		p, err := pattern.Parse(text)
		if err != nil {
			return false
		} else if p.Site.IsLiteral() {
			return !s.isPlanned(string(p.Site))
		}
		_, err = matchSites(c, placements, p.Site)
		return err != nil
	})
	if len(remaining) == 0 || len(c.sites) == 0 && !isResumed {
		return texts
	}
	return remaining
}

// parseSiteHeader returns the sites that api.SiteHeader lists, sorted. The name of a planned site stands for itself,
// and any other is percent-decoded.
func (s *Server) parseSiteHeader(text string) (sites []string) {
	if text != "" && s.isPlanned(text) {
		return []string{text}
	}
	for name := range strings.SplitSeq(text, ",") {
		name = strings.Trim(name, " ")
		if decoded, err := url.PathUnescape(name); err == nil && !s.isPlanned(name) {
			name = decoded
		}
		if name != "" {
			sites = append(sites, name)
		}
	}
	slices.Sort(sites)
	return sites
}

// concerns reports whether the request's site header, if it has one, lists site.
func (c *caller) concerns(site string) bool {
	_, isListed := slices.BinarySearch(c.sites, site)
	return isListed || len(c.sites) == 0
}
