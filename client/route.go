package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
)

const (
	// discoveryInterval is how often a client that is in use looks for new and moved sites.
	discoveryInterval = 10 * time.Second
	// maxRouteAge keeps a client that was idle from calling only nodes that have since left.
	maxRouteAge = 2 * discoveryInterval
	// Fewer than minSharingCount sites have a connection each, so that none can delay another. maxSharingCount bounds a
	// request's header.
	minSharingCount, maxSharingCount = 9, 250
)

// route holds the nodes that serve one site.
type route struct {
	site string
	pool *failover.Pool
	// hosts holds the nodes of pool that have a replica.
	hosts []string
	// patterns holds those that select the site.
	patterns []string
	// isNamed means that one of patterns selects only this site, and isListed that ListSites has returned it.
	isNamed, isListed bool
	// isDisputed means that some nodes list the site, and others do not.
	isDisputed bool
	// hasOtherSites means that the site's absence is no error once it has sent a message.
	hasOtherSites bool
}

// routeTable holds the pools of unary calls. It is immutable.
type routeTable struct {
	listedAt   time.Duration
	poolBySite map[string]*failover.Pool
}

// routeCache is a client's newest routeTable.
type routeCache struct {
	table atomic.Pointer[routeTable]
	// refreshAt is the monotonic time from which a call starts the next refresh.
	refreshAt atomic.Int64
}

// splitURLs returns the configured nodes that host site, and the others.
func (c *Client) splitURLs(site *apiv1.Site) (hosts, others []string) {
	for _, url := range c.options.URLs {
		if slices.Contains(site.GetUrls(), url) {
			hosts = append(hosts, url)
		} else {
			others = append(others, url)
		}
	}
	return hosts, others
}

// listHosts returns the nodes for unary calls: those that host site, unless that leaves nothing to fail over to.
func (c *Client) listHosts(site *apiv1.Site) []string {
	hosts, others := c.splitURLs(site)
	if len(hosts) < 2 {
		return append(hosts, others...)
	}
	return hosts
}

// listSelectedSites returns the sites of a call's patterns, site or lease ID, each of which starts with a site. It
// returns none if the call can concern any site.
func listSelectedSites(selections []string) (sites []string) {
	for _, selection := range selections {
		site, _, _ := strings.Cut(selection, "/")
		// A condition can omit its site and device.
		if site == "" || strings.ContainsAny(site, "*<>=!") {
			return nil
		}
		if len(sites) == 0 || site != sites[len(sites)-1] {
			sites = append(sites, site)
		}
	}
	return sites
}

// startDiscovery refreshes the routes and the round trips in the background, if that is due.
func (c *Client) startDiscovery(now time.Duration) {
	refreshAt := c.routes.refreshAt.Load()
	if c.pool.Len() > 1 && int64(now) >= refreshAt &&
		c.routes.refreshAt.CompareAndSwap(refreshAt, int64(now+discoveryInterval)) {
		go c.roundTrips.Measure(context.Background(), c.transport, c.options.URLs)
		go c.refreshRoutes()
	}
}

// findPool returns the nodes for a unary call. It never waits: any node answers, so a missing or
// outdated route only costs a forward.
func (c *Client) findPool(selections []string) *failover.Pool {
	now := clock.GetElapsed()
	if len(selections) > 0 {
		c.startDiscovery(now)
	}
	sites := listSelectedSites(selections)
	if len(sites) != 1 {
		return c.pool
	}
	site := sites[0]
	table := c.routes.table.Load()
	if table != nil && now-table.listedAt < maxRouteAge && table.poolBySite[site] != nil {
		return table.poolBySite[site]
	}
	return c.pool
}

// refreshRoutes keeps the pools whose nodes are unchanged, and with them their preferred node.
func (c *Client) refreshRoutes() {
	table := &routeTable{listedAt: clock.GetElapsed(), poolBySite: map[string]*failover.Pool{}}
	ctx, cancel := context.WithTimeout(context.Background(), discoveryInterval)
	defer cancel()
	sites, err := c.ListSites(ctx)
	if err != nil {
		// The calls themselves report a lasting failure.
		return
	}
	previous := c.routes.table.Load()
	for _, site := range sites {
		name, urls := site.GetName(), c.listHosts(site)
		switch {
		case c.pool.HasURLs(urls):
		case previous != nil && previous.poolBySite[name] != nil && previous.poolBySite[name].HasURLs(urls):
			table.poolBySite[name] = previous.poolBySite[name]
		default:
			table.poolBySite[name] = c.pool.Select(urls)
		}
	}
	c.routes.table.Store(table)
}

func isSiteWildcard(p pattern.Pattern) bool { return !p.Site.IsLiteral() }

// findRoutes returns a route to each site that a pattern selects. Each has its own pool, for one stream. With the
// error for a wildcard that selects none, it returns the routes of the other patterns.
func (c *Client) findRoutes(ctx context.Context, patterns []pattern.Pattern, waitsForAll bool) ([]route, error) {
	sites, err := c.ListSites(ctx)
	hasWildcard := slices.ContainsFunc(patterns, isSiteWildcard)
	if err != nil && (hasWildcard || !failover.IsUnavailable(err)) {
		return nil, err
	}
	var listingURLs map[string][]string
	if hasWildcard {
		sites, listingURLs = c.reconcileSites(ctx, sites, waitsForAll)
	}
	listedCount := len(sites)
	var unmatchedErr error
	for _, p := range patterns {
		switch {
		case slices.ContainsFunc(sites, func(site *apiv1.Site) bool { return p.Site.Match(site.GetName()) }):
		case p.Site.IsLiteral():
			// The site's own request reports why it is not listed.
			sites = append(sites, &apiv1.Site{Name: string(p.Site)})
		default:
			unmatchedErr = connect.NewError(connect.CodeNotFound, fmt.Errorf("pattern %q matches no site", p))
		}
	}
	var routes []route
	for index, site := range sites {
		listing := listingURLs[site.GetName()]
		r := route{site: site.GetName(), isListed: index < listedCount && listing == nil}
		for _, p := range patterns {
			if p.Site.Match(r.site) {
				r.patterns, r.isNamed = append(r.patterns, p.String()), r.isNamed || p.Site.IsLiteral()
			}
			r.hasOtherSites = r.hasOtherSites || string(p.Site) != r.site
		}
		if len(r.patterns) == 0 {
			continue
		}
		// A stream can outlast all of the site's present hosts, and any node forwards it.
		hosts, others := c.splitURLs(site)
		urls := slices.Concat(hosts, others)
		if listing != nil {
			// A node that does not know the site would refuse it.
			isListing := func(url string) bool { return slices.Contains(listing, url) }
			urls = slices.Concat(listing, slices.DeleteFunc(urls, isListing))
		}
		r.hosts, r.pool, r.isDisputed = hosts, c.pool.Select(urls), listing != nil
		if listing == nil {
			r.pool.HostCount = len(hosts)
		}
		routes = append(routes, r)
	}
	return routes, unmatchedErr
}

// groupRoutes returns the routes of each stream. Those that share one have the same nodes.
func groupRoutes(routes []route, isSharable bool) (groups [][]route) {
	byKey := map[string][]route{}
	for _, r := range routes {
		key := r.site
		if r.isListed {
			key = fmt.Sprintf("%q", r.hosts)
		}
		byKey[key] = append(byKey[key], r)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		size := 1
		if count := len(byKey[key]); isSharable && count >= minSharingCount {
			streamCount := (count + maxSharingCount - 1) / maxSharingCount
			size = (count + streamCount - 1) / streamCount
		}
		groups = slices.AppendSeq(groups, slices.Chunk(byKey[key], size))
	}
	return groups
}

// mergeRoutes returns the route of a stream that routes share.
func mergeRoutes(routes []route) route {
	merged := routes[0]
	merged.patterns = nil
	for _, r := range routes {
		merged.patterns = append(merged.patterns, r.patterns...)
	}
	slices.Sort(merged.patterns)
	merged.patterns = slices.Compact(merged.patterns)
	return merged
}
